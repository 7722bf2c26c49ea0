"""A connection that root made, once its process or a child has become another user."""

import os
import subprocess
import sys

import pytest

from small_cluster import PATIENCE, Host, RawClient, eventually, running
from test_restart import kill_daemon, resume
from test_users import ALICE

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acts as several users")

HOLD, RELEASE = 1, 3
DROP_ROOT = f"os.setgroups([]); os.setgid({ALICE}); os.setuid({ALICE})"


def raw_program(host, program):
    """It has `client`, which root has connected. Its `call` gives an answer."""
    prelude = ("import os, sys; from small_cluster import RawClient\n"
               "client = RawClient(sys.argv[1]); client.sync(); parent = os.getpid()\n"
               "def call(*request): client.send(*request); return client.receive()\n")
    return host.cluster.start(sys.executable, "-uc", prelude + program, host.socket,
                              cwd=os.path.dirname(__file__), stdout=subprocess.PIPE)


@pytest.fixture
def guest(cluster, hosts):
    """Root holds "vm" for it."""
    guest = cluster.start("sleep", "600")
    manager = RawClient(hosts[0].socket)
    manager.send("for process", 1, os.getpid(), guest.pid, HOLD, [["vm", None]], 10**7)
    assert manager.receive() == ["done", 1, None]
    return guest


@pytest.mark.parametrize("then", [DROP_ROOT, "pass"])
def test_a_child_cannot_use_the_socket_that_it_inherits(hosts, guest, then):
    parent = raw_program(hosts[0], f"""
if os.fork(): sys.exit(os.wait()[1])
{then}
print(call("for process", 1, parent, {guest.pid}, {RELEASE}, [["vm", None]], 0))
""")
    assert "only the process that connected" in parent.stdout.readline()
    assert not hosts[1].gets("vm") and running(guest.pid)


def test_a_process_that_drops_root_has_its_new_users_rights(hosts, guest):
    giver = RawClient(hosts[0].socket)
    roots = giver.acquire("roots")
    giver.send("offer", 2, ["roots"])
    assert giver.receive() == ["done", 2, None]
    dropper = raw_program(hosts[0], f"""
own = client.acquire("own")
{DROP_ROOT}
print(call("for process", 2, parent, {guest.pid}, {RELEASE}, [["vm", None]], 0))
print(call("restart", 3))
print(call("leave", 4))
print(call("acquire", 5, [["roots", None, {roots}]], 10**7))
print(call("offer", 6, ["own"]))
print(call("acquire", 7, [["own", None, own]], 10**7)[3][0][1] > own)
print(call("release", 8, ["own"], True))
""")
    answers = dropper.stdout.readlines()
    assert all("only root" in answer for answer in answers[:4]), answers
    assert answers[4:] == ["['done', 6, None]\n", "True\n", "['done', 8, None]\n"]
    assert not hosts[1].gets("vm") and not hosts[0].event("resumed")


@pytest.mark.parametrize("shared", [False, True])
def test_a_process_that_drops_root_takes_back_the_offer_that_it_made_before(hosts, shared):
    dropper = raw_program(hosts[0], f"""
own = call("acquire", 1, [["own", None, 0, {shared}]], 10**7)[3][0][1]
assert call("offer", 2, ["own"]) == ["done", 2, None]
{DROP_ROOT}
print(call("acquire", 3, [["own", None, own, {shared}]], 10**7)[3][0][2])
""")
    assert dropper.stdout.readline() == "None\n"


def test_a_program_that_is_set_user_id_root_keeps_its_rights(hosts, python):
    program = python(hosts[0], f"""
        os.setresuid({ALICE}, 0, 0)
        print(client.acquire("tenure: only root may take this").generation > 0)
        """)
    assert program.stdout.readline() == "True\n"


def reload(host):
    assert host.tenure("restart").returncode == 0


def crash(host):
    kill_daemon(host)
    resume(host)


@pytest.mark.parametrize("restart", [reload, crash])
@pytest.mark.parametrize("jail", ["pass", "os.chroot('/usr/share')",
                                  "assert ctypes.CDLL(None).unshare(0x40000000) == 0  # Network"])
def test_a_holder_that_has_dropped_root_outlasts_restarts(hosts, python, restart, jail):
    holder = python(hosts[0], f"""
        import ctypes
        lease = client.acquire("vm")
        {jail}
        {DROP_ROOT}
        for _ in range(2):
            print(client.time_left() > 0)
            input()
        try: client.acquire("tenure: only root may take this")
        except tenure.Refused: print("refused")
        lease.release()
        input()
        """)
    for _ in range(2):
        assert holder.stdout.readline() == "True\n"
        restart(hosts[0])
        print(file=holder.stdin, flush=True)
    assert holder.stdout.readline() == "refused\n"
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_holders_door_lets_no_other_process_in(cluster, python):
    """The daemon has a network of its own, so every door there is this test's."""
    cluster.format()
    host = Host(cluster, "alpha")
    host.start_daemon(under=["unshare", "--net"])
    eventually(lambda: host.event("voting"))
    holder = python(host, f"""
        import ctypes
        assert ctypes.CDLL(None).setns(os.open("/proc/{host.daemon.pid}/ns/net", 0), 0) == 0
        client.acquire("vm")
        print()
        input()
        import select, socket
        [door] = [row.split()[-1] for row in open("/proc/self/net/unix") if "@tenure-door" in row]
        if not os.fork():
            with socket.socket(socket.AF_UNIX) as link:
                link.connect("\\0" + door[1:])
                print(link.recv(100) if select.select([link], [], [], {PATIENCE})[0] else "let in")
            os._exit(0)
        input()
        """)
    assert holder.stdout.readline() == "\n"
    reload(host)
    print(file=holder.stdin, flush=True)
    assert holder.stdout.readline() == "b''\n"
