"""`Proxy`, as a manager other than libvirt uses it."""

import os
import signal
import subprocess
import sys

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, RawClient, eventually
from test_libvirt_library import HOLD, OFFER_ALL, TokenClient
from test_uncovered_writers import expect_kept
from test_users import ALICE, needs_root

LIST = 0
CANNOT_MARK = ["setpriv", "--bounding-set=-sys_resource"]


@pytest.mark.parametrize("manager", ["plain", "client"])
@pytest.mark.parametrize("guest", ["kill -STOP $$; sleep 600 & echo $!",
                                   "sleep 600 & kill -STOP $$; echo $!"], ids=["later", "earlier"])
def test_a_proxied_guests_lease_lasts_as_long_as_its_own_descendants(cluster, hosts, manager,
                                                                     guest):
    program = cluster.start(cluster.bin_dir.parent / "tests/proxy_manager", manager, "sh", "-c",
                            guest, env=hosts[0].environment, stdout=subprocess.PIPE)
    child = cluster.adopt(program.stdout.readline())
    assert not hosts[1].gets("vm", wait=2 * WRONG_RELEASE_SHOWS)
    os.kill(child, signal.SIGKILL)
    assert hosts[1].gets("vm", wait=PATIENCE)
    assert program.poll() is None


# Its child has a mark of its own, as one that has connected or has a lease does.
LAUNCHER = """
import os, resource, signal, subprocess, sys
for _ in range(int(sys.argv[1])):
    child = subprocess.Popen(["cat"])
    resource.prlimit(child.pid, 10, ((1 << 41) + child.pid,) * 2)
os.kill(os.getpid(), signal.SIGSTOP)
print(os.getpid(), child.pid, flush=True)
signal.pause()
"""


def start_manager(cluster, host, *guest, wrapper=(), how="plain"):
    return cluster.start(*wrapper, cluster.bin_dir.parent / "tests/proxy_manager", how, *guest,
                         env=host.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                         stderr=subprocess.PIPE)


@pytest.mark.parametrize("restarts", [False, True])
def test_so_it_does_for_one_that_was_marked_before_it(cluster, hosts, restarts):
    program = start_manager(cluster, hosts[0], sys.executable, "-c", LAUNCHER, 1)
    guest, child = map(cluster.adopt, program.stdout.readline().split())
    assert not restarts or hosts[0].tenure("restart").returncode == 0
    os.kill(guest, signal.SIGKILL)
    assert not hosts[1].gets("vm", wait=2 * WRONG_RELEASE_SHOWS)
    os.kill(child, signal.SIGKILL)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_guest_with_too_many_of_those_is_refused(cluster, hosts):
    program = start_manager(cluster, hosts[0], sys.executable, "-c", LAUNCHER, 16)
    assert program.wait(PATIENCE) == 1
    assert "before it starts them" in program.stderr.readline()


@needs_root
def test_so_is_one_that_cannot_be_marked(cluster, hosts):
    program = start_manager(cluster, hosts[0], "setpriv", f"--reuid={ALICE}", "sh", "-c",
                            "kill -STOP $$", wrapper=CANNOT_MARK)
    assert "CAP_SYS_RESOURCE" in program.communicate(timeout=PATIENCE)[1]


def test_a_hold_gives_nothing_until_it_has_succeeded(cluster, hosts):
    """Its daemon restarts, and its caller has gone."""
    alpha, beta = hosts
    guest, giver = cluster.start("sleep", "600"), RawClient(beta.socket)
    asked = [["data", []], ["never offered", [], giver.acquire("never offered")]]
    manager, successor = TokenClient(alpha), RawClient(alpha.socket)
    manager.send("for process", 1, os.getpid(), guest.pid, HOLD, asked, 60 * 10**6)
    eventually(lambda: beta.status("data")["leases"][0]["state"] == "held")
    successor.send("for process", 1, os.getpid(), guest.pid, LIST, [], 0)
    assert successor.receive() == ["holdings", 1, []]
    assert alpha.tenure("restart").returncode == 0
    assert beta.gets("data", wait=PATIENCE)


@needs_root
def test_an_adopted_guests_child_keeps_its_lease(cluster, hosts):
    program = start_manager(cluster, hosts[0], "setpriv", f"--reuid={ALICE}", "sh", "-c",
                            "kill -STOP $$; sleep 600 & echo $!", wrapper=CANNOT_MARK,
                            how="admitted")
    child = cluster.adopt(program.stdout.readline())
    expect_kept(hosts[1])
    os.kill(child, signal.SIGKILL)
    assert hosts[1].gets("vm", wait=PATIENCE)


class Manager:
    """Acts for a process of its own on that host."""

    def __init__(self, cluster, host):
        self.host = host
        self.guest = cluster.start("sleep", "600")

    def begin(self, action, lease=None, presents=0, wait=0):
        client = RawClient(self.host.socket)
        leases = [[lease, [], presents]] if lease else []
        client.send("for process", 1, os.getpid(), self.guest.pid, action, leases, wait * 10**6)
        return client

    def call(self, *words, **options):
        return self.begin(*words, **options).receive()[2]

    def offer(self):
        assert self.call(OFFER_ALL) is None
        return self.call(LIST)[0][1]


def test_a_process_takes_a_lease_back_from_the_one_that_took_its_offer(cluster, hosts):
    """A605."""
    here, there = (Manager(cluster, host) for host in hosts)
    assert here.call(HOLD, "vm") is None
    assert there.call(HOLD, "vm", presents=here.offer(), wait=PATIENCE) is None
    newer = there.offer()
    assert here.call(HOLD, "vm", presents=newer, wait=PATIENCE) is None
    [[_, generation, _, offered]] = here.call(LIST)
    assert generation > newer and not offered


def test_a_change_whose_sender_gave_up_before_its_turn_has_no_effect(cluster, hosts):
    """A606."""
    manager = Manager(cluster, hosts[0])
    assert manager.call(HOLD, "own") is None
    rival = hosts[1].hold("busy")
    waiting = manager.begin(HOLD, "busy", wait=60)
    waiting.sync()
    for late in (manager.begin(OFFER_ALL), manager.begin(HOLD, "free")):
        late.sync()
        late.close()
    rival.stdin.close()
    assert waiting.receive()[2] is None
    assert manager.call(HOLD, "last") is None
    assert [(name, offered) for name, _, _, offered in manager.call(LIST)] == [
        ("busy", False), ("last", False), ("own", False)]
