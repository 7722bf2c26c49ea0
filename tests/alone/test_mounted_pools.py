"""A file system pool keeps guests off its device for as long as that is mounted."""

import hashlib
import os
import subprocess
from pathlib import Path

import pytest
from libvirtd_files import Guard, Libvirtd, disk, lease
from small_cluster import PATIENCE, eventually
from test_escapes import needs_cgroups
from test_late_writes import turn  # noqa: F401
from test_left_mounts import says_it_waits, second_volume, volume  # noqa: F401
from test_libvirt_guests import findings
from test_libvirt_library import library_path  # noqa: F401
from test_libvirt_overwrites import pool
from test_page_cache import lun  # noqa: F401
from test_restart import crash_and_resume
from test_users import needs_root

# flake8: noqa: F811

pytestmark = [needs_root, needs_cgroups]

IDENTITY = "__LIBVIRT__IMAGES__/" + hashlib.md5(b"naa.1").hexdigest()


def identify(libvirtd, device, wwid):
    number = os.stat(device).st_rdev
    folder = libvirtd.root / f"sys/dev/block/{os.major(number)}:{os.minor(number)}"
    (folder / "device").mkdir(parents=True)
    (folder / "device/wwid").write_text(f"{wwid}\n")
    return folder


def add_mounted_pool(libvirtd, volume, kind):
    libvirtd.mount(volume.folder, kind, volume.device)
    xml = pool("fs", volume.device).replace(
        "</pool>", f"<name>data</name><target><path>{volume.folder}</path></target></pool>")
    libvirtd.add_pool("data", xml)
    return xml


def libvirtd_of(host, library_path, device):
    """Its sysfs shows the device with a WWID."""
    libvirtd = Libvirtd(host, library_path)
    identify(libvirtd, device, "naa.1")
    return libvirtd


def test_no_guest_starts_on_a_device_that_a_pool_has_mounted(hosts, lun, volume, library_path):
    _, other = (libvirtd_of(host, library_path, path) for host, path in zip(hosts, lun.paths))
    guard = Guard(hosts[0], "pool", "start", xml=pool("fs", volume.device))
    assert guard.refusal is None
    subprocess.run(volume.mount.split(), check=True)
    guard.end()
    says_it_waits(hosts[0])
    crash_and_resume(hosts[0])
    guest = disk(lun.paths[1]), lease("vm")
    assert f'It guards "{lun.paths[1]}"' in other.launch("vm", *guest).outcome
    volume.unmount()
    other.start("vm", *guest)


def test_nor_on_one_that_was_mounted_before_the_pool_started(hosts, lun, volume, library_path):
    _, other = (libvirtd_of(host, library_path, path) for host, path in zip(hosts, lun.paths))
    subprocess.run(volume.mount.split(), check=True)
    Guard(hosts[0], "pool", "start", xml=pool("fs", volume.device)).end()
    outcome = other.launch("vm", disk(lun.paths[1]), lease("vm")).outcome
    volume.unmount()
    assert outcome != "started"


@pytest.mark.parametrize("by", ["libvirtd", "operator"])
def test_a_pool_that_runs_without_its_lease_is_adopted(hosts, lun, volume, library_path, by):
    libvirtd = libvirtd_of(hosts[0], library_path, volume.device)
    subprocess.run(volume.mount.split(), check=True)
    xml = add_mounted_pool(libvirtd, volume, "ext4")
    assert findings(hosts[0]) == ['pool "data" is not protected: its mount keeps no lease']
    if by == "libvirtd":
        Guard(hosts[0], "pool", "adopt").end()
    else:
        assert hosts[0].tenure("adopt").stdout == "pool data: adopted\n"
    says_it_waits(hosts[0])
    crash_and_resume(hosts[0])
    eventually(lambda: findings(hosts[0]) == [])
    assert not hosts[1].gets(IDENTITY)
    Guard(hosts[0], "pool", "start", xml=xml).end()
    volume.unmount()
    assert hosts[1].gets(IDENTITY, wait=PATIENCE)


@pytest.mark.parametrize("grows", ["before", "after"])
def test_each_device_of_a_mounted_btrfs_is_adopted(
        hosts, lun, second_volume, volume, library_path, grows):
    added = "__LIBVIRT__IMAGES__/" + hashlib.md5(b"naa.2").hexdigest()
    libvirtd = Libvirtd(hosts[0], library_path)
    listing = libvirtd.root / "sys/fs/btrfs/1111/devices"
    listing.mkdir(parents=True)

    def show(device, wwid):
        (listing / Path(device).name).symlink_to(identify(libvirtd, device, wwid))

    subprocess.run(["mkfs.btrfs", "-qf", "--mixed", volume.device], check=True)
    subprocess.run(volume.mount.split(), check=True)
    show(volume.device, "naa.1")
    add_mounted_pool(libvirtd, volume, "btrfs")
    if grows == "after":
        assert hosts[0].tenure("adopt").stdout == "pool data: adopted\n"
        eventually(lambda: findings(hosts[0]) == [])
    subprocess.run(["btrfs", "device", "add", "-f", second_volume.device, volume.folder],
                   check=True)
    show(second_volume.device, "naa.2")
    assert findings(hosts[0]) != []
    hosts[0].tenure("adopt")
    for name in IDENTITY, added:
        eventually(lambda: "which its holder mounted" in hosts[0].tenure("status", name).stdout)
        assert not hosts[1].gets(name)
    volume.unmount()
    assert hosts[1].gets(added, wait=PATIENCE)
