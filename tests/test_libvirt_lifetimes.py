"""An image's lease lasts as long as its use, and no longer."""

import hashlib
import subprocess

import pytest
from libvirtd_files import Guard, disk, lease, named
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_libvirt_guests import driver, image, libvirtd  # noqa: F401
from test_libvirt_images import READ_ONLY, backed_by, filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_overwrites import lease_count, mirror_to
from test_libvirt_preload import HELD

# flake8: noqa: F811


@pytest.mark.parametrize("copies", [True, False], ids=["copy", "no copy"])
def test_an_eject_leaves_the_share_of_a_lun_that_a_copy_needs(hosts, libvirtd, driver, path,
                                                              copies):
    """Both images are files on one LUN, whose device has the number of /dev/null."""
    libvirtd.mount(path.parent, "gfs2", "/dev/null")
    (libvirtd.root / "sys/dev/block/1:3").mkdir(parents=True)
    (libvirtd.root / "sys/dev/block/1:3/wwid").write_text("naa.1\n")
    libvirtd.configure_tenure('[image_disks]\n"/*" = [0]')
    medium = path.with_name("medium")
    medium.touch()
    qemu = libvirtd.start("vm", disk(medium, READ_ONLY), lease("vm"))
    if copies:
        driver(qemu).attach(named(path))
        qemu.devices.append(mirror_to(disk(path)))
        qemu.save()
    eject = Guard(hosts[0], "plug", "vm", xml="<disk device='cdrom'/>")
    del qemu.devices[0]
    qemu.save()
    eject.end()
    whole = "__LIBVIRT__IMAGES__/" + hashlib.md5(b"naa.1").hexdigest()
    assert hosts[1].gets(whole, wait=WRONG_RELEASE_SHOWS if copies else PATIENCE) != copies


def test_an_image_stays_leased_for_a_helper_that_outlives_libvirtd(cluster, hosts, filer, path):
    """As lvremove does in a vol-delete. The guard's process group stands for libvirtd's."""
    path.write_text("data")
    guard = Guard(hosts[0], "volume", path)
    assert guard.refusal is None
    helper = cluster.start("cat", stdin=subprocess.PIPE, process_group=guard.process.pid)
    guard.process.stdin.close()
    assert HELD in filer.launch("vm", disk(path), key("vm")).outcome
    helper.stdin.close()
    assert guard.process.wait(PATIENCE) == 0
    filer.start("vm", disk(path), key("vm"))


@pytest.mark.parametrize("deleted", [False, True], ids=["kept", "deleted"])
def test_a_backups_scratch_file_is_free_once_the_backup_ends(hosts, filer, driver, path, deleted):
    guest = driver(filer.start("vm", key("vm")))
    scratch = path.with_name("scratch")
    scratch.touch()
    guest.attach(named(scratch))
    eventually(lambda: lease_count(hosts[0]) == 3)
    if deleted:
        scratch.unlink()
    guest.detach(*guest.resources)
    eventually(lambda: lease_count(hosts[0]) == 1)


def test_an_image_that_is_open_stays_leased_though_its_link_is_deleted(filer, driver, path):
    qemu = filer.start("vm", key("vm"))
    guest = driver(qemu)
    guest.attach(named(path))
    qemu.toggle(path)
    file = path.resolve()
    path.unlink()
    guest.detach(*guest.resources)
    assert HELD in filer.launch("rival", disk(file), key("rival")).outcome


@pytest.mark.parametrize("plugged", [True, False], ids=["plugged", "failed"])
def test_an_unplug_leaves_the_share_of_a_base_that_a_plug_counts_on(hosts, filer, driver, path,
                                                                    plugged):
    qemu = filer.start("vm", key("vm"), backed_by(path))
    next_disk = backed_by(path).replace("/overlay", "/next")
    plug = Guard(hosts[0], "plug", "vm", xml=next_disk)
    driver(qemu).detach()
    qemu.devices[1:] = [next_disk] * plugged
    qemu.save()
    plug.end()
    rival = filer.launch("rival", disk(path), key("rival")).outcome
    assert "shared by host alpha" in rival if plugged else rival == "started"
