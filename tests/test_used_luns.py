"""A LUN that has been used, and of which only the start has been zeroed."""

import os
import struct
import zlib

import pytest
from small_cluster import eventually
from test_maintenance import disk_state
from test_new_disks import QUICK, blank_files, run


def add_backup_gpt(file):
    last = file.stat().st_size // 512 - 1
    entries = struct.pack("<32s2Q", b"t" * 16 + b"p" * 16, 2048, 4095).ljust(128 * 128, b"\0")

    def header(checksum):
        return struct.pack("<8s4I4Q16sQ3I", b"EFI PART", 0x10000, 92, checksum, 0, last, 1, 34,
                           last - 33, b"d" * 16, last - 32, 128, 128, zlib.crc32(entries))

    with open(file, "r+b") as lun:
        os.pwrite(lun.fileno(), entries + header(zlib.crc32(header(0))), (last - 32) * 512)


def partition_table(file):
    return run("/usr/sbin/blkid", "-p", "-o", "value", "-s", "PTTYPE", file).stdout.strip()


@pytest.mark.parametrize("sector", ["512", "4096"])
def test_a_format_brings_no_partition_back(cluster, sector):
    cluster.disks = [file] = blank_files(cluster, "lun")
    add_backup_gpt(file)
    cluster.format("--sector-size", sector)
    assert partition_table(file) == "PMBR"


def test_nor_does_a_repair(cluster, hosts):
    cluster.swap_disk(2)
    add_backup_gpt(cluster.folder / "disk2")
    eventually(lambda: disk_state(hosts[0], 2) == "empty")
    done = hosts[0].tenure("disk", "repair", "2", "--vacated")
    assert done.returncode == 0, done.stderr
    assert partition_table(cluster.folder / "disk2") == "PMBR"


def test_a_maintenance_removes_those_that_are_back(cluster):
    cluster.disks = [file] = blank_files(cluster, "lun")
    cluster.format(*QUICK)
    add_backup_gpt(file)
    assert partition_table(file) == "gpt"
    assert cluster.tenure("maintain", file).returncode == 0
    assert partition_table(file) == "PMBR"


def test_old_data_further_in_does_not_undo_the_sector_size(cluster):
    [file] = blank_files(cluster, "lun")
    with open(file, "r+b") as lun:
        os.pwrite(lun.fileno(), b"old", 17 << 20)
    done = cluster.tenure("format", file, "--hosts", "2", "--sector-size", "4096")
    assert done.returncode == 1 and "holds other data" in done.stderr
