"""Something else on a guest's host has its image open for writing."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from libvirtd_files import Guard, automatic, automatic_name, disk
from loop_devices import loop_device
from small_cluster import PATIENCE, eventually
from test_libvirt_guests import AUTOMATIC, driver, image, libvirtd  # noqa: F401
from test_libvirt_images import filer, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_restart import crash_and_resume
from test_users import needs_root

# flake8: noqa: F811


def start_writer(cluster, image):
    writer = cluster.start(sys.executable, "-c", f"file = open('{image}', 'r+b'); print(); input()",
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    writer.stdout.readline()
    return writer


def expect_to_outlast(writer, hosts, name):
    waits = f"process {writer.pid} to close its image"
    eventually(lambda: waits in hosts[0].tenure("status", name).stdout)
    assert not hosts[1].gets(name, wait=3)
    writer.communicate("\n")
    # The daemon first writes the whole machine's page cache back.
    eventually(lambda: hosts[1].status(name)["leases"][0]["state"] == "free", 4 * PATIENCE)
    assert hosts[1].gets(name, wait=PATIENCE)


@pytest.mark.parametrize("end", ["exit", "exit while paused", "restart", "unplug"])
def test_a_files_lease_outlasts_it(cluster, hosts, filer, driver, path, end):
    filer.configure(driver=AUTOMATIC)
    qemu = filer.start("vm", disk(path))
    guest = driver(qemu, automatic(path))
    writer = start_writer(cluster, path)
    if end == "exit while paused":
        guest.pause()
        qemu.save("paused")
        eventually(lambda: hosts[0].status(automatic_name(path))["leases"][0]["offered"])
    if end == "restart":
        crash_and_resume(hosts[0])
    if end == "unplug":
        qemu.devices.clear()
        qemu.save()
        with ThreadPoolExecutor() as threads:
            threads.submit(guest.detach, automatic(path))
            return expect_to_outlast(writer, hosts, automatic_name(path))
    guest.destroy()
    expect_to_outlast(writer, hosts, automatic_name(path))


@pytest.fixture
def guest(filer, driver, path):
    filer.configure(driver=AUTOMATIC)
    qemu = filer.start("vm", disk(path))
    qemu.toggle(path)
    return qemu, driver(qemu, automatic(path))


@pytest.mark.parametrize("is_paused", [False, True])
def test_the_guest_does_not_migrate_beside_it(cluster, hosts, guest, path, is_paused):
    """A302."""
    qemu, driven = guest
    if is_paused:
        driven.pause()
        qemu.save("paused")
    writer = start_writer(cluster, path)
    refusal = Guard(hosts[0], "leave", "vm").refusal
    assert f"process {writer.pid} has one of its images open" in str(refusal)
    writer.communicate("\n")
    assert Guard(hosts[0], "leave", "vm").refusal is None


@pytest.mark.xfail(strict=True, reason="A306", raises=pytest.fail.Exception)
def test_nor_beside_one_that_comes_during_the_migration(cluster, hosts, guest, path):
    qemu, driven = guest
    assert Guard(hosts[0], "leave", "vm").refusal is None
    start_writer(cluster, path)
    qemu.save("paused", "migration out", reason="migration")
    driven.pause()
    try:
        eventually(lambda: hosts[0].status(automatic_name(path))["leases"][0]["offered"])
    except AssertionError:
        return
    pytest.fail("the image is on offer beside its writer")


@needs_root
def test_so_does_that_of_a_device_with_no_count(cluster, hosts, libvirtd, tmp_path):
    libvirtd.configure(driver=AUTOMATIC + "\nrequire_lease_for_disks = 0\n")  # It has no identity.
    (libvirtd.root / "sys").symlink_to("/sys")
    (tmp_path / "backing").write_bytes(bytes(1 << 20))
    with loop_device(tmp_path / "backing") as device:
        libvirtd.configure_tenure(f'[image_disks]\n"{device}" = [0]\n')
        qemu = libvirtd.start("vm", disk(device, "<driver cache='none'/>"))
        writer = start_writer(cluster, device)
        qemu.process.kill()
        expect_to_outlast(writer, hosts, automatic_name(device))
