"""Usage: last_write.py WAY. Writes to the image, and once more when /run/go appears.

After aio, direct or punch it runs on. After cached or mapped it succeeds. With release it takes
the lease itself, and releases it with its AIO uncollected.

Like a guest it has much memory, so a read of its smaps_rollup takes a while.
"""

import ctypes
import mmap
import os
import struct
import sys
import time
from pathlib import Path

AIO_SETUP, AIO_SUBMIT, AIO_WRITE = 206, 209, 1
KEEP_SIZE_AND_PUNCH_HOLE = 3

libc = ctypes.CDLL(None)
image = os.open("/dev/image", os.O_WRONLY | os.O_DIRECT)
sector = mmap.mmap(-1, 4096)
memory = mmap.mmap(-1, 300 << 20, flags=mmap.MAP_PRIVATE)


def tag(word: str) -> mmap.mmap:
    text = f"{os.uname().nodename} {generation} {word}"
    sector[:] = text.encode().ljust(len(sector))
    return sector


def submit(data: mmap.mmap) -> None:
    context = ctypes.c_ulong()
    address = ctypes.addressof(ctypes.c_char.from_buffer(data))
    request = ctypes.create_string_buffer(
        struct.pack("16xH2xIQQ24x", AIO_WRITE, image, address, len(data)))
    requests = (ctypes.c_void_p * 1)(ctypes.addressof(request))
    assert libc.syscall(AIO_SETUP, 1, ctypes.byref(context)) == 0
    assert libc.syscall(AIO_SUBMIT, context, 1, requests) == 1


def acquire(library: ctypes.CDLL, client: ctypes.c_void_p) -> int:
    request = ctypes.create_string_buffer(struct.pack("QII48x", names[0], 0, 1))
    granted = ctypes.c_uint64()
    assert library.tenure_connect(None, ctypes.byref(client), None) == 0
    assert library.tenure_acquire(client, request, ctypes.c_uint64(60_000_000), None,
                                  ctypes.byref(granted), None) == 0
    return granted.value


def map_and_close() -> ctypes.c_void_p:
    """Python's own mmap keeps a descriptor, whose close would write the page back."""
    libc.mmap.restype = ctypes.c_void_p
    with open("/dev/image", "r+b") as file:
        address = libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED,
                            file.fileno(), 0)
    ctypes.string_at(address, 1)
    return ctypes.c_void_p(address)


way = sys.argv[1]
if way == "release":
    name = ctypes.create_string_buffer(b"vm")
    names = (ctypes.c_void_p * 1)(ctypes.addressof(name))
    tenure, connection = ctypes.CDLL("/share/libtenure.so"), ctypes.c_void_p()
    generation = acquire(tenure, connection)
else:
    generation = int(os.environ["TENURE_GENERATION"])
memory.madvise(mmap.MADV_NOHUGEPAGE)
memory[::4096] = bytes(len(memory) // 4096)
Path("/run/writer.pid").write_text(str(os.getpid()))
os.pwrite(image, tag("first"), 0)
if way == "mapped":
    os.close(image)
    page = map_and_close()
while not Path("/run/go").exists():
    time.sleep(0.05)
if way == "aio":
    submit(tag("last"))
elif way == "release":
    submit(tag("last"))
    tenure.tenure_release(connection, names, ctypes.c_size_t(1), 0, None, None)
elif way == "cached":
    os.write(os.open("/dev/image", os.O_WRONLY), tag("last"))
    sys.exit()
elif way == "mapped":
    ctypes.memmove(page, tag("last")[:], len(sector))
    sys.exit()
elif way == "direct":
    os.pwrite(image, tag("last"), 0)
else:
    libc.fallocate(image, KEEP_SIZE_AND_PUNCH_HOLE, ctypes.c_long(4096), ctypes.c_long(4096))
time.sleep(3600)
