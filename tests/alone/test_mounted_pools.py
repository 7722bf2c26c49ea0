"""A file system pool keeps guests off its device for as long as that is mounted."""

import os
import subprocess

import pytest
from libvirtd_files import Guard, Libvirtd, disk, lease
from test_escapes import needs_cgroups
from test_late_writes import turn  # noqa: F401
from test_left_mounts import says_it_waits, volume  # noqa: F401
from test_libvirt_library import library_path  # noqa: F401
from test_libvirt_overwrites import pool
from test_page_cache import lun  # noqa: F401
from test_restart import crash_and_resume
from test_users import needs_root

# flake8: noqa: F811

pytestmark = [needs_root, needs_cgroups]


def libvirtd_of(host, library_path, device):
    """Its sysfs shows the device with a WWID."""
    libvirtd = Libvirtd(host, library_path)
    number = os.stat(device).st_rdev
    folder = libvirtd.root / f"sys/dev/block/{os.major(number)}:{os.minor(number)}/device"
    folder.mkdir(parents=True)
    (folder / "wwid").write_text("naa.1\n")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="V72: the mount is the older")
def test_nor_on_one_that_was_mounted_before_the_pool_started(hosts, lun, volume, library_path):
    _, other = (libvirtd_of(host, library_path, path) for host, path in zip(hosts, lun.paths))
    subprocess.run(volume.mount.split(), check=True)
    Guard(hosts[0], "pool", "start", xml=pool("fs", volume.device)).end()
    outcome = other.launch("vm", disk(lun.paths[1]), lease("vm")).outcome
    volume.unmount()
    assert outcome != "started"
