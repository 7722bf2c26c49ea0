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
