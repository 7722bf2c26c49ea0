"""Holders in a network namespace of their own, as in a container."""

import os
import signal
import socket
import subprocess
import sys

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually, running
from test_late_writes import turn  # noqa: F401
from test_restart import crash_and_resume
from test_unsent_bytes import FILL_A_SOCKET, NBD
from test_users import needs_root

pytestmark = [needs_root, pytest.mark.usefixtures("turn")]

# Hands the test a listener in the new namespace, and becomes the command.
LISTEN = f"""
import fcntl, os, socket, struct, sys
SET_FLAGS, UP = 0x8914, 1
fcntl.ioctl(socket.socket(), SET_FLAGS, struct.pack("16sH22x", b"lo", UP))
server = socket.create_server(("127.0.0.1", {NBD}))
socket.send_fds(socket.socket(fileno=int(sys.argv[1])), [b"x"], [server.fileno()])
os.execvp(sys.argv[2], sys.argv[2:])
"""


def start_apart(host, *command):
    """Returns the process, and a listener that stands for its storage server."""
    if subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("needs the right to make network namespaces")
    ours, theirs = socket.socketpair()
    with ours, theirs:
        process = host.cluster.start(
            "unshare", "--net", sys.executable, "-c", LISTEN, theirs.fileno(), *command,
            pass_fds=[theirs.fileno()], env=host.environment, stdin=subprocess.PIPE,
            stdout=subprocess.PIPE)
        return process, socket.socket(fileno=socket.recv_fds(ours, 1, 1)[1][0])


@pytest.mark.parametrize("apart", ["holder", "command"])
def test_a_lease_waits_for_unsent_bytes_in_another_network(cluster, hosts, apart):
    alpha, beta = hosts
    command = [sys.executable, "-c", FILL_A_SOCKET, "127.0.0.1", str(NBD)]
    if apart == "holder":
        run, server = start_apart(alpha, cluster.bin_dir / "tenure", "run", "vm", "--", *command)
    else:
        container, server = start_apart(alpha, "cat")
        enter = ["nsenter", f"--net=/proc/{container.pid}/ns/net"]
        run = alpha.start_tenure("run", "vm", "--", *enter, *command)
    with server:
        sender = cluster.adopt(run.stdout.readline())
        run.kill()
        os.kill(sender, signal.SIGKILL)
        assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
        eventually(lambda: f"port {NBD} of" in str(alpha.status("vm")["leases"]))
        with server.accept()[0] as link:
            while link.recv(1 << 20):
                pass
            assert beta.gets("vm", wait=PATIENCE)


def test_a_socket_that_was_passed_out_of_another_network_holds_across_a_restart(cluster, hosts):
    alpha, beta = hosts
    with socket.create_server(str(alpha.folder / "post"), family=socket.AF_UNIX) as post:
        send = ("import socket, sys; post = socket.socket(socket.AF_UNIX); "
                "post.connect(sys.argv[1]); socket.send_fds(post, [b'x'], [10]); sys.stdin.read()")
        run, server = start_apart(alpha, cluster.bin_dir / "tenure", "run", "vm", "--",
                                  sys.executable, "-c", send, alpha.folder / "post")
        server.close()
        with post.accept()[0] as letter:
            [passed] = socket.recv_fds(letter, 1, 1)[1]
    run.send_signal(signal.SIGSTOP)  # So that it does not connect again.
    crash_and_resume(alpha)
    run.kill()
    run.stdin.close()
    eventually(lambda: not running(run.pid))

    assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
    os.close(passed)
    assert beta.gets("vm", wait=PATIENCE)
