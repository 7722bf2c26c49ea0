"""Open bugs that the fixes of rescues have left."""

import contextlib
import copy
import os
import select
import socket
import threading
import time

import msgpack
import pytest
from libvirtd_files import Guard, Libvirtd, LostClient, guest_lease
from small_cluster import eventually
from test_ha_room import DEFAULT_POOL, is_started
from test_libvirt_library import library_path  # noqa: F401
from test_lost import lose, lost
from test_rescues import START, Start
from test_users import needs_root

# flake8: noqa: F811

LEASE = guest_lease("vm")


class Shown(Exception):
    """The bug itself, and no failure of the set-up."""


@needs_root
@pytest.mark.xfail(strict=True, raises=Shown, reason="R447")
def test_huge_pages_are_no_room_for_an_unseen_guest_that_used_none(cluster):
    if is_started(cluster, DEFAULT_POOL):
        raise Shown


def as_our_own(body, client):
    """Frames a request. One that names its sender must name the relay, which the daemon sees."""
    if body[0] == LostClient.REQUESTS.index("for process"):
        pid = client.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
        fields = [os.getpid() if field == pid else field for field in msgpack.unpackb(body[1:])]
        body = body[:1] + msgpack.packb(fields)
    return len(body).to_bytes(4, "little") + body


def relay(listener, path, before_request):
    """Passes each client's traffic to and from the daemon at `path`."""
    def serve(client):
        with client, socket.socket(socket.AF_UNIX) as daemon, contextlib.suppress(OSError):
            daemon.connect(str(path))
            while True:
                if daemon in select.select([client, daemon], [], [])[0]:
                    if not (replies := daemon.recv(1 << 16)):
                        return
                    client.sendall(replies)
                elif size := client.recv(4, socket.MSG_WAITALL):
                    body = client.recv(int.from_bytes(size, "little"), socket.MSG_WAITALL)
                    before_request(body[0])
                    daemon.sendall(as_our_own(body, client))
                else:
                    return

    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=serve, args=listener.accept()[:1], daemon=True).start()


@pytest.mark.xfail(strict=True, raises=Shown, reason="T963")
def test_a_lost_guest_gets_no_snapshot_between_two_rescues(cluster, python, tmp_path, library_path):
    def rescue_only_during_lists(request):
        if request == LostClient.REQUESTS.index("lost"):
            script = "print(client.rescue(client.lost()[0], wait=30)); input()"
            rescuers.append(python(host, script))
            assert rescuers[0].stdout.readline()
        elif rescuers:
            rescuers.pop().kill()
            eventually(lambda: lost(host) and host.status(LEASE)["leases"][0]["state"] == "free")

    host, rescuers = lose(cluster, tmp_path, LEASE), []
    Libvirtd(host, library_path).define("vm")
    relayed, path = copy.copy(host), str(host.folder / "relay")
    relayed.environment = {**host.environment, "TENURE_SOCKET": path}
    with socket.create_server(path, family=socket.AF_UNIX) as server:
        threading.Thread(target=relay, args=(server, host.socket, rescue_only_during_lists),
                         daemon=True).start()
        refusal = Guard(relayed, "overlay", "vm", xml="<domainsnapshot/>").refusal
        server.shutdown(socket.SHUT_RDWR)
    for rescuer in rescuers:
        rescuer.kill()
    assert eventually(lambda: lost(host))[LEASE]["definition"] == "ready"
    assert refusal is None or "lost" in refusal or "in use" in refusal, refusal
    if refusal is None:
        raise Shown


@pytest.mark.xfail(strict=True, raises=Shown, reason="T966")
def test_a_qemu_that_ends_as_a_new_daemon_settles_it_frees_its_lease(cluster, tmp_path,
                                                                     library_path):
    start = Start(cluster, tmp_path, LEASE, START.replace("[ -e go ]", "[ -e up ] && exit"))
    host, log = start.host, tmp_path / "log"
    qemu = Libvirtd(host, library_path).start("vm").process
    host.daemon.kill()
    host.daemon.wait()
    start.succeed()
    restarted = time.monotonic()
    host.start_daemon()
    # The new daemon holds a request to settle for 2 s, and nothing shows that one has come.
    time.sleep(max(0, restarted + 1.5 - time.monotonic()))
    qemu.kill()
    qemu.wait()
    is_late = time.monotonic() > restarted + 1.6
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    if is_late or "failed to start" in log.read_text():
        pytest.skip("the machine was too slow to end QEMU during the request")
    deadline = time.monotonic() + 8
    while host.status(LEASE)["leases"][0]["state"] != "free":
        if time.monotonic() > deadline:
            raise Shown
        time.sleep(0.5)
