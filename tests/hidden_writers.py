"""Keeps a file open for writing where /proc/PID/fd does not show it, until its input ends.

Usage: hidden_writers.py PATH WAY
"""

import ctypes
import mmap
import os
import resource
import socket
import sys
import threading

SYS_IO_URING_SETUP, SYS_IO_URING_REGISTER, IORING_REGISTER_FILES = 425, 427, 2
CLONE_FILES = 0x400
libc = ctypes.CDLL(None)


def stay():
    print(flush=True)
    sys.stdin.read()


def register(path):
    ring = libc.syscall(SYS_IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    with open(path, "r+b") as file:
        files = (ctypes.c_int * 2)(-1, file.fileno())
        assert libc.syscall(SYS_IO_URING_REGISTER, ring, IORING_REGISTER_FILES, files, 2) == 0
    return ring


def ring(path):
    register(path)
    stay()


def bare_ring(path):
    """Only a mapping keeps the ring."""
    ring = register(path)
    assert libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, ring, ctypes.c_long(0)) != -1
    os.close(ring)
    stay()


def thread(path):
    def run():
        assert libc.unshare(CLONE_FILES) == 0
        with open(path, "r+b"):
            stay()

    threading.Thread(target=run).start()


def queue(path):
    ends = socket.socketpair()
    with open(path, "r+b") as file:
        socket.send_fds(ends[0], [b"x"], [file.fileno()])
    stay()


if __name__ == "__main__":
    resource.setrlimit(10, (0, 0))  # RLIMIT_LOCKS, which is the mark of any holder above it.
    globals()[sys.argv[2]](sys.argv[1])
