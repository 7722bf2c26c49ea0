"""A service can mount a file system for a holder, and Linux lists some kinds nowhere."""

import contextlib
import ctypes
import errno
import os
import re
import shutil
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from small_cluster import PATIENCE, eventually
from test_escapes import HIERARCHY, cgroup_of, move, needs_cgroups, scope  # noqa: F401
from test_late_writes import turn  # noqa: F401
from test_lease_states import join
from test_left_mounts import Volume, proceed, says_it_waits, volume  # noqa: F401
from test_page_cache import lun  # noqa: F401
from test_restart import crash_and_resume, kill_daemon, resume
from test_users import needs_root

pytestmark = [needs_root, needs_cgroups]

KILL = "os.kill(os.getpid(), signal.SIGKILL)"
LISTMOUNT = 458
BOOKMARKS = "/run/tenure-bookmarks"


def mount_unlisted(device, folder, flags=0):
    """FUSE with no server stands for FAT: sysfs lists neither."""
    fuse = os.open("/dev/fuse", os.O_RDWR)
    assert ctypes.CDLL(None).mount(device.encode(), bytes(folder), b"fuseblk", flags,
                                   b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse) == 0
    os.close(fuse)


def mounting_unlisted(volume, flags=0):  # noqa: F811
    """The same, as a line of a program's."""
    return (f"sys.path.append({str(Path(__file__).parent)!r}); import pathlib; "
            f"sys.path.append({str(Path(__file__).parents[1])!r}); import test_others_mounts; "
            f"test_others_mounts.mount_unlisted({volume.device!r}, "
            f"pathlib.Path({str(volume.folder)!r}), {flags})")


def hold(host, python, request='"vm"', then="pass", end="lease.release()"):
    """The program takes each step when it is told to proceed."""
    program = python(host, f"""
        lease = client.acquire({request})
        print("held")
        input()
        {then}
        print("done")
        input()
        {end}
        input()
        """)
    assert program.stdout.readline() == "held\n"
    return program


def step(program):
    proceed(program)
    assert program.stdout.readline() == "done\n"


def finish(program):
    step(program)
    proceed(program)


def mount(volume, options="rw"):  # noqa: F811
    subprocess.run([*volume.mount.split(), "-o", options], check=True)


def moves_at_once(hosts):
    def fate():
        if "which its holder mounted" in hosts[0].tenure("status", "vm").stdout:
            return "kept"
        return hosts[1].gets("vm") and "moved"

    return eventually(fate) == "moved"


def assert_kept_until(hosts, unmount, lease="vm"):
    says_it_waits(hosts[0])
    assert not hosts[1].gets(lease)
    unmount()
    assert hosts[1].gets(lease, wait=PATIENCE)


@contextlib.contextmanager
def unseen_by(hosts):
    """Any daemon on this machine notes an unmount in every ledger."""
    for host in hosts:
        kill_daemon(host)
    yield
    for host in hosts:
        resume(host)


def twin_of(holder):
    return HIERARCHY / "tenure-ledgers" / cgroup_of(holder.pid).name.removeprefix("tenure-")


def await_unclaimed(device):
    def is_unclaimed():
        try:
            return os.close(os.open(device, os.O_RDONLY | os.O_EXCL)) is None
        except OSError:
            return False

    eventually(is_unclaimed)


@pytest.mark.parametrize("request_, options, end", [
    ('"vm"', "rw", "lease.offer(); lease.release()"),
    ('"vm"', "rw", KILL),
    ('"vm", shared=True', "ro", "lease.release()")], ids=["offer", "kill", "share"])
def test_a_services_mount_keeps_the_lease(
        hosts, volume, python, request_, options, end):  # noqa: F811
    program = hold(hosts[0], python, request_, end=end)
    mount(volume, options)
    finish(program)
    assert_kept_until(hosts, volume.unmount)


def test_so_does_a_remount(hosts, volume, python):  # noqa: F811
    mount(volume, "ro")
    program = hold(hosts[0], python)
    mount(volume, "remount,rw")
    finish(program)
    assert_kept_until(hosts, volume.unmount)


def test_it_keeps_that_of_a_command_of_one_program(hosts, volume):  # noqa: F811
    run = hosts[0].hold("vm")
    mount(volume)
    run.stdin.close()
    assert_kept_until(hosts, volume.unmount)


def test_it_keeps_that_of_a_holder_that_died_while_no_daemon_ran(
        hosts, volume, python):  # noqa: F811
    program = hold(hosts[0], python)
    kill_daemon(hosts[0])
    mount(volume)
    program.kill()
    program.wait()
    resume(hosts[0])
    assert_kept_until(hosts, volume.unmount)


@pytest.mark.parametrize("restart", [False, True], ids=["closed connection", "restart"])
def test_it_keeps_that_of_a_holder_that_has_left_its_cgroup(
        hosts, volume, python, scope, restart):  # noqa: F811
    program = hold(hosts[0], python, then="with tenure.Client() as second: "
                                          "second.acquire('other').release()")
    twin = twin_of(program)
    step(program)
    move(program.pid, scope)
    if restart:
        crash_and_resume(hosts[0])
    # Its ledger is discarded later than the program's.
    later = hosts[0].hold("later")
    swept = twin_of(later)
    later.stdin.close()
    eventually(lambda: not swept.exists())
    assert twin.exists()  # Linux frees a ledger some time after its last cgroup.
    mount(volume)
    proceed(program)
    assert_kept_until(hosts, volume.unmount)


def test_it_keeps_none_that_is_for_another_device_or_array(
        cluster, lun, volume, python):  # noqa: F811
    cluster.format()
    hosts = [join(cluster, name, settings=f'[image_disks]\n"{volume.device}" = [1]\n')
             for name in ["alpha", "beta"]]
    spared = {lun.paths[1]: None, "elsewhere": [0], "none": []}
    programs = [hold(hosts[0], python, f"{name!r}, image_disks={disks}")
                for name, disks in {**spared, "vm": [0, 1]}.items()]
    mount(volume)
    for program in programs:
        finish(program)
    assert all(hosts[1].gets(name, wait=PATIENCE) for name in spared)
    assert_kept_until(hosts, volume.unmount)


@pytest.fixture
def partition(cluster, lun):  # noqa: F811
    """A holder opens the device that it names, and not that one's partitions."""
    disk = lun.paths[0]
    subprocess.run(["addpart", disk, "1", "2048", "20480"], check=True)
    part = Volume(cluster.folder, f"{disk}p1")
    yield part
    part.unmount()
    eventually(lambda: subprocess.run(["delpart", disk, "1"], check=False).returncode == 0)


@pytest.mark.parametrize("target, folder", [(0, "/dev"), (1, "/dev"), (0, "/run")],
                         ids=["its own", "another", "by way of another folder"])
def test_a_name_may_be_an_absolute_link(
        hosts, lun, partition, python, target, folder):  # noqa: F811
    link, hop = Path(f"/dev/tenure-test-{os.getpid()}"), Path(folder, f"tenure-hop-{os.getpid()}")
    try:
        hop.symlink_to(lun.paths[target])
        link.symlink_to(hop)
        program = hold(hosts[0], python, repr(str(link)))
        mount(partition)
        finish(program)
        if target == 0:
            assert_kept_until(hosts, partition.unmount, str(link))
        assert hosts[1].gets(str(link), wait=PATIENCE)
    finally:
        hop.unlink(missing_ok=True)
        link.unlink(missing_ok=True)


def test_a_package_keeps_no_lease(hosts, lun, volume, python):  # noqa: F811
    program = hold(hosts[0], python)
    package = shutil.copy(lun.file, lun.file.with_name("package"))
    subprocess.run(["mount", "-o", "ro,loop", package, volume.folder], check=True)
    finish(program)
    assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T37: it may be for the first holder")
def test_a_later_readers_mount_keeps_no_lease_of_one_that_never_opened_it(
        hosts, volume, python):  # noqa: F811
    program = hold(hosts[0], python)
    step(hold(hosts[0], python, '"base", shared=True',
              f"assert os.system('{volume.mount} -o ro') == 0"))
    finish(program)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_kind_that_nothing_lists_keeps_the_lease_from_a_container(
        hosts, volume, python):  # noqa: F811
    enter = ("import ctypes; libc = ctypes.CDLL(None); assert libc.unshare(0x20000) == 0; "
             "assert os.system('mount --make-rprivate /') == 0; ")
    program = hold(hosts[0], python, then=enter + mounting_unlisted(volume))
    finish(program)
    assert_kept_until(hosts, program.kill)


def test_it_keeps_the_lease_after_a_lazy_unmount_and_a_restart(hosts, volume, python):  # noqa: F811
    program = hold(hosts[0], python, then=mounting_unlisted(volume))
    step(program)
    user = os.open(volume.folder, os.O_PATH)
    try:
        volume.unmount("--lazy")
        crash_and_resume(hosts[0])
        program.kill()
        says_it_waits(hosts[0])
        assert not hosts[1].gets("vm")
    finally:
        os.close(user)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_it_keeps_no_lease_that_is_newer(hosts, volume, python):  # noqa: F811
    """Though its holder reads every device, as blkid does."""
    mount_unlisted(volume.device, volume.folder)
    finish(hold(hosts[0], python, then=f"open({volume.device!r}, 'rb').close()"))
    assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.parametrize("flags", [0, 1], ids=["writable", "read-only"])
def test_it_keeps_the_lease_once_its_holder_has_mounted_it_afresh(
        hosts, volume, python, flags):  # noqa: F811
    mount_unlisted(volume.device, volume.folder, flags)
    program = hold(hosts[0], python, then=mounting_unlisted(volume, flags))
    with unseen_by(hosts):
        volume.unmount()
        await_unclaimed(volume.device)
        step(program)
        program.kill()
    assert_kept_until(hosts, volume.unmount)


def test_it_keeps_the_lease_once_a_service_has_mounted_it_afresh(
        hosts, volume, python):  # noqa: F811
    mount_unlisted(volume.device, volume.folder)
    assert hosts[0].gets("other")  # A release looks at the mounts.
    program = hold(hosts[0], python)
    volume.unmount()
    await_unclaimed(volume.device)
    assert hosts[0].gets("other")
    mount_unlisted(volume.device, volume.folder)
    finish(program)
    assert_kept_until(hosts, volume.unmount)


def in_a_namespace(steps):
    """Runs them in a thread. Only the daemons that it starts see its mounts in their tables."""
    def enter():
        assert ctypes.CDLL(None).unshare(0x20000) == 0
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "none", BOOKMARKS], check=True)
        steps()

    with ThreadPoolExecutor(1) as thread:
        thread.submit(enter).result()


def hide_listmount():
    """From this thread and what it starts, as before Linux 6.8."""
    load_number, if_equal, answer, fail, allow = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000
    steps = [(load_number, 0, 0, 0), (if_equal, 0, 1, LISTMOUNT),
             (answer, 0, 0, fail | errno.ENOSYS), (answer, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    set_seccomp, to_filter = 22, 2
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    if ctypes.CDLL(None).prctl(set_seccomp, to_filter, program, 0, 0) != 0:
        raise OSError("cannot filter system calls")


@pytest.mark.parametrize("old_kernel", [False, True], ids=["unique IDs", "old kernel"])
def test_even_while_no_daemon_runs(hosts, volume, python, old_kernel):  # noqa: F811
    libc = ctypes.CDLL(None, use_errno=True)
    libc.syscall(LISTMOUNT, None, None, 0, 0)
    if not old_kernel and ctypes.get_errno() == errno.ENOSYS:
        pytest.skip("needs Linux 6.8")

    def steps():
        if old_kernel:
            hide_listmount()
        for host in hosts:
            crash_and_resume(host)
        mount_unlisted(volume.device, volume.folder)
        stayed, program = hold(hosts[0], python, '"other"'), hold(hosts[0], python)
        crash_and_resume(hosts[0])
        finish(stayed)
        if not hosts[1].gets("other", wait=PATIENCE):
            pytest.fail("one that stayed mounted passes for new")
        with unseen_by(hosts):
            volume.unmount()
            await_unclaimed(volume.device)
            mount_unlisted(volume.device, volume.folder)
        finish(program)
        assert not moves_at_once(hosts)
        assert_kept_until(hosts, volume.unmount)

    in_a_namespace(steps)


def bookmarks():
    space = os.stat("/proc/thread-self/ns/mnt").st_ino
    table = Path("/proc/thread-self/mountinfo").read_text()
    return re.findall(rf" ({BOOKMARKS}/{space}-\d+) ", table)


def test_bookmarks_do_not_pile_up(hosts, volume):  # noqa: F811
    def steps():
        hide_listmount()
        crash_and_resume(hosts[0])
        counts = []
        for _ in range(6):
            mount_unlisted(volume.device, volume.folder)
            assert hosts[0].gets("vm", wait=PATIENCE)
            counts.append(len(bookmarks()))
            volume.unmount()
            await_unclaimed(volume.device)
        assert 0 < counts[-1] <= counts[0] + 1

    in_a_namespace(steps)


@pytest.mark.parametrize("trouble", ["copied", "impossible"])
def test_a_second_mount_shows_whatever_becomes_of_bookmarks(
        hosts, volume, python, trouble):  # noqa: F811
    def steps():
        hide_listmount()
        if trouble == "impossible":
            subprocess.run(["mount", "-o", "remount,ro", BOOKMARKS], check=True)
        crash_and_resume(hosts[0])
        mount_unlisted(volume.device, volume.folder)
        program = hold(hosts[0], python)
        with unseen_by(hosts):
            volume.unmount()
            await_unclaimed(volume.device)
            mount_unlisted(volume.device, volume.folder)
            subprocess.run(["mount", "--rbind", BOOKMARKS, BOOKMARKS], check=True)
        finish(program)
        assert not moves_at_once(hosts)
        assert_kept_until(hosts, volume.unmount)

    in_a_namespace(steps)


@pytest.mark.parametrize("replaced", [True, False])
def test_even_in_a_container(cluster, hosts, volume, python, replaced):  # noqa: F811
    def start_container():
        container = cluster.start(
            "unshare", "--mount", sys.executable, "-uc",
            f"import sys; {mounting_unlisted(volume)}; print(); input()",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert container.stdout.readline() == "\n"
        return container

    first = start_container()
    program = hold(hosts[0], python)
    if not replaced:
        if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 12):
            pytest.skip("needs Linux 6.12")
        finish(program)
        assert moves_at_once(hosts)
        return
    first.kill()
    await_unclaimed(volume.device)
    second = start_container()
    finish(program)
    assert not moves_at_once(hosts)
    assert_kept_until(hosts, second.kill)
