"""Usage: orphans.py IMAGE success|kill SECONDS WAY...

Starts a writer for each way, and then a holder that none of them descends from. Each writer has a
block of its own, by its way's place in WAYS. Once /run/go appears they write, the holder ends, and
so many seconds later they are killed.
"""

import contextlib
import ctypes
import fcntl
import itertools
import mmap
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

BLOCK = 4096
AIO_SETUP, AIO_SUBMIT, RING_SETUP, RING_ENTER, RING_REGISTER = 206, 209, 425, 426, 427
BLKZEROOUT, SG_IO, LOOP_CTL_GET_FREE, LOOP_CONFIGURE = 0x127F, 0x2285, 0x4C82, 0x4C0A
libc = ctypes.CDLL(None)
Write = Callable[[], object]


def address_of(memory: mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


class Writer:
    """Each method opens the image, and returns the call that writes."""

    def __init__(self, path: str, offset: int) -> None:
        self.path, self.offset = path, offset
        self.data = mmap.mmap(-1, BLOCK)

    def open(self, flags: int = os.O_DIRECT) -> int:
        return os.open(self.path, os.O_RDWR | flags)

    def cached(self) -> Write:
        image = self.open(0)
        return lambda: os.pwrite(image, self.data, self.offset)

    def direct(self) -> Write:
        image = self.open()
        return lambda: os.pwrite(image, self.data, self.offset)

    def reopening(self) -> Write:
        def write() -> None:
            with open(self.open(), "wb", 0) as image:
                os.pwrite(image.fileno(), self.data, self.offset)
        return write

    def mapping(self) -> Write:
        libc.mmap.restype = ctypes.c_void_p
        with open(self.open(0), "wb", 0) as image:
            page = libc.mmap(None, BLOCK, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                             image.fileno(), ctypes.c_long(self.offset))
        return lambda: ctypes.memmove(page, self.data[:], BLOCK)

    def aio(self) -> Write:
        context = ctypes.c_ulong()
        request = ctypes.create_string_buffer(struct.pack(
            "16xH2xIQQq16x", 1, self.open(), address_of(self.data), BLOCK, self.offset))
        assert libc.syscall(AIO_SETUP, 64, ctypes.byref(context)) == 0
        return lambda: libc.syscall(AIO_SUBMIT, context, 1,
                                    (ctypes.c_void_p * 1)(ctypes.addressof(request)))

    def ring(self, registers: bool = False) -> Write:
        parameters = ctypes.create_string_buffer(120)
        ring = libc.syscall(RING_SETUP, 64, parameters)
        queue, entries = mmap.mmap(ring, BLOCK), mmap.mmap(ring, 64, offset=0x10000000)
        image = self.open()
        if registers:
            assert libc.syscall(RING_REGISTER, ring, 2, (ctypes.c_int * 1)(image), 1) == 0
            os.close(image)
        struct.pack_into("BBHiQQI", entries, 0, 23, registers, 0, 0 if registers else image,
                         self.offset, address_of(self.data), BLOCK)
        tails = itertools.count(1)

        def write() -> None:
            struct.pack_into("I", queue, struct.unpack_from("I", parameters, 44)[0], next(tails))
            libc.syscall(RING_ENTER, ring, 1, 0, 0, 0, 0)
        return write

    def registered(self) -> Write:
        return self.ring(registers=True)

    def posted(self) -> Write:
        """Between its writes, the descriptor is only in a socket's queue."""
        ends = socket.socketpair()

        def post(image: int) -> None:
            socket.send_fds(ends[0], [b"x"], [image])
            os.close(image)

        def write() -> None:
            [image] = socket.recv_fds(ends[1], 1, 1)[1]
            os.pwrite(image, self.data, self.offset)
            post(image)
        post(self.open(0))
        return write

    def loop(self) -> Write:
        """The loop device goes with its last descriptor."""
        number = fcntl.ioctl(os.open("/dev/loop-control", os.O_RDWR), LOOP_CTL_GET_FREE)
        loop = os.open(f"/dev/loop{number}", os.O_RDWR)
        with open(self.open(0), "wb", 0) as image:
            fcntl.ioctl(loop, LOOP_CONFIGURE, struct.pack("I56xI240x", image.fileno(), 4))
        return lambda: os.pwrite(loop, self.data, self.offset)

    def zeroing(self) -> Write:
        image = self.open()
        return lambda: fcntl.ioctl(image, BLKZEROOUT, struct.pack("QQ", self.offset, BLOCK))

    def fallocate(self) -> Write:
        image, zero_range = self.open(), 0x10
        return lambda: libc.fallocate(image, zero_range, ctypes.c_long(self.offset),
                                      ctypes.c_long(BLOCK))

    def scsi(self) -> Write:
        """It addresses the LUN, whatever lies on that."""
        image = self.open()
        command = ctypes.create_string_buffer(
            struct.pack(">BxIxHx", 0x2A, self.offset // 512, BLOCK // 512))
        return lambda: fcntl.ioctl(image, SG_IO, struct.pack(
            "iiBBHIQQQI44x", ord("S"), -2, 10, 0, 0, BLOCK, address_of(self.data),
            ctypes.addressof(command), 0, 60_000))


WAYS = ["cached", "direct", "reopening", "mapping", "aio", "ring", "registered", "posted", "loop",
        "zeroing", "fallocate", "scsi"]
ZEROING, TO_THE_CACHE = {"zeroing", "fallocate"}, {"cached", "mapping", "posted"}


def start_orphan(path: str, way: str) -> tuple[int, socket.socket]:
    ours, its = socket.socketpair()
    if pid := os.fork():
        its.close()
        assert ours.recv(1), f"{way} has failed"
        return pid, ours
    writer = Writer(path, WAYS.index(way) * BLOCK)
    write = getattr(writer, way)()
    its.send(b"x")
    its.recv(1)
    for count in range(1 << 30):
        writer.data[:] = f"{os.getpid()} {count}".encode().ljust(BLOCK)
        its.send(b"x")
        with contextlib.suppress(PermissionError):
            write()
        time.sleep(0.1)
    os._exit(1)


def main(path: str, ending: str, seconds: str, *ways: str) -> None:
    orphans = [start_orphan(path, way) for way in ways]
    holder = subprocess.Popen(
        ["tenure", "run", "--image", path, "--wait", "60", "--", "sh", "-c", "echo; exec cat"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    assert holder.stdin and holder.stdout and holder.stdout.readline()
    Path("/run/holds").touch()
    while not Path("/run/go").exists():
        time.sleep(0.05)
    links = {way: link for way, (_, link) in zip(ways, orphans)}
    # Zeroing locks the device's cache for as long as it takes. A write that waited for that would
    # end with the kill, so those to the cache must have returned once before.
    for group in set(ways) - ZEROING, set(ways) & ZEROING:
        for way in group:
            links[way].send(b"x")
        for way in [*group, *(group & TO_THE_CACHE)]:
            assert links[way].recv(1)
    time.sleep(0.3)
    if ending == "kill":
        os.killpg(holder.pid, signal.SIGKILL)
    holder.stdin.close()
    time.sleep(float(seconds))
    for pid, _ in orphans:
        os.kill(pid, signal.SIGKILL)
    for pid, _ in orphans:
        os.waitpid(pid, 0)
    holder.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
