"""Usage: long_copy.py PID. Copies 2 GiB of that process's memory in one call, as a debugger might.

It never sleeps, but gets the CPU only while nothing else wants it.
"""

import ctypes
import os
import sys

pid = int(sys.argv[1])
with open(f"/proc/{pid}/maps") as maps:
    code = [line.split()[0] for line in maps if " r-x" in line]
spans = [[int(end, 16) for end in span.split("-")] for span in code]
start, end = max(spans, key=lambda span: span[1] - span[0])
room = ctypes.create_string_buffer(end - start)
ours, theirs = ((ctypes.c_size_t * 2048)(*[address, len(room)] * 1024)
                for address in (ctypes.addressof(room), start))
copy, idle = ctypes.CDLL(None).process_vm_readv, os.sched_param(0)
os.sched_setscheduler(0, os.SCHED_IDLE, idle)
copy(pid, ours, 1024, theirs, 1024, 0)
