"""What `tenure format` leaves for other programs, and for a cluster that follows a lost one."""

import os
import re
import subprocess

import pytest
from small_cluster import eventually
from test_doctor import findings
from test_maintenance import generation, leave, start_maintenance
from test_paths import size_needed

QUICK = ["--renew", "0.5", "--fence", "9"]


def blank_files(cluster, *names, size=320 << 20):
    files = [cluster.folder / name for name in names]
    for file in files:
        file.write_bytes(b"")
        os.truncate(file, size)
    return files


def run(*command):
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("sector", ["512", "4096"])
def test_a_lock_disk_looks_taken(cluster, sector):
    """K7. mkfs.xfs wants 300 MiB."""
    cluster.disks = [file] = blank_files(cluster, "lun")
    cluster.format("--sector-size", sector)
    assert "PMBR" in run("/usr/sbin/blkid", "-p", file).stdout
    assert "PMBR" in run("/usr/sbin/wipefs", "--no-act", file).stdout
    assert "partition table" in run("/usr/sbin/mkfs.xfs", file).stderr
    assert findings(cluster, "disk-identity", file)[0].startswith("ok: ")
    assert cluster.join("alpha")[0].gets("vm")


@pytest.mark.parametrize("sector", ["512", "4096"])
def test_a_signature_that_is_wiped_comes_back(cluster, sector):
    cluster.disks = [file] = blank_files(cluster, "lun")
    cluster.format("--sector-size", sector)
    run("/usr/sbin/wipefs", "--all", "--force", file)
    [host] = cluster.join("alpha")
    eventually(lambda: host.status() and "PMBR" in run("/usr/sbin/blkid", "-p", file).stdout)


def last_generation(cluster):
    [host] = cluster.join("alpha")
    granted = generation(host)
    leave(host)
    return granted


def test_generations_rise_across_a_new_format(cluster):
    """K8. The first cluster has run for longer than the second."""
    cluster.disks = blank_files(cluster, "a", "b", "c", size=size_needed(cluster))
    cluster.format(*QUICK)
    before = max(last_generation(cluster) for _ in range(3))
    cluster.disks = blank_files(cluster, "a", "b", "c", size=size_needed(cluster))
    cluster.format(*QUICK)
    assert last_generation(cluster) > before


def test_the_disk_that_is_left_gives_a_floor_that_needs_no_clock(cluster):
    """A maintenance takes generations ahead of the wall clock."""
    size = size_needed(cluster)
    cluster.disks = blank_files(cluster, "a", "b", "c", size=size)
    cluster.format(*QUICK)
    assert start_maintenance(cluster).wait(120) == 0
    before = last_generation(cluster)
    blank_files(cluster, "a", "b", size=size)
    refused = cluster.tenure("format", *cluster.disks, "--hosts", "4")
    [floor] = re.findall(r"--floor (\d+)", refused.stderr)
    blank_files(cluster, "c", size=size)
    cluster.format("--floor", floor)
    assert last_generation(cluster) > before


@pytest.mark.parametrize("options, level", [([], "problem"), (["--allow-no-wwid"], "warning")])
def test_format_and_doctor_tell_of_disks_with_no_wwid(cluster, options, level):
    done = cluster.tenure("format", *cluster.disks, "--hosts", "4", *options)
    assert done.returncode == 0 and ("--allow-no-wwid" in done.stderr) == (not options)
    found = findings(cluster, "disk-wwid", *cluster.disks)
    assert len(found) == 3 and all(finding.startswith(level) for finding in found)
