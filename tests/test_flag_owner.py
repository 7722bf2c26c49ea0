"""A protected device's flags follow its host's leases, for its whole family, and nothing else."""

import os
import stat
import subprocess
import sys

import pytest
from small_cluster import PATIENCE, eventually
from test_lvm_labels import PLAIN, write_label
from test_protected_devices import (WAIT, add_host, alpha, backing, can_write, is_flagged,
                                    join_protected)
from test_users import needs_root, paused

# flake8: noqa: F401, F811

pytestmark = needs_root


def insist(*words):
    """Any daemon's grant can have the device open for a moment."""
    eventually(lambda: subprocess.run(map(str, words), capture_output=True).returncode == 0)


def add_part(host, number):
    insist("addpart", host.lun, number, 2048 * number, 2048)
    return f"{host.lun}p{number}"


def who(host, image):
    return host.tenure("who", "--image", image).stdout


@pytest.mark.parametrize("case", ["lun", "listed part", "sibling"])
def test_a_lease_ends_with_the_whole_family_read_only(alpha, cluster, case):
    """K722. A reload makes the offer drain, and a stalled disk keeps it there."""
    first, second = add_part(alpha, 1), add_part(alpha, 2)
    alpha.configure(first if case == "listed part" else alpha.lun)
    alpha.join()
    eventually(lambda: is_flagged(first))
    image = alpha.lun if case == "listed part" else first
    giver = alpha.hold("--image", image, "--image-disk", "0", "--offer", "forever", *WAIT)
    alpha.reload()
    with paused(cluster.servers[cluster.disks[0]]):
        giver.stdin.close()
        eventually(lambda: "to drain" in who(alpha, image))
        if case == "sibling":
            alpha.hold("--image", second, "--image-disk", "1", *WAIT)
            assert can_write(second)
        assert not can_write(alpha.lun if case == "lun" else first)


def test_but_a_siblings_writer_keeps_the_lun_writable(alpha):
    first, second = add_part(alpha, 1), add_part(alpha, 2)
    with open(second, "wb", 0) as writer:
        alpha.join()
        assert alpha.writes(first) and not can_write(first)
        writer.write(bytes(512))


def test_a_device_that_was_exempt_at_its_grant_keeps_the_flag_of_its_end(alpha, cluster):
    """K725. It was a lock disk, and its holder wipes it and fails."""
    part = add_part(alpha, 1)
    with open(part, "wb") as device:
        device.write(cluster.start_of("disk0")[:1 << 20])
    alpha.configure(part)
    alpha.join()
    done = alpha.tenure("run", "--image", part, *WAIT, "--", "sh", "-c",
                        "dd if=/dev/zero of=$0 bs=1M count=1 oflag=direct; exit 7", part)
    assert done.returncode == 7
    eventually(lambda: "free" in who(alpha, part))
    assert not can_write(part)


def test_a_partition_has_a_flag_of_its_own_under_its_disks(alpha):
    """K725. sysfs shows only the two together."""
    alpha.configure(part := add_part(alpha, 1))
    subprocess.run(["blockdev", "--setro", alpha.lun], check=True)
    assert alpha.protect(part) == 0
    subprocess.run(["blockdev", "--setrw", alpha.lun], check=True)
    assert not can_write(part)


@pytest.mark.parametrize("meanwhile", ["nothing", "udev", "reload"])
def test_a_partition_that_is_added_again_is_still_its_holders(alpha, meanwhile):
    """K726 and A103."""
    part = add_part(alpha, 1)
    join_protected(alpha)
    holder = alpha.hold("--image", part, *WAIT)
    insist("delpart", alpha.lun, 1)
    if meanwhile == "udev":
        assert alpha.protect("--udev", alpha.lun) == 0
    if meanwhile == "reload":
        alpha.reload()
    add_part(alpha, 1)
    assert alpha.protect("--udev", part) == 0 and can_write(part)
    with open(part, "wb", 0) as stray:
        holder.stdin.close()
        expect_kept_until_closed(alpha, part, stray)


def expect_kept_until_closed(host, image, stray):
    eventually(lambda: f"process {os.getpid()} to close" in who(host, image), 3 * PATIENCE)
    stray.write(bytes(512))
    stray.close()
    eventually(lambda: "free" in who(host, image), 3 * PATIENCE)
    assert not can_write(image)


def test_the_last_share_of_a_protected_device_waits_for_its_writers(alpha):
    """A104."""
    join_protected(alpha)
    holder = alpha.hold("--shared-image", alpha.lun, *WAIT)
    with open(alpha.lun, "wb", 0) as stray:
        holder.stdin.close()
        expect_kept_until_closed(alpha, alpha.lun, stray)


WRITER = """
import ctypes, mmap, os, sys, threading
device = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[2] == "mapping":
    mapped = mmap.mmap(device, 4096)
    os.closerange(3, 100)
threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start()
print(flush=True)
if sys.argv[2] == "thread":
    ctypes.CDLL(None).pthread_exit(None)
"""


@pytest.mark.parametrize("way", ["own node", "thread", "mapping"])
def test_no_writer_is_overlooked(alpha, cluster, way):
    """K727."""
    node = alpha.lun
    if way == "own node":
        os.mknod(node := alpha.folder / "disk", stat.S_IFBLK | 0o600, os.stat(alpha.lun).st_rdev)
    writer = cluster.start(sys.executable, "-c", WRITER, node, way, stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE)
    assert writer.stdout.readline()
    eventually(lambda: way != "thread" or not os.listdir(f"/proc/{writer.pid}/fd"))
    assert alpha.protect() == 0 and not is_flagged(alpha.lun)
    writer.communicate(timeout=PATIENCE)
    assert alpha.protect() == 0 and is_flagged(alpha.lun)


def test_udevs_event_for_an_earlier_device_of_that_number_flags_nothing(alpha, monkeypatch):
    """K761."""
    with open(f"/sys/class/block/{os.path.basename(alpha.lun)}/diskseq") as file:
        own = int(file.read())
    monkeypatch.setenv("DISKSEQ", str(own - 1))
    assert alpha.protect("--udev", alpha.lun) == 1 and not is_flagged(alpha.lun)
    monkeypatch.setenv("DISKSEQ", str(own))
    assert alpha.protect("--udev", alpha.lun) == 0 and is_flagged(alpha.lun)


@pytest.mark.parametrize("before, after", [("", '"/mnt/pool" = pool-1\n'), ("name = hv 1\n", ""),
                                           ("", 'peers = [\n"a",\n\n')])
def test_a_typo_in_the_settings_does_not_stop_udev(alpha, before, after):
    """K762."""
    alpha.settings.write_text(before + alpha.settings.read_text() + after)
    assert alpha.protect("--udev", alpha.lun) == 0 and is_flagged(alpha.lun)


def test_a_luns_flag_goes_on_every_host_once_it_is_a_lock_disk(add_host, backing, cluster):
    """K764."""
    os.truncate(backing, 256 << 20)
    alpha, beta = hosts = add_host("alpha"), add_host("beta")
    for host in hosts:
        (cluster.folder / f"new-{host.name}").symlink_to(host.lun)
    join_protected(*hosts)
    subprocess.run(["blockdev", "--setrw", alpha.lun], check=True)
    command = alpha.start_tenure("disk", "replace", "2", f"{cluster.folder}/new-{{name}}")
    eventually(lambda: not is_flagged(beta.lun), 3 * PATIENCE)
    assert command.wait(4 * PATIENCE) == 0, command.stderr.read()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A102: nothing reads the label again")
def test_and_once_it_is_a_physical_volume(alpha, backing):
    join_protected(alpha)
    write_label(backing, PLAIN)
    eventually(lambda: not is_flagged(alpha.lun), 7)
