"""What a user who is not even in the socket's group can do to other users' leases."""

import os
import signal
import subprocess
import sys

import pytest

from small_cluster import PATIENCE, Host, eventually
from test_users import needs_root

pytestmark = needs_root

AS_A_STRANGER = ["setpriv", "--reuid=61009", "--regid=61009", "--clear-groups"]


def stranger(cluster, program, *arguments, under=()):
    """Returns once it has printed a line."""
    process = cluster.start(*under, *AS_A_STRANGER, sys.executable, "-uc", program, *arguments,
                            stdout=subprocess.PIPE, cwd="/")
    assert process.stdout.readline()
    return process


def join_in_own_network(cluster, *timers):
    """A host with a network namespace of its own, so that no other daemon sees its sockets."""
    cluster.format(*timers)
    host = Host(cluster, "alpha")
    host.start_daemon(under=["unshare", "--net", "sh", "-c", 'ip link set lo up; exec "$@"', "-"])
    eventually(lambda: host.event("voting"))
    host.network = ["nsenter", "--target", host.daemon.pid, "--net"]
    return host


@pytest.fixture
def alpha(cluster):
    return join_in_own_network(cluster)


def kill(holder):
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)


HALF_CLOSE = """
import contextlib, signal, socket
server = socket.create_server(("127.0.0.1", 7000))
link = socket.create_connection(server.getsockname())
link.setblocking(False)
with contextlib.suppress(BlockingIOError):
    while True:
        link.send(bytes(1 << 16))
link.shutdown(socket.SHUT_WR)
print()
signal.pause()
"""


def test_a_strangers_half_closed_socket_holds_up_no_lease(cluster, alpha):
    """Port 7000 is in Ceph's range. TCP never gives up, as the socket has an owner and a peer."""
    stranger(cluster, HALF_CLOSE, under=alpha.network)
    kill(alpha.hold("vm"))
    assert alpha.gets("vm", wait=PATIENCE)


FORGE_A_ROW = """
import signal, socket, sys
forgery = socket.socket(socket.AF_UNIX)
forgery.bind(f"\\0\\n0: 0 0 0 0 0 {sys.argv[1]}")
print()
signal.pause()
"""


def test_a_strangers_socket_name_does_not_pass_for_a_holders_old_socket(cluster, alpha):
    """/proc/net/unix shows every inode to everybody, and prints a name's newline as it is."""
    holder = alpha.hold("vm", "--image-disk", "none")
    inode = os.stat(f"/proc/{holder.pid}/fd/10").st_ino
    assert alpha.tenure("restart").returncode == 0
    stranger(cluster, FORGE_A_ROW, inode, under=alpha.network)
    kill(holder)
    assert alpha.gets("vm", wait=PATIENCE)
