"""What a stranger does here can hold up every daemon on the machine."""

import subprocess
import sys

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_late_writes import turn  # noqa: F401
from test_strangers import HALF_CLOSE, alpha, kill, stranger  # noqa: F401
from test_users import needs_root

pytestmark = needs_root

SPIN = """
import ctypes, os, time
if not (child := os.fork()):
    time.sleep(0.1)
    os._exit(0)
stale = open(f"/proc/{child}/status")
os.wait()
print()
fill, room = ctypes.CDLL(None).getrandom, ctypes.create_string_buffer(256 << 20)
while True:
    fill(room, len(room), 0)
"""


def test_a_stranger_that_is_busy_in_the_kernel_holds_up_no_lease(
        cluster, hosts, turn):  # noqa: F811
    """It has a file of its own dead child open, and never reads it."""
    stranger(cluster, SPIN)
    kill(hosts[0].hold("vm"))
    assert hosts[1].gets("vm", wait=PATIENCE)


CLOSE = HALF_CLOSE.replace("shutdown(socket.SHUT_WR)", "close()")


def test_a_socket_that_was_closed_before_the_grant_holds_up_no_lease(
        cluster, alpha, turn):  # noqa: F811
    stranger(cluster, CLOSE, under=alpha.network)
    kill(alpha.hold("vm"))
    assert alpha.gets("vm", wait=PATIENCE)


def test_nor_after_a_reload(cluster, alpha, turn):  # noqa: F811
    stranger(cluster, CLOSE, under=alpha.network)
    holder = alpha.hold("vm")
    assert alpha.tenure("restart").returncode == 0
    kill(holder)
    assert alpha.gets("vm", wait=PATIENCE)


def test_nor_if_it_has_taken_anothers_place(cluster, alpha, turn):  # noqa: F811
    """The count of closed sockets is the same at both grants."""
    first = stranger(cluster, CLOSE, under=alpha.network)
    assert alpha.gets("other", wait=PATIENCE)
    first.kill()
    first.wait()
    stranger(cluster, CLOSE.replace("7000", "7001"), under=alpha.network)
    kill(alpha.hold("vm"))
    assert alpha.gets("vm", wait=PATIENCE)


def test_but_it_holds_up_one_that_is_older(cluster, alpha, turn):  # noqa: F811
    older = alpha.hold("vm")
    stranger(cluster, CLOSE, under=alpha.network)
    kill(alpha.hold("newer"))
    assert alpha.gets("newer", wait=PATIENCE)
    kill(older)
    assert not alpha.gets("vm", wait=WRONG_RELEASE_SHOWS)


def leave_no_room_for_dates(host):
    """Linux counts a date among a socket's options."""
    refuse = ["sh", "-c", "echo 0 >/proc/sys/net/core/optmem_max"]
    if subprocess.run([*map(str, host.network), *refuse]).returncode != 0:
        pytest.skip("needs a limit on options for each network, as Linux has since 6.8")


@pytest.mark.parametrize("reloads", [False, True])
def test_nor_does_one_that_had_no_room_for_its_date(cluster, alpha, turn, reloads):  # noqa: F811
    leave_no_room_for_dates(alpha)
    stranger(cluster, CLOSE, under=alpha.network)
    holder = alpha.hold("vm")
    if reloads:
        assert alpha.tenure("restart").returncode == 0
    kill(holder)
    assert alpha.gets("vm", wait=PATIENCE)


CONNECT_AGAIN = HALF_CLOSE.replace("signal.pause()", """
import ctypes, sys
sys.stdin.readline()
assert ctypes.CDLL(None).connect(link.fileno(), bytes(16), 16) == 0  # AF_UNSPEC disconnects.
link.setblocking(True)
link.connect(server.getsockname())
link.setblocking(False)
with contextlib.suppress(BlockingIOError):
    while True:
        link.send(bytes(1 << 16))
link.close()
print()
signal.pause()
""")


@pytest.mark.parametrize("has_room", [True, False])
def test_one_that_is_connected_again_after_the_grant_loses_its_date(
        cluster, alpha, turn, has_room):  # noqa: F811
    if not has_room:
        leave_no_room_for_dates(alpha)
    sender = cluster.start(*alpha.network, sys.executable, "-uc", CONNECT_AGAIN,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert sender.stdout.readline()
    holder = alpha.hold("vm")
    sender.stdin.close()
    assert sender.stdout.readline()
    kill(holder)
    eventually(lambda: "port 7000" in str(alpha.status("vm")["leases"]))
    assert not alpha.gets("vm", wait=WRONG_RELEASE_SHOWS)
    sender.kill()
    assert alpha.gets("vm", wait=PATIENCE)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="D33: nothing shows whose descendant had a closed socket")
def test_a_strangers_closed_socket_holds_up_no_lease(cluster, alpha, turn):  # noqa: F811
    holder = alpha.hold("vm")
    stranger(cluster, CLOSE, under=alpha.network)
    kill(holder)
    done = alpha.tenure("run", "vm", "--wait", str(2 * WRONG_RELEASE_SHOWS), "--", "true")
    assert done.returncode == 0
