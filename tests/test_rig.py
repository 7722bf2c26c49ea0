"""The rig's servers outlive what daemons do to them, and it knows when a process has ended."""

import re
import socket
import struct
import subprocess
import sys
from pathlib import Path

from conftest import ROOT
from lab import is_running
from small_cluster import eventually

READ = struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, 1 << 16)


def hang_up_with_reads_in_flight(path):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(str(path))
        assert client.recv(18, socket.MSG_WAITALL).startswith(b"NBDMAGIC")
        client.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))  # The default export.
        assert len(client.recv(10, socket.MSG_WAITALL)) == 10
        client.sendall(8 * READ)


def test_a_disk_outlives_clients_that_hang_up(cluster):
    for _ in range(500):
        hang_up_with_reads_in_flight(cluster.folder / "disk0.sock")
    assert cluster.servers[cluster.disks[0]].poll() is None


def test_only_the_rig_starts_an_nbdkit_that_listens():
    by_hand = re.compile(r'[(\[]\s*"nbdkit", "(?!-s")-')
    tests = ROOT.glob("tests/**/*.py")
    assert [file.name for file in tests if by_hand.search(file.read_text())] == ["small_cluster.py"]


def test_a_process_runs_until_its_last_thread_ends(cluster):
    script = ("import ctypes, os, threading\n"
              "threading.Thread(target=lambda: os.read(0, 1) or os._exit(0)).start()\n"
              "ctypes.CDLL(None).pthread_exit(0)")
    process = cluster.start(sys.executable, "-c", script, stdin=subprocess.PIPE)
    eventually(lambda: "zombie" in Path(f"/proc/{process.pid}/status").read_text())
    assert is_running(process.pid)
    process.stdin.close()
    eventually(lambda: not is_running(process.pid))
