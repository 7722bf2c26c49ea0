"""A watch tells of changes in their order, and a giver learns from it only what is true."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lab import LiveCluster
from small_cluster import PATIENCE

# The observer is busy while the leader publishes, and calls again as it resigns.
LATE_OBSERVER = """
import sys, threading, time, tenure
boss, eye = tenure.Client(sys.argv[1]), tenure.Client(sys.argv[2])
other = boss.acquire("vm", image_disks=[])
def ask():
    while True: boss.leader("meta")
threading.Thread(target=ask, daemon=True).start()
for lead in range(0, 50, 3):
    leadership = boss.campaign("meta", b"a", image_disks=[])
    told = [eye.next_leader("meta")]
    time.sleep(0.1)
    leadership.publish(b"b")
    time.sleep(0.6)
    resigning = threading.Timer(lead / 1000, leadership.release)
    resigning.start()
    while told[-1]:
        told.append(eye.next_leader("meta", told[-1]))
    resigning.join()
    try:
        sys.exit(f"after {told}, it is told of {eye.next_leader('meta', wait=0.3)}")
    except tenure.Timeout:
        pass
"""

# Each name is new to the observer's host, so that nothing is at hand.
POLLER = """
import sys, tenure
boss, eye = tenure.Client(sys.argv[1]), tenure.Client(sys.argv[2])
for wait in 0, 0.05:
    name = f"meta-{wait}"
    with boss.campaign(name, b"old", image_disks=[]):
        old = boss.leader(name)
    leadership = boss.campaign(name, b"new", image_disks=[])
    leadership.publish(b"newer")
    new = eye.next_leader(name, old, wait=wait)
    assert (new.generation, new.value) == (leadership.term, b"newer"), new
    try:
        sys.exit(f"it is told again of {eye.next_leader(name, new, wait=wait)}")
    except tenure.Timeout as timeout:
        assert "has not changed" in str(timeout), timeout
"""

# It makes one watch too many, and keeps the others open until its input ends.
WATCHES_TO_THE_LIMIT = """
import sys, threading, tenure
clients = [tenure.Client(sys.argv[1]) for _ in range(2)]
def watch(number):
    try:
        clients[number % 2].next_leader(f"election-{number}")
    except tenure.Refused as error:
        print(error, flush=True)
for number in range(1025):
    threading.Thread(target=watch, args=[number], daemon=True).start()
sys.stdin.read()
"""


@pytest.fixture
def lab(bin_dir, tmp_path):
    disk = {"latency_ms": 10, "jitter_ms": 2}
    with LiveCluster(bin_dir, tmp_path, hosts=3, timers="default", disk=disk) as live:
        yield live


def socket_of(lab, host):
    return lab.run(host, "printenv", "TENURE_SOCKET").stdout.strip()


def test_a_term_that_has_ended_is_not_told_again(lab, python_path):
    done = subprocess.run(
        ["/usr/bin/python3", "-c", LATE_OBSERVER, socket_of(lab, 0), socket_of(lab, 1)],
        env={"PYTHONPATH": python_path}, capture_output=True, text=True, timeout=4 * PATIENCE)
    assert done.returncode == 0, done.stderr


def test_an_offer_stands_while_its_own_host_takes_it(lab, bin_dir):
    environment = {"TENURE_SOCKET": socket_of(lab, 0)}

    def run(*words):
        return subprocess.Popen(
            [bin_dir / "tenure", "run", "--image-disk", "none", *words], text=True,
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment)

    def hand_over(number):
        name = f"volume-{number}"
        giver = run(name, "--offer", "60", "--", "/bin/printenv", "TENURE_GENERATION")
        generation = giver.stdout.readline().strip()
        while "offering" not in (said := giver.stderr.readline()):
            assert said
        time.sleep(0.2 + number / 100)
        taker = run(name, "--take", generation, "--wait", "60", "--", "/bin/true")
        complaint = taker.communicate()[1]
        giver.communicate()
        assert (giver.returncode, taker.returncode) == (0, 0), complaint

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(hand_over, range(24)))


def give_and_take_the_last_later(lab, bin_dir, count):
    names = [f"volume-{number:04}" for number in range(count)]

    def run(host, leases, *words):
        return subprocess.Popen(
            [bin_dir / "tenure", "run", "--image-disk", "none", "--wait", "60", *leases, *words],
            text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            env={"TENURE_SOCKET": socket_of(lab, host)})

    def take(part):
        taker = run(1, names[part], "--take", ",".join(generations[part]), "--", "/bin/true")
        said = taker.communicate()[0]
        assert taker.returncode == 0, said[-500:]

    giver = run(0, names, "--offer", "90", "--", "/bin/printenv", "TENURE_GENERATIONS")
    while not (generations := giver.stdout.readline().split())[0].isdigit():
        pass
    with ThreadPoolExecutor() as pool:
        said = pool.submit(giver.stdout.read)
        take(slice(-1))
        with pytest.raises(subprocess.TimeoutExpired):
            giver.wait(2)
        take(slice(-1, None))
        assert giver.wait() == 0, said.result()[-500:]


def test_a_giver_of_many_leases_sees_them_all_taken(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2, timers="default") as lab:
        give_and_take_the_last_later(lab, bin_dir, 1500)


def test_a_giver_keeps_its_offers_if_its_host_can_watch_no_more(bin_dir, tmp_path, python_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2, timers="default") as lab, subprocess.Popen(
        ["/usr/bin/python3", "-c", WATCHES_TO_THE_LIMIT, socket_of(lab, 0)], text=True,
        env={"PYTHONPATH": python_path}, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
    ) as watcher:
        assert "which is the limit" in watcher.stdout.readline()
        give_and_take_the_last_later(lab, bin_dir, 2)


def test_a_wait_that_is_shorter_than_a_read_still_hears_of_a_change(lab, python_path):
    lab.do("slow", disks=[0, 1, 2], latency_ms=100, for_=600)
    done = subprocess.run(
        ["/usr/bin/python3", "-c", POLLER, socket_of(lab, 0), socket_of(lab, 1)],
        env={"PYTHONPATH": python_path}, capture_output=True, text=True, timeout=4 * PATIENCE)
    assert done.returncode == 0, done.stderr
