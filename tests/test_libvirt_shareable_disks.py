"""A <shareable/> disk is shared only with guests that have the same disk."""

import hashlib
import re
from pathlib import Path

import pytest
from libvirtd_files import Guard, automatic, automatic_name, disk, lease, named
from sanlock_driver import Refused, resource
from small_cluster import eventually
from test_libvirt_guards import network_disk
from test_libvirt_guests import AUTOMATIC, driver, findings, image, libvirtd  # noqa: F401
from test_libvirt_images import READ_ONLY, filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_overwrites import REMOTE, SHARED, lease_count, pool

# flake8: noqa: F811

SHAREABLE = "<shareable/>"
WHOLE = network_disk("rbd", "pool/lun", extra=SHAREABLE)
READ = WHOLE.replace(SHAREABLE, READ_ONLY)
DIRECT = "<driver cache='none'/>"
IN_USE = "shared by host alpha"


@pytest.fixture
def part(libvirtd, path):
    """A file on that disk, which this host has mapped with the number of /dev/null."""
    libvirtd.mount(path.parent, "gfs2", "/dev/null")
    device = libvirtd.root / "sys/dev/block/1:3/device"
    device.mkdir(parents=True)
    (device / "pool").write_text("pool\n")
    (device / "name").write_text("lun\n")
    libvirtd.configure_tenure('[image_disks]\n"/*" = [0]\n"rbd://*" = [0]')
    return path


@pytest.mark.parametrize("order", [1, -1], ids=["part first", "whole first"])
def test_a_shareable_whole_and_a_writer_of_a_part_keep_each_other_out(libvirtd, part, order):
    first, second = [disk(part), WHOLE][::order]
    qemu = libvirtd.start("first", first, lease("first"))
    assert IN_USE in libvirtd.launch("second", second, lease("second")).outcome
    qemu.process.kill()
    qemu.process.wait()
    libvirtd.start("second", second, lease("second"))


def test_no_pool_mounts_a_part_of_a_lun_that_a_guest_reads(hosts, libvirtd, part):
    libvirtd.start("reader", READ, lease("reader"))
    assert IN_USE in (Guard(hosts[0], "pool", "start", xml=pool("fs", part)).refusal or "")


@pytest.mark.parametrize("order", [1, -1], ids=["part first", "whole first"])
def test_a_reader_of_a_whole_and_a_writer_of_a_part_keep_each_other_out(libvirtd, part, order):
    first, second = [disk(part), READ][::order]
    qemu = libvirtd.start("first", first, lease("first"))
    assert IN_USE in libvirtd.launch("second", second, lease("second")).outcome
    qemu.process.kill()
    qemu.process.wait()
    libvirtd.start("second", second, lease("second"))


def test_a_part_is_free_once_the_whole_is_ejected(hosts, libvirtd, part):
    qemu = libvirtd.start("reader", lease("reader"), READ)
    eject = Guard(hosts[0], "plug", "reader", xml="<disk device='cdrom'/>")
    qemu.devices.pop()
    qemu.save()
    eject.end()
    libvirtd.start("writer", disk(part), lease("writer"))


def test_each_kind_still_runs_beside_its_own(libvirtd, part):
    part.with_name("other").touch()
    writers = [libvirtd.start(file.name, disk(file), lease(file.name))
               for file in (part, part.with_name("other"))]
    for qemu in writers:
        qemu.process.kill()
        qemu.process.wait()
    for target in "vda", "vdb":
        libvirtd.start(target, WHOLE.replace("vda", target))
    libvirtd.start("reader", disk(part, READ_ONLY))


def test_no_part_is_gained_or_rewritten_under_a_shareable_whole(hosts, libvirtd, driver, part):
    libvirtd.start("whole", WHOLE)
    guest = driver(libvirtd.start("vm", lease("vm")))
    with pytest.raises(Refused, match=IN_USE):
        guest.attach(named(part))
    identity = f"rbd://pool/lun inode {part.stat().st_ino}".encode()
    assert hosts[1].gets("__LIBVIRT__IMAGES__/" + hashlib.md5(identity).hexdigest())
    assert IN_USE in Guard(hosts[0], "volume", part).refusal
    assert IN_USE in Guard(hosts[0], "pool", "add", xml=pool("disk", part)).refusal


def test_the_whole_is_free_once_its_part_is_unplugged(hosts, libvirtd, driver, part):
    guest = driver(libvirtd.start("vm", lease("vm")))
    limits = Path("/proc/self/limits").read_text()
    guest.attach(named(part))
    assert Path("/proc/self/limits").read_text() == limits, "libvirtd has got a holder's mark"
    libvirtd.start("other", lease("other"))
    assert IN_USE in Guard(hosts[0], "plug", "other", xml=WHOLE).refusal
    guest.detach(*guest.resources)
    eventually(lambda: lease_count(hosts[0]) == 2)
    assert Guard(hosts[0], "plug", "other", xml=WHOLE).refusal is None


def test_a_guest_resumes_after_its_shareable_disk_was_copied(hosts, libvirtd, driver):
    qemu = libvirtd.start("vm", lease("vm"), WHOLE)
    copy = Guard(hosts[0], "copy", "vm", xml=REMOTE)
    qemu.devices[1] = network_disk("rbd", "pool/data", extra=SHAREABLE)
    qemu.save()
    copy.end()
    assert findings(hosts[0]) == []
    guest = driver(qemu, resource("vm"))
    guest.pause()
    qemu.save("paused", lock_state=guest.state)
    guest.resume()
    assert "held by host alpha" in libvirtd.launch("rival", REMOTE, lease("rival")).outcome


def test_a_guest_with_a_shareable_whole_and_a_part_is_told_so(hosts, libvirtd, part):
    whole, remedy = WHOLE.replace("vda", "vdb"), "Make both <shareable/>, or neither"
    assert remedy in libvirtd.launch("both", whole, disk(part), lease("both")).outcome
    qemu = libvirtd.start("vm", disk(part), lease("vm"))
    assert remedy in Guard(hosts[0], "plug", "vm", xml=whole).refusal
    assert IN_USE in libvirtd.launch("whole", whole, lease("whole")).outcome
    qemu.process.kill()
    qemu.process.wait()
    libvirtd.start("neither", whole.replace(SHAREABLE, ""), disk(part), lease("neither"))


def test_a_whole_gets_no_snapshot_while_a_part_of_it_is_written(hosts, libvirtd, part):
    libvirtd.define("vm", WHOLE.replace(SHAREABLE, ""), lease("vm"))
    libvirtd.start("part", disk(part), lease("part"))
    assert IN_USE in Guard(hosts[0], "overlay", "vm", xml="<domainsnapshot/>").refusal


def test_a_guest_resumes_after_its_disk_became_shareable_in_a_pause(filer, driver, path):
    filer.configure(driver=AUTOMATIC)
    qemu = filer.start("vm", key("vm"), disk(path))
    guest = driver(qemu, resource("vm"), automatic(path))
    guest.pause()
    qemu.save("paused", lock_state=guest.state)
    guest.detach(guest.resources[1])
    qemu.devices.pop()
    qemu.save("paused", lock_state=guest.state)
    shared = automatic(path)
    shared.flags = SHARED
    guest.attach(shared, named(path, SHARED))
    qemu.devices.append(disk(path, SHAREABLE + DIRECT))
    qemu.save("paused", lock_state=guest.state)
    guest.resume()


def with_mirror(old, new, job="copy"):
    mirror = new.replace("<disk", f"<mirror job='{job}'").replace("</disk", "</mirror")
    return old.replace("</disk>", mirror + "</disk>")


def test_a_save_just_after_a_shareable_disks_pivot_lacks_no_lease(hosts, filer, driver, path):
    old, own = disk(path, SHAREABLE + DIRECT), path.with_name("own")
    own.touch()
    qemu = filer.start("vm", key("vm"), old, disk(own))
    qemu.toggle(own)
    copy = Guard(hosts[0], "copy", "vm", xml=REMOTE)
    qemu.devices[1] = with_mirror(old, REMOTE, job="")
    qemu.save()
    copy.end()
    driver(qemu, resource("vm")).detach()
    qemu.devices[1] = network_disk("rbd", "pool/data", extra=SHAREABLE)
    qemu.save()
    save = Guard(hosts[0], "save", "vm", xml=str(filer.root / "vm.save"))
    assert save.refusal is None
    assert findings(hosts[0]) == []
    save.end()


@pytest.fixture
def pivoted(filer, driver, path):
    """A guest, whose hook has just begun to share the new image of its read-only disk."""
    filer.install_hook()
    filer.configure(driver=AUTOMATIC)
    old, own = disk("/old", READ_ONLY), path.with_name("own")
    own.touch()
    qemu = filer.start("vm", key("vm"), old, disk(own))
    qemu.toggle(own)
    guest = driver(qemu, resource("vm"), automatic(own))
    guest.attach(automatic(path), named(path))
    guest.resources.pop()
    qemu.devices[1] = with_mirror(old, disk(path), job="")
    qemu.save()
    qemu.toggle(path)
    guest.detach()
    qemu.devices[1] = disk(path, READ_ONLY)
    qemu.save()
    gate = eventually(lambda: re.search(rb"__LIBVIRT__IMAGES__/\w+-gate", guest.list()[1]))[0]
    eventually(lambda: guest.list()[1].count(gate.removesuffix(b"-gate")) == 1)
    return qemu, guest


def has_a_gate(guest):
    return b"-gate" in guest.list()[1]


def test_a_pause_just_after_a_read_only_disks_pivot_keeps_its_offers(hosts, pivoted, path):
    """A destination, or the guest's own resume, is going to present them."""
    qemu, guest = pivoted
    guest.pause()
    qemu.save("paused", lock_state=guest.state)
    eventually(lambda: not has_a_gate(guest))
    assert hosts[0].status(automatic_name(path))["leases"][0]["holder"] is not None
    guest.resume()


def test_a_save_just_after_it_waits_until_the_disk_is_shared(hosts, filer, pivoted):
    """It notes the generations that it is going to take over."""
    _, guest = pivoted
    save = Guard(hosts[0], "save", "vm", xml=str(filer.root / "vm.save"))
    assert save.refusal is None and not has_a_gate(guest)
    save.end()


def test_an_unplug_just_after_it_leaves_no_share(filer, pivoted, path):
    qemu, guest = pivoted
    qemu.toggle(path)
    guest.detach()
    del qemu.devices[1]
    qemu.save()
    eventually(lambda: not has_a_gate(guest))
    filer.start("writer", disk(path), key("writer"))
