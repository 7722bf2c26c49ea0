"""A shared device gets its lease whoever mounts it, from `tenure adopt --follow`."""

import hashlib
import subprocess
import time

import pytest
from libvirtd_files import disk, lease
from small_cluster import PATIENCE, eventually
from test_escapes import needs_cgroups
from test_late_writes import turn  # noqa: F401
from test_left_mounts import second_volume, volume  # noqa: F401
from test_libvirt_guests import findings
from test_libvirt_library import library_path  # noqa: F401
from test_mounted_pools import IDENTITY, identify, libvirtd_of
from test_page_cache import lun  # noqa: F401
from test_users import needs_root

# flake8: noqa: F811

pytestmark = [needs_root, needs_cgroups]

SECOND = "__LIBVIRT__IMAGES__/" + hashlib.md5(b"naa.2").hexdigest()


@pytest.fixture
def sides(hosts, lun, library_path):
    """Each host has the LUN on a device of its own, which the map puts on an array."""
    both = [libvirtd_of(host, library_path, path) for host, path in zip(hosts, lun.paths)]
    for side in both:
        side.configure_tenure('[image_disks]\n"/dev/*" = [0]')
    return both


def run(*words):
    subprocess.run(words, check=True, capture_output=True)


def follow(host):
    return host.start_tenure("adopt", "--follow")


def await_kept(host, name=IDENTITY):
    eventually(lambda: "which its holder mounted" in host.tenure("status", name).stdout)


def problems(host):
    return findings(host, check="mounts")


@pytest.mark.parametrize("order", [1, -1], ids=["mounted first", "mounted later"])
def test_a_mount_keeps_guests_out_until_it_ends(hosts, lun, sides, volume, order):
    for step in [lambda: run(*volume.mount.split()), lambda: follow(hosts[0])][::order]:
        step()
    await_kept(hosts[0])
    assert problems(hosts[0]) == []
    guest = disk(lun.paths[1]), lease("vm")
    assert not hosts[1].gets(IDENTITY)
    volume.unmount()
    sides[1].start("vm", *guest)


def test_a_quick_remount_does_not_wait_for_the_next_round(hosts, sides, volume):
    """The follower may see the old mount's lease, which is about to end. A round takes 5 s."""
    def generation():
        held = hosts[0].status(IDENTITY)["leases"][0]["holder"]
        return held and held["generation"]

    def is_prompt():
        await_kept(hosts[0])
        old = generation()
        volume.unmount()
        run(*volume.mount.split())
        for _ in range(30):
            time.sleep(0.1)
            if generation() not in (old, None):
                return True
        return False

    run(*volume.mount.split())
    follow(hosts[0])
    eventually(is_prompt)


def test_one_whose_lease_is_held_elsewhere_is_reported_and_gets_it_later(hosts, lun, sides, volume):
    guest = sides[1].start("vm", disk(lun.paths[1]), lease("vm"))
    neighbour = sides[0].start("neighbour", lease("neighbour"))
    run(*volume.mount.split())
    said = follow(hosts[0]).stderr.readline()
    assert "is mounted without its lease" in said and "held by host beta" in said
    assert "is mounted without its lease" in problems(hosts[0])[0]
    assert guest.process.poll() is None and neighbour.process.poll() is None
    guest.process.kill()
    await_kept(hosts[0])


def test_a_cordon_does_not_keep_a_mount_from_its_lease(hosts, sides, volume):
    assert hosts[1].tenure("cordon", "alpha").returncode == 0
    run(*volume.mount.split())
    follow(hosts[0])
    await_kept(hosts[0])
    assert not hosts[1].gets(IDENTITY)


def test_a_read_only_mount_only_shares_it(hosts, lun, sides, volume):
    run(*volume.mount.split(), "-o", "ro")
    follow(hosts[0])
    await_kept(hosts[0])
    assert problems(hosts[0]) == [] and not hosts[1].gets(IDENTITY)
    sides[1].start("reader", disk(lun.paths[1], "<readonly/>"))
    run("mount", "-o", "remount,rw", volume.folder)
    assert "only a reader's share" in problems(hosts[0])[0]


@pytest.mark.parametrize("kind", ["ext4 journal", "xfs log", "btrfs device add"])
def test_a_file_systems_second_device_gets_its_lease_too(hosts, sides, second_volume, volume, kind):
    first, second = volume.device, second_volume.device
    identify(sides[0], second, "naa.2")
    follow(hosts[0])
    if kind == "ext4 journal":
        run("mkfs.ext4", "-qF", "-b", "4096", "-O", "journal_dev", second)
        run("mkfs.ext4", "-qF", "-b", "4096", "-J", f"device={second}", first)
        run(*volume.mount.split(), "-o", f"journal_path={second}")
    elif kind == "xfs log":
        # Without those, it wants at least 300 MB.
        run("env", "TEST_DIR=1", "TEST_DEV=1", "QA_CHECK_FS=1",
            "mkfs.xfs", "-qf", "-l", f"logdev={second}", first)
        run(*volume.mount.split(), "-o", f"logdev={second}")
    else:
        run("mkfs.btrfs", "-qf", "--mixed", first)
        run(*volume.mount.split())
        await_kept(hosts[0])
        run("btrfs", "device", "add", "-f", second, volume.folder)
    await_kept(hosts[0], SECOND)
    assert not hosts[1].gets(SECOND)
    volume.unmount()
    assert hosts[1].gets(SECOND, wait=PATIENCE)


def test_the_hosts_own_system_keeps_no_lease(hosts, sides, volume):
    """It could never leave."""
    run(*volume.mount.split())
    assert len(problems(hosts[0])) == 1
    sides[0].mount("/", "ext4", volume.device)
    assert problems(hosts[0]) == [] and hosts[0].tenure("adopt").stdout == ""


def test_the_doctor_objects_to_a_shared_device_in_fstab(hosts, sides, volume):
    fstab = sides[0].root / "etc/fstab"
    others = "proc /proc proc defaults\nfiler:/a /a nfs defaults\nUUID=none /b ext4 defaults\n"
    fstab.write_text(f"{others}{volume.device} /data ext4 ro,noauto 0 0\n")
    assert problems(hosts[0]) == []
    fstab.write_text(f"{others}{volume.device} /data ext4 _netdev 0 0\n")
    [problem] = problems(hosts[0])
    assert "/etc/fstab mounts the shared device" in problem


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="V86: such a mount asks nobody")
def test_a_mount_is_guarded_before_its_host_has_joined(hosts, lun, sides, volume):
    if hosts[0].tenure("leave").returncode != 0:
        pytest.fail("the host did not leave")
    run(*volume.mount.split())
    follow(hosts[0])
    assert sides[1].launch("vm", disk(lun.paths[1]), lease("vm")).outcome != "started"
