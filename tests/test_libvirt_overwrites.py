"""Commands that could overwrite an image in use. scripts/test-libvirt has the commands."""

import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from libvirtd_files import (Guard, Libvirtd, automatic, automatic_name, disk, disk_leases, lease,
                            named)
from sanlock_driver import Refused, resource
from small_cluster import WRONG_RELEASE_SHOWS, eventually
from test_libvirt_guards import naming, network_disk
from test_libvirt_guests import (AUTOMATIC, UNKNOWN_VOLUME, driver, findings, image,  # noqa: F401
                                 libvirtd)
from test_libvirt_handovers import image_array_stalled
from test_libvirt_images import UNMAPPED, await_free, filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_preload import HELD, overlay_of
from test_restart import kill_daemon, resume

# flake8: noqa: F811

SHARED = 4
QCOW2 = "<driver type='qcow2'/>"
REMOTE = network_disk("rbd", "pool/data")


def mirror_to(target):
    return disk("/local", target.replace("<disk", "<mirror").replace("</disk", "</mirror"))


def lease_count(host):
    return len(disk_leases(host))


def pool(kind, device):
    return f"<pool type='{kind}'><source><device path='{device}'/></source></pool>"


@pytest.mark.parametrize("settings", ["", AUTOMATIC], ids=["explicit", "automatic"])
def test_an_image_that_a_guest_gains_is_known_by_any_path(hosts, filer, driver, path, settings):
    filer.configure(driver=settings)
    owner = filer.start("owner", disk(path.resolve()), key("owner"))
    guest = driver(filer.start("vm", key("vm")))
    asked = [automatic(path)] * bool(settings) + [named(path)]
    with pytest.raises(Refused, match=HELD):
        guest.attach(*asked)
    owner.process.kill()
    owner.process.wait()
    await_free(hosts[0], "owner")
    guest.attach(*asked)
    assert HELD in filer.launch("rival", disk(path.resolve()), key("rival")).outcome


def test_one_that_libvirt_does_not_name_is_refused(filer, driver, path):
    filer.configure(driver=AUTOMATIC)
    with pytest.raises(Refused, match="has not said which image"):
        driver(filer.start("vm")).attach(automatic(path))


@pytest.mark.parametrize("settings", ["", AUTOMATIC], ids=["explicit", "automatic"])
def test_so_is_one_on_an_array_that_nothing_drains(filer, driver, path, settings):
    filer.configure(driver=settings)
    filer.configure_tenure('disks = ["/a", "nbd://10.0.0.2/b", "/c"]')
    with pytest.raises(Refused, match="has none of the disks"):
        driver(filer.start("vm", UNMAPPED)).attach(*[automatic(path)] * bool(settings), named(path))


def test_one_with_no_identity_needs_a_lease_that_names_its_array(libvirtd, driver, path):
    libvirtd.mount(path.parent, "fuse", "no-identity")
    libvirtd.configure_tenure(f'[image_disks]\n"{path}" = [1]')
    with pytest.raises(Refused, match="has no <lease>"):
        driver(libvirtd.start("bare")).attach(named(path))
    with pytest.raises(Refused, match="it has no identity"):
        driver(libvirtd.start("keyed", key("keyed"))).attach(named(path))
    libvirtd.configure(driver="require_lease_for_disks = 0")
    with pytest.raises(Refused, match="do not name its array"):
        driver(libvirtd.start("elsewhere", lease("elsewhere"))).attach(named(path))
    driver(libvirtd.start("vm", key("vm"))).attach(named(path))


def test_and_is_not_overwritten(libvirtd, driver, path):
    libvirtd.mount(path.parent, "fuse", "no-identity")
    path.write_text("data")
    with pytest.raises(Refused, match="it has no identity"):
        driver(libvirtd.start("vm", lease("vm"))).attach(named(path))


@pytest.mark.parametrize("kind, xml", [
    ("snapshot", f"<domainsnapshot><disks>{REMOTE}</disks></domainsnapshot>"),
    ("copy", network_disk("rbd", "pool/data", extra="<readonly/>")),
    ("reuse", network_disk("rbd", "pool/data", extra="<shareable/>"))], ids=lambda text: text[:8])
def test_an_overlay_or_a_copy_is_no_network_disk_that_is_in_use(hosts, libvirtd, kind, xml):
    libvirtd.start("reader", network_disk("rbd", "pool/data", extra="<readonly/>"))
    libvirtd.start("vm", lease("vm"))
    assert 'It guards "rbd://pool/data"' in Guard(hosts[0], kind, "vm", xml=xml).refusal
    assert "the guest is using" in Guard(hosts[0], kind, "reader", xml=xml).refusal


@pytest.mark.parametrize("kind, subject, text", [
    ("open", "{}", ""),
    ("pool", "build", pool("logical", "{}")), ("pool", "format", pool("fs", "{}")),
    ("pool", "delete", pool("disk", "{}")), ("pool", "add", pool("disk", "{}"))],
    ids=["memory", "build", "format", "delete", "add"])
def test_neither_memory_nor_a_pool_goes_over_an_image_in_use(hosts, filer, path, kind, subject,
                                                             text):
    path.write_text("data")
    filer.start("owner", disk(path), key("owner"))
    assert HELD in Guard(hosts[0], kind, subject.format(path), xml=text.format(path)).refusal
    unused = path.with_name("unused")
    unused.write_text("data")
    assert Guard(hosts[0], kind, subject.format(unused), xml=text.format(unused)).refusal is None


def test_a_volume_group_is_not_deleted_whole(hosts, libvirtd):
    assert "vol-delete" in Guard(hosts[0], "pool", "delete", xml=pool("logical", "/a")).refusal


def test_a_volume_that_no_lease_stands_for_is_not_rewritten(hosts, libvirtd, path):
    libvirtd.mount(path.parent, "fuse", "no-identity")
    assert "it has no identity" in Guard(hosts[0], "volume", path).refusal


@pytest.mark.parametrize("make", [Path.touch, os.mkfifo], ids=["file", "node"])
def test_a_transient_guests_lease_guards_its_volume(hosts, libvirtd, path, make):
    path.resolve().unlink()
    make(path.resolve())
    libvirtd.start("vm", disk(path), lease("vm"))
    assert HELD in Guard(hosts[0], "volume", path.resolve()).refusal


def test_so_does_that_of_a_guest_that_has_been_undefined(hosts, libvirtd, path):
    libvirtd.define("vm", disk(path), lease("vm"))
    hosts[1].hold("guests/vm")
    Guard(hosts[0], "undefine", "vm").end()
    (libvirtd.root / "etc/libvirt/qemu/vm.xml").unlink()
    assert "held by host beta" in Guard(hosts[0], "volume", path).refusal


def test_a_disk_whose_base_cannot_be_found_is_refused(hosts, libvirtd, path):
    remote = network_disk("rbd", "pool/data", extra=QCOW2)
    assert "<backingStore>" in libvirtd.launch("new", remote, lease("new")).outcome
    qemu = libvirtd.start("vm", lease("vm"))
    on_network = overlay_of(path.with_name("nbd:server"), "top", "raw")
    for xml in (remote, disk(on_network, QCOW2), disk(path, "<driver type='qed'/>"),
                f"<disk>{QCOW2}<source pool='iscsi' volume='unit:0:0:1'/></disk>"):
        assert "<backingStore>" in Guard(hosts[0], "plug", "vm", xml=xml).refusal
    Guard(hosts[0], "copy", "vm", xml=remote).end()
    libvirtd.install_qemu_img("echo a header with no data file")
    Guard(hosts[0], "plug", "vm", xml=remote.replace(QCOW2, QCOW2 + "<backingStore/>")).end()
    qemu.devices.append(remote)
    qemu.save()
    assert "<backingStore>" in findings(hosts[0], check="guest-images")[0]


def test_a_lun_is_not_passed_through_with_no_lease(hosts, libvirtd):
    def hostdev(unit, extra=""):
        return ("<hostdev mode='subsystem' type='scsi'><source><adapter name='scsi_host3'/>"
                f"<address bus='0' target='0' unit='{unit}'/></source>{extra}</hostdev>")

    for unit, kind in (1, "0"), (2, "1"):
        folder = libvirtd.root / f"sys/bus/scsi/devices/3:0:0:{unit}"
        folder.mkdir(parents=True)
        (folder / "type").write_text(kind + "\n")
    libvirtd.start("vm", lease("vm"), hostdev(1, "<readonly/>"), hostdev(2))
    remote = "<hostdev type='scsi'><source protocol='iscsi' name='iqn.a/1'/></hostdev>"
    for name, lun in ("local", hostdev(1)), ("remote", remote):
        assert "<disk device='lun'>" in libvirtd.launch(name, lun, lease(name)).outcome
        assert "<disk device='lun'>" in Guard(hosts[0], "plug", "vm", xml=lun).refusal


@pytest.mark.parametrize("again", [False, True], ids=["once", "again"])
def test_a_copys_network_disk_is_free_once_no_copy_needs_it(hosts, libvirtd, driver, again):
    libvirtd.install_hook()
    qemu = libvirtd.start("vm", lease("vm"))
    copy = Guard(hosts[0], "copy", "vm", xml=REMOTE)
    qemu.devices.append(mirror_to(REMOTE))
    qemu.save()
    copy.end()
    eventually(lambda: lease_count(hosts[0]) == 2)
    driver(qemu, resource("vm")).detach()
    # The hook must wait for this call, which may be the next copy.
    before = Guard(hosts[0], "plug", "vm", xml="<interface/>")
    mirror = qemu.devices.pop()
    qemu.save()
    if again:
        time.sleep(WRONG_RELEASE_SHOWS)
        qemu.devices.append(mirror)
        qemu.save()
    before.end()
    time.sleep(WRONG_RELEASE_SHOWS)
    eventually(lambda: lease_count(hosts[0]) == 1 + again)


def test_the_hook_takes_no_lease_of_an_image_that_is_on_its_way_out(hosts, libvirtd):
    """After a quick pivot, the status has the old image while its lease is released."""
    libvirtd.install_hook()
    qemu = libvirtd.start("vm", lease("vm"))
    qemu.devices.append(network_disk("rbd", "pool/old"))
    qemu.save()
    assert libvirtd.hook("vm", "plug").returncode == 0
    qemu.devices.append(REMOTE)
    qemu.save()
    eventually(lambda: lease_count(hosts[0]) > 1)
    libvirtd.start("next", network_disk("rbd", "pool/old"), lease("next"))


@pytest.mark.parametrize("removed", [True, False], ids=["removed", "defined"])
def test_an_old_definition_does_not_vouch_for_a_volume_that_is_reused(hosts, libvirtd, path,
                                                                      library_path, removed):
    other = Libvirtd(hosts[1], library_path)
    for host in libvirtd, other:
        host.mount(path.parent, "fuse", "no-identity")
        host.configure_tenure('[image_disks]\n"/*" = [0]')
    libvirtd.define("old", disk(path), lease("old"))
    if removed:
        Guard(hosts[0], "undefine", "old").end()
        (libvirtd.root / "etc/libvirt/qemu/old.xml").unlink()
    other.configure_tenure('[image_disks]\n"/*" = [0]\n' + naming(path.parent))
    other.start("new", disk(path), lease("new"))
    assert Guard(hosts[0], "volume", path).refusal is not None


@pytest.mark.parametrize("own", [False, True], ids=["copy of a shareable disk", "own disk"])
def test_a_shareable_disk_is_not_overwritten(filer, driver, path, own):
    path.write_text("data")
    shareable = disk(path, "<shareable/>")
    filer.start("peer", shareable.replace("vda", "vdb"))
    guest = driver(filer.start("vm", key("vm"), *[shareable] * own))
    with pytest.raises(Refused, match="other guests may share"):
        guest.attach(named(path, 0 if own else SHARED))


def test_a_reused_target_of_no_stated_format_has_its_base_checked(hosts, filer, path):
    filer.start("owner", disk(path), key("owner"))
    filer.start("vm", key("vm"))
    target = disk(overlay_of(path, "top", "raw"))
    assert f'It guards "{path}"' in Guard(hosts[0], "reuse", "vm", xml=target).refusal


def test_a_copys_base_stays_leased_though_qemu_has_yet_to_open_it(hosts, filer, driver, path):
    qemu = filer.start("vm", key("vm"))
    top = overlay_of(path, "top", "raw")
    target = disk(top, f"<backingStore><source file='{path}'/></backingStore>")
    copy = Guard(hosts[0], "reuse", "vm", xml=target)
    qemu.toggle(top)
    qemu.devices.append(mirror_to(target))
    qemu.save()
    copy.end()
    driver(qemu).detach()
    assert "Failed to acquire lock" in filer.launch("rival", disk(path), key("rival")).outcome


@pytest.mark.parametrize("settings", ["", AUTOMATIC], ids=["explicit", "automatic"])
def test_the_end_of_a_block_job_waits_for_no_drain(cluster, libvirtd, driver, path, settings):
    """Until the release returns, libvirt could not read the status that it has saved."""
    libvirtd.configure(driver=settings)
    libvirtd.mount(path.parent)
    libvirtd.configure_tenure('[image_disks]\n"/*" = [0]')
    qemu = libvirtd.start("vm", lease("vm"))
    guest = driver(qemu)
    target = [automatic(path)] * bool(settings) + [named(path)]
    guest.attach(*target)
    qemu.devices.append(mirror_to(disk(path)).replace("<mirror", "<mirror job=''"))
    qemu.save()
    with ThreadPoolExecutor() as threads, image_array_stalled(cluster):
        threads.submit(guest.detach, target[0]).result(timeout=20)  # A release gives up at 30 s.
        again = threads.submit(guest.attach, *target)
        time.sleep(7)  # A plug waits 6 s for a lease that is held.
    again.result()
    time.sleep(WRONG_RELEASE_SHOWS)
    assert HELD in libvirtd.launch("rival", disk(path), lease("rival")).outcome
    guest.detach(target[0])
    guest.attach(*target)
    guest.detach(target[0])
    libvirtd.start("rival", disk(path), lease("rival"))


def test_an_overlay_is_free_once_a_snapshots_job_has_closed_it(filer, driver, path):
    qemu = filer.start("vm", key("vm"))
    qemu.save(job="snapshot")
    guest = driver(qemu)
    guest.attach(named(path))
    guest.detach(*guest.resources)
    filer.start("next", disk(path), key("next"))


def test_a_guest_that_is_shut_off_here_gets_no_snapshot_while_it_runs_elsewhere(hosts, filer, path):
    filer.define("vm", disk(path), key("vm"))
    snapshot = Guard(hosts[0], "overlay", "vm", xml="<domainsnapshot/>")
    assert snapshot.refusal is None
    # An internal snapshot's qemu-img takes the leases while the guard still runs.
    filer.start("elsewhere", disk(path), key("other"))
    snapshot.end()
    assert HELD in Guard(hosts[0], "overlay", "vm", xml="<domainsnapshot/>").refusal


def test_a_volume_that_is_not_active_here_is_not_taken_for_a_local_file(hosts, libvirtd):
    assert "lvchange" in (Guard(hosts[0], "volume", "/dev/no-such-group/vm").refusal or "")


def test_a_pool_does_not_mount_an_image_in_use(hosts, filer, path):
    filer.start("owner", disk(path), key("owner"))
    for change in "start", "start-and-build":
        assert HELD in (Guard(hosts[0], "pool", change, xml=pool("fs", path)).refusal or "")
    Guard(hosts[0], "pool", "start", xml=pool("disk", path)).end()
    assert HELD in Guard(hosts[0], "pool", "start-and-build", xml=pool("disk", path)).refusal


def test_a_snapshot_is_refused_if_nothing_shows_where_its_guest_runs(hosts, libvirtd):
    libvirtd.configure(driver=AUTOMATIC)
    libvirtd.define("vm", UNKNOWN_VOLUME)
    assert "vol-path" in (Guard(hosts[0], "overlay", "vm", xml="<domainsnapshot/>").refusal or "")
    libvirtd.define("vm", UNKNOWN_VOLUME, lease("vm"))
    Guard(hosts[0], "overlay", "vm", xml="<domainsnapshot/>").end()


@pytest.mark.parametrize("settings", ["", AUTOMATIC], ids=["explicit", "automatic"])
def test_a_template_gets_a_snapshot_beside_readers_but_no_writer(hosts, filer, path, settings):
    filer.configure(driver=settings)
    filer.define("template", disk(path), key("template"))
    filer.start("reader", disk(path, "<readonly/>"))
    snapshot = Guard(hosts[0], "overlay", "template", xml="<domainsnapshot/>")
    assert snapshot.refusal is None
    snapshot.end()
    filer.start("writer", disk(path, "<shareable/>"))
    assert "shared by" in Guard(hosts[0], "overlay", "template", xml="<domainsnapshot/>").refusal


def test_a_logical_partition_is_deleted_only_with_its_whole_lun_in_hand(hosts, filer, path):
    filer.start("reader", disk(path, "<readonly/>"))
    dos = pool("disk", path)
    gpt = dos.replace("</source>", "<format type='gpt'/></source>")
    for name, xml, refused in ("p5", dos, 1), ("p11", dos, 1), ("p4", dos, 0), ("p6", gpt, 0):
        path.with_name(name).touch()
        guard = Guard(hosts[0], "delete", path.with_name(name), xml=xml)
        assert "shared by" in guard.refusal if refused else guard.refusal is None


@pytest.mark.parametrize("source", ["LABEL=a", "UUID=1", "PARTUUID=1", "PARTLABEL=a", "sdb"])
def test_a_pool_names_its_devices_by_their_paths(hosts, libvirtd, source):
    for kind, change in ("fs", "start"), ("fs", "format"), ("zfs", "build"), ("disk", "delete"):
        refusal = Guard(hosts[0], "pool", change, xml=pool(kind, source)).refusal
        assert "is no full path" in (refusal or "")
    assert "cannot find" in Guard(hosts[0], "pool", "start", xml=pool("fs", "/" + source)).refusal
    Guard(hosts[0], "pool", "add", xml=pool("iscsi", source)).end()


def test_a_pool_does_not_mount_an_image_that_a_guest_reads(hosts, filer, path):
    filer.start("reader", disk(path, "<readonly/>"))
    assert "shared by" in (Guard(hosts[0], "pool", "start", xml=pool("fs", path)).refusal or "")


def test_nor_a_device_of_this_hosts_own(hosts, libvirtd):
    libvirtd.start("reader", disk("/dev/zero", "<readonly/>"))
    refusal = Guard(hosts[0], "pool", "start", xml=pool("fs", "/dev/zero")).refusal
    assert 'guest "reader" is using' in (refusal or "")


def test_nor_one_whose_writer_has_only_the_lease_of_its_path(hosts, filer, path):
    filer.configure(driver=AUTOMATIC)
    hosts[1].hold(automatic_name(path))
    assert "held by host beta" in Guard(hosts[0], "pool", "start", xml=pool("fs", path)).refusal


@pytest.mark.parametrize("kind, start", [
    ("gfs2", b""), ("auto", bytes(65536) + b"\x01\x16\x19\x70"), ("auto", bytes(8192) + b"OCFSV2"),
    ("ext4", bytes(8192) + b"OCFSV2")], ids=["named", "gfs2", "ocfs2", "ext4"])
def test_only_a_cluster_file_system_is_mounted_twice(hosts, filer, path, kind, start):
    path.write_bytes(start)
    xml = pool("fs", path).replace("</source>", f"<format type='{kind}'/></source>")
    first, second = (Guard(hosts[0], "pool", "start", xml=xml) for _ in range(2))
    assert first.refusal is None
    assert HELD in (second.refusal or "") if kind == "ext4" else second.refusal is None
    writer = filer.launch("vm", disk(path, "<shareable/>"), key("vm"))
    assert "Failed to acquire lock" in writer.outcome


def make_ext4(path, *options):
    os.truncate(path, 16 << 20)
    subprocess.run(["/usr/sbin/mkfs.ext4", "-qF", *options, path], check=True)


def put(path, offset, data):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), data, offset)


@pytest.mark.parametrize("kind", ["btrfs", "ext4", "f2fs", "option"])
def test_no_pool_mounts_a_file_system_that_has_a_second_device(hosts, filer, path, kind):
    xml = pool("fs", path)
    if kind == "btrfs":
        put(path, 0x10040, b"_BHRfS_M" + bytes(64) + (1).to_bytes(8, "little"))
    elif kind == "f2fs":
        put(path, 1024, b"\x10\x20\xf5\xf2" + bytes(3068))
    else:
        make_ext4(path)
    options = "<fs:mount_opts xmlns:fs='x'><fs:option name='{}'/></fs:mount_opts></pool>"
    Guard(hosts[0], "pool", "start", xml=xml.replace("</pool>", options.format("subvol=/a"))).end()
    if kind == "option":
        xml = xml.replace("</pool>", options.format("noatime,logdev=/dev/b"))
    else:
        put(path, *{"btrfs": (0x10088, b"\2"), "ext4": (1024 + 0xd0, b"a journal's UUID"),
                    "f2fs": (1024 + 2201, b"/dev/a")}[kind])
    assert "second device" in (Guard(hosts[0], "pool", "start", xml=xml).refusal or "")


def test_an_unplug_waits_for_a_daemon_that_is_away(hosts, filer, driver, path):
    guest = driver(filer.start("vm", key("vm")))
    guest.attach(named(path))
    kill_daemon(hosts[0])
    restart = threading.Timer(1, resume, [hosts[0]])
    restart.start()
    try:
        guest.detach(*guest.resources)
    finally:
        restart.join()
    filer.start("next", disk(path), key("next"))
