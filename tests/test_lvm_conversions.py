"""T768. A conversion whose last answer is lost."""

import contextlib
import select
import socket
import socketserver
import threading

import msgpack
from small_cluster import eventually
from test_libvirt_library import library_path  # noqa: F401
from test_lvm import LV, machines  # noqa: F401

FOR_PROCESS, GIVE_BACK = 10, 8


def gives_back_a_gate(frames):
    while frames:
        end = 4 + int.from_bytes(frames[:4], "little")
        if frames[4] == FOR_PROCESS and b"-gate" in frames[:end]:
            return msgpack.unpackb(frames[5:end])[3] == GIVE_BACK
        frames = frames[end:]
    return False


def pass_on(client, daemon):
    """Returns whether it has dropped the answer to the giving back of a gate."""
    is_last = False
    with contextlib.suppress(ConnectionError):
        while data := (source := select.select([client, daemon], [], [])[0][0]).recv(1 << 20):
            if source is daemon and is_last:
                return True
            is_last |= source is client and gives_back_a_gate(data)
            (daemon if source is client else client).sendall(data)
    return False


def relay(path, daemons_path):
    """It goes away after that, as a daemon that has crashed."""
    def serve(client, *_):
        with socket.socket(socket.AF_UNIX) as daemon:
            daemon.connect(str(daemons_path))
            if pass_on(client, daemon):
                path.unlink()

    server = socketserver.ThreadingUnixStreamServer(str(path), serve)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()


def test_a_volume_is_shared_once_its_gate_may_be_open(machines):  # noqa: F811
    alpha, beta = machines
    path = alpha.host.folder / "relay"
    path.symlink_to(alpha.host.socket)
    alpha.host.environment["TENURE_SOCKET"] = str(path)
    alpha.restart()
    assert alpha.start() == 0
    alpha.activate("ex")
    path.unlink()
    relay(path, alpha.host.socket)

    result = alpha.convert(LV, "sh")
    assert not path.exists()
    eventually(lambda: beta.lock(LV, "sh") == 0)
    assert result == 0
