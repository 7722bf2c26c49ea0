"""What the first fixes of rescues left over."""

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
from small_cluster import PATIENCE, eventually
from test_libvirt_library import library_path  # noqa: F401
from test_lost import lose, lost
from test_rescues import START, Start

# flake8: noqa: F811

LEASE = guest_lease("vm")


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


def is_free(host):
    return host.status(LEASE)["leases"][0]["state"] == "free"


def test_a_lost_guest_gets_no_snapshot_between_two_rescues(cluster, python, tmp_path, library_path):
    def rescue_only_during_lists(request):
        if request == LostClient.REQUESTS.index("lost"):
            if host.status(LEASE)["leases"][0]["readers"]:
                return  # No rescue can be won now.
            script = "print(client.rescue(client.lost()[0], wait=30)); input()"
            rescuers.append(python(host, script))
            assert rescuers[0].stdout.readline()
        elif rescuers:
            rescuers.pop().kill()
            eventually(lambda: lost(host) and is_free(host))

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
    assert "was lost" in (refusal or "")


@pytest.fixture
def start(cluster, tmp_path):
    return Start(cluster, tmp_path, LEASE, START.replace("[ -e go ]", "[ -e up ] && exit"))


def test_a_qemu_that_ends_as_a_new_daemon_settles_it_frees_its_lease(start, library_path):
    host, log = start.host, start.folder / "log"
    qemu = Libvirtd(host, library_path).start("vm").process
    host.daemon.kill()
    host.daemon.wait()
    start.succeed()
    restarted = time.monotonic()
    host.start_daemon()
    # This aims at the 2 s for which a new daemon holds a request to settle. A miss must pass too.
    time.sleep(max(0, restarted + 1.5 - time.monotonic()))
    qemu.kill()
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    eventually(lambda: is_free(host))


def test_so_does_one_whose_rescue_is_settled_by_the_hook_at_its_end(start, library_path):
    def open_rescue():
        with contextlib.closing(LostClient(start.host.socket)) as client:
            [(_, generation, is_taken, *_)] = client.ask_about(client.LIST_RESCUES)[4]
        return generation, is_taken

    libvirtd = Libvirtd(start.host, library_path)
    generation, _ = open_rescue()
    rescue = f"<rescue xmlns='urn:tenure:rescue:1' generation='{generation}'/>"
    qemu = libvirtd.start("vm", f"<metadata>{rescue}</metadata>")
    assert libvirtd.hook("vm", "started").returncode == 0
    qemu.process.kill()
    eventually(lambda: open_rescue() == (generation, False))
    assert libvirtd.hook("vm", "stopped").returncode == 0
    start.succeed()
    eventually(lambda: is_free(start.host))
    assert not lost(start.host)


@pytest.mark.parametrize("image", [[], ["--image", "rbd://pool/vm"]], ids=["plain", "image"])
@pytest.mark.parametrize("other", ["data", "volume"], ids=["before it", "after it"])
def test_a_taker_that_waits_for_another_lease_keeps_the_rescue(cluster, python, tmp_path, other,
                                                               image):
    host = lose(cluster, tmp_path, "vm")
    rival = host.hold(other, "--wait", "30")
    rescuer = python(host, """
        generation = client.rescue(client.lost()[0], wait=30)
        print("rescued")
        input()
        client.settle("vm", generation)
        print(client.definition("vm").body.decode())
        """)
    assert rescuer.stdout.readline()
    taker = host.start_tenure("run", "vm", other, *image, "--wait", "600", "--",
                              "sh", "-c", "echo; exec cat")
    assert "waiting" in taker.stderr.readline()
    rival.stdin.close()
    assert taker.stdout.readline()
    assert rescuer.communicate("\n", 2 * PATIENCE)[0] == "old\n"
