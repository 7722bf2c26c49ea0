"""A killed program's socket goes on sending what the program wrote to it."""

import contextlib
import os
import signal
import socket
import sys

import pytest
from sanlock_driver import resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_escapes import needs_cgroups, scope  # noqa: F401
from test_late_writes import start_writing, turn  # noqa: F401
from test_libvirt_library import launch, library, library_path, start  # noqa: F401
from test_strangers import AS_A_STRANGER
from test_users import needs_root

NBD = 10809

FILL_A_SOCKET = """
import contextlib, os, socket, sys
link = socket.create_connection((sys.argv[1], int(sys.argv[2])))
link.setblocking(False)
with contextlib.suppress(BlockingIOError):
    while True:
        link.send(bytes(1 << 16))
print(os.getpid(), flush=True)
sys.stdin.read()
"""


def kill_a_sender(host, server, under=()):
    command = [*under, sys.executable, "-c", FILL_A_SOCKET, *server.getsockname()[:2]]
    run, sender = start_writing(host, command)
    run.kill()
    os.kill(sender, signal.SIGKILL)


@pytest.mark.usefixtures("turn")
def test_a_lease_waits_until_a_storage_server_has_all_that_was_sent(hosts):
    alpha, beta = hosts
    with socket.create_server(("127.84.69.78", NBD)) as server:
        kill_a_sender(alpha, server)
        assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
        eventually(lambda: f"port {NBD} of 127.84.69.78" in str(alpha.status("vm")["leases"]))
        with server.accept()[0] as link:
            while link.recv(1 << 20):
                pass
            assert beta.gets("vm", wait=PATIENCE)


@needs_root
@needs_cgroups
@pytest.mark.usefixtures("turn")
def test_so_it_does_for_a_descendant_that_looks_just_like_a_stranger(hosts, scope):  # noqa: F811
    """A login gives it another user and cgroup, which are all that its socket shows of it."""
    login = ["sh", "-c", f'cd / && echo $$ >{scope}/cgroup.procs && exec "$@"', "-", *AS_A_STRANGER]
    with socket.create_server(("127.84.69.78", NBD)) as server:
        kill_a_sender(hosts[0], server, login)
        assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS)
    assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.usefixtures("turn")
def test_bytes_for_any_other_server_hold_up_nothing(hosts):
    with socket.create_server(("127.0.0.1", 0)) as server:
        kill_a_sender(hosts[0], server)
        assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.usefixtures("turn")
def test_a_wait_for_an_earlier_guest_is_not_shown_as_its_successors(hosts, start,  # noqa: F811
                                                                    launch):  # noqa: F811
    alpha, beta = hosts
    saved = start(alpha, resource("vm"))
    saved.pause()
    launch(alpha, resource("vm"), state=saved.state).resume()
    with socket.create_server(("127.84.69.78", NBD)) as server:
        with socket.create_connection(server.getsockname()) as link:
            link.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    link.send(bytes(1 << 16))
        saved.destroy()
        eventually(lambda: f"port {NBD} of 127.84.69.78" in alpha.log())
        for host in (alpha, beta):
            shown, = host.status("guests/vm")["leases"]
            assert shown["state"] == "held" and "waits_for" not in shown
