"""Shared images that boot a guest which never stops writing, and that log who wrote."""

import itertools
import os
import re
import subprocess
from pathlib import Path

from lab import wait_until
from small_cluster import NBDKIT


def boot_sector(folder):
    subprocess.run(["as", "--32", Path(__file__).with_name("guest.s"), "-o", folder / "guest.o"],
                   check=True)
    subprocess.run(["objcopy", "-O", "binary", "-j", ".text", folder / "guest.o"], check=True)
    return (folder / "guest.o").read_bytes()


class Image:
    def __init__(self, folder, name):
        self.name = name
        self.path = f"/run/images/{name}"  # On each host.
        file = self.file = folder / f"{name}.img"
        file.write_bytes(boot_sector(folder))
        os.truncate(file, 16 << 20)
        self.socket = file.with_suffix(".sock")
        self._log = file.with_suffix(".log")
        self._server = subprocess.Popen(
            [*NBDKIT, "--exit-with-parent", "-U", self.socket, "-P", file.with_suffix(".pid"),
             "--filter=log", "file", file, f"logfile={self._log}"], stderr=subprocess.DEVNULL)
        wait_until(file.with_suffix(".pid").exists, "nbdkit")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._server.kill()
        self._server.wait()

    def make_qcow2(self):
        """With lazy refcounts, as virt-install makes them. The guest's first write dirties it."""
        converted = self.file.with_suffix(".qcow2")
        subprocess.run(["qemu-img", "convert", "-O", "qcow2", "-S", "512", "-o",
                        "lazy_refcounts=on,cluster_size=512", self.file, converted], check=True)
        with open(self.file, "r+b") as file:
            file.write(converted.read_bytes())

    def let_anybody_connect(self):
        """QEMU does not run as root."""
        self.socket.parent.chmod(0o711)
        self.socket.chmod(0o666)

    def uri(self, host_name):
        return f"nbd+unix:///{host_name}?socket={self.socket}"

    def _writes(self):
        log = self._log.read_text()
        hosts = dict(re.findall(r"connection=(\d+) Connect export=(\w+)", log))
        return [hosts[number] for number in re.findall(r"connection=(\d+) Write ", log)]

    def writers(self):
        """The hosts that wrote, in order, with each unbroken run of writes listed once."""
        return [host for host, _ in itertools.groupby(self._writes())]

    def await_writes(self, host):
        before = self._writes().count(host.name)
        wait_until(lambda: self._writes().count(host.name) >= before + 5, f"{host.name} to write")
