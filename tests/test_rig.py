"""The stock servers that tests use as disks outlive what daemons do to them."""

import re
import socket
import struct

from conftest import ROOT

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
