"""The rig's servers outlive what daemons do to them, and it knows when a process has ended."""

import asyncio
import re
import socket
import struct
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest
from conftest import ROOT
from lab import is_running
from small_cluster import eventually

sys.path.insert(0, str(ROOT / "tools"))
from blackbox.cluster.disk import Disk  # noqa: E402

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


def test_a_black_box_disk_keeps_its_port_while_it_is_down(cluster):
    async def start(command):
        server = cluster.start(*command, stdout=subprocess.PIPE)
        return server, server.stdout.readline().strip()

    disk = Disk(0, cluster.bin_dir / "tenure-disk", cluster.folder / "own", 1 << 20,
                Mock(start=start), Mock())
    for _ in range(2):
        asyncio.run(disk.start())
        server = cluster.processes[-1]
        server.kill()
        server.wait()
        with socket.socket() as stranger, pytest.raises(OSError, match="in use"):
            stranger.bind(("127.0.0.1", int(disk.address.rpartition(":")[2])))
