"""Clusters on files and block devices."""

import os
import shutil
import subprocess

import pytest
from loop_devices import attach_loop
from small_cluster import SIZE, eventually

needs_loop_devices = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK),
    reason="loop devices need root")


def size_needed(cluster, *options):
    return int(cluster.tenure("format", "--size", *SIZE, *options).stdout)


def make_files(cluster, size):
    files = [cluster.folder / f"file{n}" for n in range(3)]
    for file in files:
        file.touch()
        os.truncate(file, size)
    return files


@pytest.fixture
def attach():
    devices = []

    def attach(file, sector):
        devices.append(attach_loop(file, "--direct-io", f"--sector-size={sector}"))
        return devices[-1]

    yield attach
    for device in devices:
        subprocess.run(["losetup", "--detach", device], check=True)


def join(cluster, name, disks):
    cluster.disks = disks
    return cluster.join(name)[0]


def states(host):
    return [disk["state"] for disk in host.status()["disks"]]


def assert_they_exclude_each_other(first, second):
    holder = first.hold("vm")
    assert not second.gets("vm")
    holder.communicate()
    assert second.gets("vm", wait=20)


@pytest.mark.parametrize("options", [[], ["--sector-size", "4096"]])
def test_hosts_run_on_files_of_the_stated_size(cluster, options):
    size = size_needed(cluster, *options)
    cluster.disks = make_files(cluster, size - 1)
    refusal = cluster.tenure("format", *cluster.disks, *SIZE, *options, "--will-size=4MiB").stderr
    assert refusal.endswith(f"needs {size}\n")
    make_files(cluster, size)
    cluster.format(*options)
    assert_they_exclude_each_other(*cluster.join("alpha", "beta"))


@needs_loop_devices
@pytest.mark.parametrize("sector", [512, 4096])
def test_a_host_on_devices_shares_leases_with_one_on_their_files(cluster, attach, sector):
    files = make_files(cluster, size_needed(cluster, "--sector-size", str(sector)))
    devices = [attach(file, sector) for file in files]
    cluster.format(disks=devices)
    assert_they_exclude_each_other(join(cluster, "alpha", devices), join(cluster, "beta", files))


@needs_loop_devices
def test_sizes_allow_for_a_devices_large_sectors(cluster, attach):
    small = size_needed(cluster)
    device = attach(make_files(cluster, small)[0], 4096)
    assert size_needed(cluster, device) == 8 * small
    refusal = cluster.tenure("format", device, *SIZE).stderr
    assert f"has {small // 4096 * 4096} bytes, and needs {8 * small}" in refusal


def test_a_host_on_nbd_shares_leases_with_one_on_the_servers_files(cluster):
    cluster.format()
    over_nbd = join(cluster, "alpha", cluster.disks)
    on_files = join(cluster, "beta", [cluster.folder / f"disk{n}" for n in range(3)])
    assert_they_exclude_each_other(over_nbd, on_files)


def test_a_layout_for_large_sectors_is_neither_used_nor_overwritten_over_nbd(cluster):
    cluster.format("--sector-size", "4096", disks=[cluster.folder / f"disk{n}" for n in range(3)])
    before = cluster.contents()
    assert "holds other data" in cluster.tenure("format", *cluster.disks, *SIZE).stderr
    assert cluster.contents() == before


def test_format_refuses_two_names_for_one_file(cluster):
    first, second, third = make_files(cluster, size_needed(cluster))
    third.unlink()
    third.symlink_to(first)
    assert "listed twice" in cluster.tenure("format", first, second, third, *SIZE).stderr
    assert not any(first.read_bytes())


@needs_loop_devices
def test_format_refuses_a_claimed_device(cluster, attach):
    file = make_files(cluster, size_needed(cluster))[0]
    device = attach(file, 512)
    with open(os.open(device, os.O_RDONLY | os.O_EXCL)):
        assert "mounted" in cluster.tenure("format", device, *SIZE).stderr
    assert not any(file.read_bytes())


def test_a_lease_outlasts_the_loss_of_a_file_and_its_return_as_an_old_copy(cluster):
    cluster.disks = files = make_files(cluster, size_needed(cluster))
    cluster.format("--timers", "fast")
    alpha, beta = cluster.join("alpha", "beta")
    shutil.copy(files[0], cluster.folder / "old")
    holder = alpha.hold("vm")
    files[0].unlink()
    eventually(lambda: states(beta)[0] == "unreachable")
    assert not beta.gets("vm")
    assert beta.gets("other", wait=20)

    (cluster.folder / "old").rename(files[0])
    eventually(lambda: states(alpha) == states(beta) == ["ok"] * 3)
    files[1].unlink()
    assert not beta.gets("vm")
    holder.communicate()
    assert beta.gets("vm", wait=20)
