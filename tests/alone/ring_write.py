"""Submits one direct write to argv[1] through io_uring, and ends with its input, unanswered."""

import ctypes
import mmap
import os
import struct
import sys

SETUP, ENTER, WRITE, ENTRIES = 425, 426, 23, 0x10000000

syscall = ctypes.CDLL(None).syscall
parameters = ctypes.create_string_buffer(120)
ring = syscall(SETUP, 1, parameters)
queue, entries = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=ENTRIES)
data = mmap.mmap(-1, 4096)
data.write(b"x" * 4096)
image = os.open(sys.argv[1], os.O_WRONLY | os.O_DIRECT)
address = ctypes.addressof(ctypes.c_char.from_buffer(data))
struct.pack_into("BBHiQQI", entries, 0, WRITE, 0, 0, image, 0, address, len(data))
[tail] = struct.unpack_from("I", parameters, 44)
struct.pack_into("I", queue, tail, 1)
assert syscall(ENTER, ring, 1, 0, 0, 0, 0) == 1
print(os.getpid(), flush=True)
sys.stdin.read()
