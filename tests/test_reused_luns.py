"""A LUN that holds a file system is never written to, or called blank."""

import json
import os
import subprocess

import pytest

from small_cluster import Host, eventually

QUICK = ["--renew", "1", "--fence", "16"]


def blank(path):
    with open(path, "wb") as file:
        file.truncate(78 << 20)
    return path


def give_to_a_customer(lun):
    """As on a LUN without discard. mkfs writes nothing at sector 4,352, where our header is."""
    files = lun.parent / "files"
    files.mkdir()
    (files / "invoices").write_bytes(os.urandom(8 << 20))
    subprocess.run(["/sbin/mkfs.ext4", "-qF", "-E", "nodiscard", "-d", files, lun], check=True)
    return lun.read_bytes()


def state(host):
    return host.status()["disks"][2]["state"]


@pytest.fixture
def luns(cluster):
    cluster.disks = [blank(cluster.folder / f"lun{number}") for number in range(3)]
    done = cluster.tenure("format", *cluster.disks, "--hosts", "100", *QUICK)
    assert done.returncode == 0, done.stderr
    return cluster.disks


def assert_repair_leaves_it_alone(host, lun, contents):
    done = host.tenure("disk", "repair", "2")
    intact = lun.read_bytes() == contents
    assert intact, f"the file system was overwritten: {done.stdout}"
    assert done.returncode == 2 and "other data" in done.stderr


def test_an_array_that_was_declared_gone_comes_back_reused(cluster, luns):
    [alpha] = cluster.join("alpha")
    away = luns[2].rename(cluster.folder / "away")
    eventually(lambda: state(alpha) == "unreachable")
    assert alpha.tenure("disk", "gone", "2").returncode == 0
    contents = give_to_a_customer(away)
    away.rename(luns[2])
    eventually(lambda: state(alpha) == "foreign")
    assert_repair_leaves_it_alone(alpha, luns[2], contents)


def test_the_repair_is_run_on_a_host_that_still_has_the_old_address(cluster, luns):
    [beta] = cluster.join("beta")
    alpha = Host(cluster, "alpha")
    alpha.start_daemon(disks=[*luns[:2], blank(cluster.folder / "new")])
    eventually(lambda: alpha.event("voting"))
    assert alpha.tenure("disk", "repair", "2").returncode == 0
    eventually(lambda: state(beta) == "foreign")
    assert_repair_leaves_it_alone(beta, luns[2], give_to_a_customer(luns[2]))


@pytest.mark.parametrize("header", ["current", "outdated"])
def test_maintenance_leaves_it_alone(cluster, luns, header):
    if header == "outdated":
        assert cluster.tenure("maintain", *luns, "--without", "2").returncode == 0
    contents = give_to_a_customer(luns[2])
    done = cluster.tenure("maintain", *luns)
    intact = luns[2].read_bytes() == contents
    assert intact, f"the file system was overwritten: {done.stdout}"
    assert done.returncode == 2 and "other data" in done.stderr and "--without 2" in done.stderr


def test_no_command_calls_a_file_system_blank(cluster):
    cluster.disks[2] = lun = cluster.folder / "lun"
    blank(lun)
    cluster.format(*QUICK)
    [alpha] = cluster.join("alpha")
    customer = cluster.folder / "customer"
    with open(customer, "wb") as file:
        file.truncate(600 << 20)
    subprocess.run(["/sbin/mkfs.ext4", "-qF", customer], check=True)
    customer.rename(lun)

    assert "holds other data" in cluster.tenure("format", lun).stderr
    assert "holds other data" in cluster.tenure("doctor", lun).stdout
    [dumped] = json.loads(cluster.tenure("dump", "--json", lun).stdout)["disks"]
    assert dumped["kind"] == "other_data"
    [shown] = json.loads(cluster.tenure("status", "--json", f"--disk={lun}").stdout)["disks"]
    assert shown["state"] == "foreign"
    eventually(lambda: state(alpha) == "foreign")


@pytest.mark.parametrize("sector_size", [512, 4096])
@pytest.mark.parametrize("offset", [0, 1024, 4096, 65536])
def test_a_superblock_is_seen_wherever_it_lies_in_a_slot(cluster, sector_size, offset):
    luns = [cluster.folder / f"lun{number}" for number in range(3)]
    for lun in luns:
        with open(lun, "wb") as file:
            file.truncate(256 << 20)
    done = cluster.tenure("format", *luns, "--hosts=4", f"--sector-size={sector_size}", *QUICK)
    assert done.returncode == 0, done.stderr
    with open(luns[2], "r+b") as lun:
        lun.seek(offset)
        lun.write(b"somebody's superblock")
    done = cluster.tenure("maintain", *luns)
    assert done.returncode == 2 and "other data" in done.stderr
