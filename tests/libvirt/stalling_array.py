"""An array in front of an image, whose writes can land late."""

import contextlib
import os
import socket
import struct
import threading
import time


class StallingArray:
    """An NBD array that keeps the assumption about drains: after a stall it serves what alpha had
    queued within 1.5 s, though not first. If it `times_out`, alpha's writes fail during the stall
    and land all the same, and its flushes succeed, as they do on a LUN with no volatile cache."""

    def __init__(self, image, times_out=False, only_for_alpha=False):
        self._server = str(image.file.with_suffix(".sock"))
        self._times_out = times_out
        self._only_for_alpha = only_for_alpha
        self.socket = str(image.file.with_suffix(".array"))
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(self.socket)
        self._listener.listen()
        os.chmod(self.socket, 0o666)
        os.chmod(image.file.parent, 0o755)
        self.serving, self.has_queued = threading.Event(), threading.Event()
        self.serving.set()
        self._spawn(self._accept)

    @staticmethod
    def _spawn(work, *arguments):
        def quietly():
            with contextlib.suppress(OSError):
                work(*arguments)
        threading.Thread(target=quietly, daemon=True).start()

    def _accept(self):
        while True:
            client, server = self._listener.accept()[0], socket.socket(socket.AF_UNIX)
            server.connect(self._server)
            self._spawn(self._requests, client, server)
            self._spawn(self._replies, server, client)

    @staticmethod
    def _replies(server, client):
        while data := server.recv(1 << 20):
            with contextlib.suppress(OSError):
                client.sendall(data)

    def _requests(self, client, server):
        stream, is_alpha = client.makefile("rb"), False
        server.sendall(stream.read(4))
        while magic := stream.read(4):
            if magic == b"IHAV":  # An option of the handshake.
                header = magic + stream.read(12)
                option = stream.read(int.from_bytes(header[12:], "big"))
                is_alpha |= b"alpha" in option
                server.sendall(header + option)
                continue
            request = magic + stream.read(24)
            is_write = request[7] == 1
            request += stream.read(int.from_bytes(request[24:], "big") * is_write)
            if self.serving.is_set() or not is_alpha:
                if not self._only_for_alpha:
                    self.serving.wait()
                server.sendall(request)
                continue
            if is_write:
                self.has_queued.set()
                self._spawn(self._land_late, server, request)
            if self._times_out:
                client.sendall(struct.pack(">II", 0x67446698, 5 * is_write) + request[8:16])

    def _land_late(self, server, request):
        self.serving.wait()
        time.sleep(1.5)
        server.sendall(request)

    def disk(self, host):
        return ("<disk type='network'>"
                "<driver name='qemu' type='raw' cache='none' error_policy='stop'/>"
                f"<source protocol='nbd' name='{host.name}'>"
                f"<host transport='unix' socket='{self.socket}'/></source>"
                "<target dev='vda'/></disk>")
