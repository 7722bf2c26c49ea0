"""Leaders that write to an array: two terms' writes never interleave, in any interface."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from small_cluster import PATIENCE, RawClient, eventually
from stand_in_disk import disk_fixture  # noqa: F401

STALL = 2

# Each of these sets `term`. Only two name the array, which is disk 2.
CAMPAIGNS = {
    "python": "term = tenure.Client().campaign('boss').term",
    "python, disk 2": "term = tenure.Client().campaign('boss', image_disks=[2]).term",
    "c": """
library, client, won = ctypes.CDLL(sys.argv[2]), ctypes.c_void_p(), ctypes.c_uint64()
assert library.tenure_connect(None, ctypes.byref(client), None) == 0
assert library.tenure_campaign(client, b'boss', None, ctypes.c_size_t(0), ctypes.c_uint64(2**63),
                               None, ctypes.byref(won), None) == 0
term = won.value""",
    "command": "term = int(os.environ['TENURE_TERM'])",
    "command, disk 2": "term = int(os.environ['TENURE_TERM'])",
}
WRAPPERS = {"command": ["elect", "boss", "--"],
            "command, disk 2": ["elect", "boss", "--image-disk", "2", "--"]}
LEADER = """
import ctypes, nbd, os, sys, time, tenure
from stand_in_disk import image_sector, send_write
image = nbd.NBD()
image.connect_uri(sys.argv[1])
{campaign}
print(os.getpid(), term, time.monotonic(), flush=True)
image.pwrite(image_sector('boss', term), 0)
print('written', flush=True)
input()
send_write(image, image_sector('boss', term))
print('sent', flush=True)
input()
"""


def start_leader(host, interface, array, python_path):
    cluster = host.cluster
    wrapper = [cluster.bin_dir / "tenure", *WRAPPERS[interface]] if interface in WRAPPERS else []
    return cluster.start(
        *wrapper, sys.executable, "-c", LEADER.format(campaign=CAMPAIGNS[interface]),
        f"{array.uri}/images-0", cluster.bin_dir.parent / "lib/libtenure.so.1",
        env=host.environment | {"PYTHONPATH": f"{python_path}:{Path(__file__).parent}"},
        stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def await_term(cluster, leader):
    pid, term, began = leader.stdout.readline().split()
    cluster.adopt(pid)
    assert leader.stdout.readline() == "written\n"
    return int(pid), int(term), float(began)


@pytest.mark.parametrize("interface", CAMPAIGNS)
def test_a_killed_leaders_stalled_write_lands_before_the_next_term(disk, cluster, python_path,
                                                                   interface):
    array = disk.start(size="256MiB")
    cluster.disks[2] = array.uri
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    first = start_leader(alpha, interface, array, python_path)
    pid, old_term, _ = await_term(cluster, first)
    second = start_leader(beta, interface, array, python_path)
    eventually(lambda: "tenure_leases_waiting 1" in beta.tenure("metrics").stdout)

    array.do("stall", id="stall")
    print(file=first.stdin, flush=True)
    assert first.stdout.readline() == "sent\n"
    os.kill(pid, signal.SIGKILL)
    time.sleep(STALL)
    array.do("lift", id="stall")

    _, new_term, began = await_term(cluster, second)
    eventually(lambda: len(array.records("write")) == 3)
    writes = array.records("write")
    assert [write["generation"] for write in writes] == [old_term, old_term, new_term]
    assert writes[1]["t"] < began


def test_only_a_leader_that_says_so_is_replaced_while_an_array_is_down(cluster, hosts):
    alpha, beta = hosts
    choices = {"unset": [], "same": ["--image-disk", "2"], "other": ["--image-disk", "0"],
               "none": ["--image-disk", "none"]}
    leaders = [alpha.start_tenure("elect", name, *disks, "--", "sh", "-c", "echo $$; exec cat")
               for name, disks in choices.items()]
    pids = [cluster.adopt(leader.stdout.readline()) for leader in leaders]
    server = cluster.servers[cluster.disks[2]]
    server.send_signal(signal.SIGSTOP)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)

    def elected(name, wait):
        return beta.tenure("elect", name, *choices[name], f"--wait={wait}", "--", "true").returncode

    assert [elected("other", PATIENCE), elected("none", PATIENCE)] == [0, 0]
    assert elected("unset", 1) != 0 and elected("same", 1) != 0
    server.send_signal(signal.SIGCONT)
    assert [elected("unset", PATIENCE), elected("same", PATIENCE)] == [0, 0]


def test_a_watch_that_lags_does_not_end_a_term_that_its_client_has_seen(hosts):
    """Beta keeps its view from the first watch, which hears of the election only later."""
    leader, watcher = (RawClient(host.socket) for host in hosts)
    for lease in map(str, range(10)):
        watcher.send("watch", 1, lease, 0, "", True)
        assert watcher.receive()[:2] == ["done", 1]
        leader.ask(1, [lease], wait=PATIENCE)
        [[_, generation, _]] = leader.receive()[3]
        watcher.send("watch", 2, lease, generation, "", True)
        assert watcher.receive()[:2] == ["done", 2]
