"""No guest uses a device under a mount, even if no lease shows that mount."""

import os
import stat
import tempfile
from functools import partial
from pathlib import Path

import pytest
from libvirtd_files import Guard, Libvirtd, disk, lease
from test_libvirt_guests import libvirtd  # noqa: F401
from test_libvirt_images import READ_ONLY
from test_libvirt_library import library_path  # noqa: F401
from test_libvirt_overwrites import AUTOMATIC, pool
from test_users import needs_root

# flake8: noqa: F811

pytestmark = needs_root

NO_DRIVER = 240  # Linux keeps this major number for local use.
SATA = "ata1"
MAPPED = '[image_disks]\n"/dev/*" = [0]\n'


@pytest.fixture
def dev():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


def drive(libvirtd, dev, bus):
    """The nodes of a drive with no identity, and of its two partitions. Only sysfs has them."""
    whole = libvirtd.root / "sys/block/sda"
    (libvirtd.root / "sys/dev/block").mkdir(parents=True)
    (libvirtd.root / "sys" / bus).mkdir()
    nodes = []
    for number, folder in enumerate([whole, whole / "sda1", whole / "sda2"]):
        folder.mkdir(parents=True)
        if number:
            (folder / "partition").write_text(f"{number}\n")
        (libvirtd.root / f"sys/dev/block/{NO_DRIVER}:{number}").symlink_to(folder)
        nodes.append(dev / folder.name)
        os.mknod(nodes[-1], stat.S_IFBLK | 0o600, os.makedev(NO_DRIVER, number))
    (whole / "device").symlink_to(libvirtd.root / "sys" / bus)
    return nodes


def named(node, name="data"):
    return f'[image_names]\n"{node}" = "{name}"\n'


def local_drive(libvirtd, dev, bus=SATA, settings=""):
    nodes = drive(libvirtd, dev, bus)
    libvirtd.configure_tenure(settings + named(nodes[0], "local"))
    return nodes


def direct(node, extra=""):
    return disk(node, "<driver type='raw' cache='none'/>" + extra)


def test_no_guest_gets_a_local_drive_that_a_pool_has_mounted(hosts, libvirtd, dev):
    whole, first, second = local_drive(libvirtd, dev)
    Guard(hosts[0], "pool", "start", xml=pool("fs", first)).end()
    libvirtd.mount("/pool", "ext4", first)
    for device in direct(first), direct(whole), direct(first, READ_ONLY):
        assert 'mounted on "/pool"' in libvirtd.launch("vm", device, lease("vm")).outcome
    libvirtd.start("beside", direct(second), lease("beside"))
    assert 'mounted on "/pool"' in Guard(hosts[0], "plug", "beside", xml=direct(first)).refusal


def test_a_guest_reads_what_this_host_only_reads(libvirtd, dev):
    whole, *_ = local_drive(libvirtd, dev)
    libvirtd.mount("/cdrom", "iso9660", whole, "ro")
    libvirtd.start("reader", direct(whole, READ_ONLY))
    assert "mounted on" in libvirtd.launch("vm", direct(whole), lease("vm")).outcome


def test_no_pool_mounts_a_part_of_a_local_drive_that_a_guest_has(hosts, libvirtd, dev):
    whole, first, _ = local_drive(libvirtd, dev)
    libvirtd.start("vm", direct(whole), lease("vm"))
    refusal = Guard(hosts[0], "pool", "start", xml=pool("fs", first)).refusal
    assert 'guest "vm" is using' in (refusal or "")


@pytest.mark.parametrize("settings", ["", AUTOMATIC], ids=["explicit", "automatic"])
@pytest.mark.parametrize("bus, config", [("virtio1", ""), (SATA, 'disks = ["/a", "/b", "/c"]')],
                         ids=["virtual", "like the lock disks"])
def test_a_drive_that_may_be_shared_does_not_pass_for_local(
        hosts, libvirtd, dev, bus, config, settings):
    libvirtd.configure(driver=settings)
    libvirtd.configure_tenure(config)
    whole, *_ = drive(libvirtd, dev, bus)
    refusal = Guard(hosts[0], "pool", "start", xml=pool("fs", whole)).refusal
    assert "has no identity" in (refusal or "")


def link(path, target):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.symlink_to(target)
    return path


@pytest.mark.parametrize("change", ["start", "format"])
@pytest.mark.parametrize("used", ["link", "whole"])
def test_no_pool_writes_a_drive_that_a_guest_here_has_by_another_path(
        hosts, libvirtd, dev, used, change):
    libvirtd.configure(driver=AUTOMATIC)
    whole, first, second = local_drive(libvirtd, dev, "virtio1", MAPPED)
    qemu = libvirtd.start("vm", direct(whole if used == "whole" else link(dev / "data", first)))
    refusal = Guard(hosts[0], "pool", change, xml=pool("fs", first)).refusal
    assert 'guest "vm" is using' in (refusal or "")
    if used == "whole":
        qemu.process.kill()
        qemu.process.wait()
    Guard(hosts[0], "pool", change, xml=pool("fs", second)).end()


def test_two_pools_on_one_file_system_keep_each_other_out_by_any_path(hosts, libvirtd, dev):
    libvirtd.configure(driver=AUTOMATIC)
    whole, first, second = drive(libvirtd, dev, "virtio1")
    libvirtd.configure_tenure(named(whole))
    by_uuid = link(libvirtd.root / "dev/disk/by-uuid/1111", first)
    link(by_uuid.with_name("2222"), second)
    assert Guard(hosts[0], "pool", "start", xml=pool("fs", first)).refusal is None
    for path in by_uuid, link(dev / "data", first):
        refusal = Guard(hosts[0], "pool", "start", xml=pool("fs", path)).refusal
        assert "held by host" in (refusal or "")
    Guard(hosts[0], "pool", "start", xml=pool("fs", second)).end()


def test_a_guest_elsewhere_is_kept_off_a_pools_drive_by_any_path(
        hosts, libvirtd, library_path, dev):
    other = Libvirtd(hosts[1], library_path)
    (dev / "other").mkdir()
    mine, *_ = drive(libvirtd, dev, "virtio1")
    theirs, *_ = drive(other, dev / "other", "virtio1")
    for each in libvirtd, other:
        each.configure(driver=AUTOMATIC)
        each.configure_tenure(MAPPED)
    start_pool = partial(Guard, hosts[0], "pool", "start", xml=pool("fs", mine))
    assert "has no identity" in (start_pool().refusal or "")
    assert "has no identity" in other.launch("vm", direct(theirs)).outcome
    libvirtd.configure_tenure(MAPPED + named(mine))
    other.configure_tenure(MAPPED + named(theirs))
    assert start_pool().refusal is None
    assert "held by host alpha" in other.launch("vm", direct(theirs)).outcome


@pytest.mark.parametrize("kind", ["btrfs", "ext4", "xfs"])
def test_no_guest_gets_the_second_device_of_a_file_system_here(libvirtd, dev, kind):
    _, first, second = local_drive(libvirtd, dev)
    folder = libvirtd.root / "sys/block/sda"
    libvirtd.mount("/pool", kind, first, f"rw,logdev={second}" if kind == "xfs" else "rw")
    if kind == "btrfs":
        for name in "sda1", "sda2":
            link(libvirtd.root / "sys/fs/btrfs/1111/devices" / name, folder / name)
    if kind == "ext4":
        (libvirtd.root / "proc/fs/jbd2/sda2").mkdir(parents=True)
        link(libvirtd.root / "sys/class/block/sda2", folder / "sda2")
    assert "in use by this host" in libvirtd.launch("vm", direct(second), lease("vm")).outcome


def test_nor_that_of_an_f2fs_which_only_its_superblock_lists(libvirtd, dev):
    _, other, second = local_drive(libvirtd, dev)
    paths = b"".join(bytes(path).ljust(68, b"\0") for path in (dev / "first", second))
    (dev / "first").write_bytes((bytes(1024 + 2201) + paths).ljust(4096, b"\0"))
    libvirtd.mount("/pool", "f2fs", dev / "first")
    assert "in use by this host" in libvirtd.launch("vm", direct(second), lease("vm")).outcome
    assert libvirtd.launch("other", direct(other), lease("other")).outcome == "started"


def test_a_guests_link_to_a_drive_may_lie_outside_dev(hosts, libvirtd, dev):
    _, first, _ = local_drive(libvirtd, dev)
    libvirtd.start("vm", direct(link(libvirtd.root / "disk.0", first)), lease("vm"))
    refusal = Guard(hosts[0], "pool", "start", xml=pool("fs", first)).refusal
    assert 'guest "vm" is using' in (refusal or "")


def test_no_guest_arrives_with_a_device_that_this_host_has_mounted(libvirtd, dev):
    _, first, second = drive(libvirtd, dev, "virtio1")
    libvirtd.mount("/pool", "ext4", first)
    outcomes = [libvirtd.launch(node.name, direct(node), lease("vm"), job="migration in").outcome
                for node in (first, second)]
    assert 'mounted on "/pool"' in outcomes[0] and outcomes[1] == "started"
