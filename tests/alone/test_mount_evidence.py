"""What shows that a file system is not a lease's, and what it costs to find out."""

import ctypes
import os
import shutil
import stat
import subprocess

import pytest
from conftest import ROOT
from small_cluster import PATIENCE, eventually
from test_escapes import needs_cgroups
from test_late_writes import turn  # noqa: F401
from test_lease_states import arrays  # noqa: F401
from test_left_mounts import Volume, says_it_waits, second_volume, volume  # noqa: F401
from test_others_mounts import (assert_kept_until, finish, hold, in_a_namespace, mount,
                                mounting_unlisted, moves_at_once, step, twin_of)
from test_page_cache import lun  # noqa: F401
from test_restart import crash_and_resume
from test_users import needs_root

pytestmark = [needs_root, needs_cgroups]

ENTER_A_CONTAINER = ("import ctypes; assert ctypes.CDLL(None).unshare(0x20000) == 0; "
                     "assert os.system('mount --make-rprivate /') == 0")


def test_a_local_device_keeps_no_lease(cluster, arrays, volume, python):  # noqa: F811
    """Elsewhere the lock disks are on this machine, and so its files count as shared."""
    kind = subprocess.check_output(["findmnt", "-no", "FSTYPE", "-T", cluster.folder], text=True)
    if kind.strip() not in ("ext4", "xfs", "tmpfs"):
        pytest.skip("the loop device's file is not known to be local")
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    program = hold(alpha, python)
    mount(volume)
    program.kill()
    assert beta.gets("vm", wait=PATIENCE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T103: it may be shared")
def test_nor_does_one_that_is_not_known_to_be_local(hosts, volume, python):  # noqa: F811
    """With lock disks on this machine, it is judged as a SAS, RAID or virtual disk is."""
    program = hold(hosts[0], python)
    mount(volume)
    program.kill()
    assert moves_at_once(hosts)


@pytest.mark.parametrize("state", ["stopping", "running"])
def test_only_a_shutdown_unmounts_what_keeps_the_daemon_from_stopping(
        cluster, hosts, volume, python, state):  # noqa: F811
    alpha = hosts[0]
    asked, systemctl = cluster.folder / "asked", cluster.folder / "systemctl"
    systemctl.write_text(f"#!/bin/sh\necho >>{asked}; echo {state}\n")
    systemctl.chmod(0o755)
    program = hold(alpha, python)
    mount(volume)
    program.kill()
    says_it_waits(alpha)
    stop = cluster.start(ROOT / "packaging/systemd/stop-daemon", cluster.bin_dir / "tenure", "0",
                         env={**alpha.environment, "MAINPID": str(alpha.daemon.pid),
                              "PATH": f"{cluster.folder}:{os.environ['PATH']}"})
    if state == "stopping":
        eventually(lambda: not volume.folder.is_mount())
    else:
        eventually(lambda: asked.exists() and len(asked.read_text()) > 1)
        assert volume.folder.is_mount() and alpha.daemon.poll() is None
    volume.unmount()
    assert alpha.daemon.wait(PATIENCE) == 0 and stop.wait(PATIENCE) == 0


def test_a_mount_keeps_no_ledger_that_no_lease_needs(hosts, volume):  # noqa: F811
    run = hosts[0].hold("job", "--image-disk", "none")
    twin = twin_of(run)
    assert twin.exists()
    mount(volume)
    run.stdin.close()
    eventually(lambda: not twin.exists())


def test_a_past_mounts_device_is_not_opened_for_each_lease(
        cluster, hosts, volume, python):  # noqa: F811
    """Every daemon's grants open it, so the first host has a node of its own for it."""
    count, opens_and_closes, event_size = 300, 0x30, 16
    libc, node = ctypes.CDLL(None), cluster.folder / "node"
    os.mknod(node, stat.S_IFBLK | 0o600, os.stat(volume.device).st_rdev)

    def restart_with_that_node():
        subprocess.run(["mount", "--bind", node, volume.device], check=True)
        crash_and_resume(hosts[0])

    in_a_namespace(restart_with_that_node)
    program = python(hosts[0], f"""
        leases = [client.acquire(f"vm{{number}}") for number in range({count})]
        print("held")
        input()
        """)
    assert program.stdout.readline() == "held\n"
    mount(volume)
    assert hosts[0].gets("other")  # A release looks at the mounts.
    with open(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), "rb", buffering=0) as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(node), opens_and_closes) > 0
        volume.unmount()
        program.kill()
        assert all(hosts[1].gets(f"vm{number}", wait=PATIENCE) for number in (0, 99, count - 1))
        assert 0 < len(events.read(1 << 20)) // (2 * event_size) < count


@pytest.mark.parametrize("image_disks, when", [(None, "after"), ([], "before"), (None, "before")],
                         ids=["after", "before, with no image", "before"])
def test_a_bystanders_open_takes_over_no_services_mount(
        hosts, volume, python, image_disks, when):  # noqa: F811
    agent = hold(hosts[0], python, f'"inventory", image_disks={image_disks}',
                 f"open({volume.device!r}, 'r+b').close()")
    program = hold(hosts[0], python)
    if when == "before":
        step(agent)
    mount(volume)
    if when == "after":
        assert hosts[0].gets("other")  # A release looks at the mounts.
        step(agent)
    program.kill()
    assert not moves_at_once(hosts)
    assert_kept_until(hosts, volume.unmount)


@pytest.mark.parametrize("access, options, shared", [("r+b", "rw", False), ("rb", "ro", True)],
                         ids=["writer", "reader"])
def test_nor_does_that_of_one_whose_lease_names_the_device(
        hosts, volume, python, access, options, shared):  # noqa: F811
    agent = hold(hosts[0], python, f"{volume.device!r}, shared={shared}",
                 f"open({volume.device!r}, {access!r}).close()")
    program = hold(hosts[0], python)
    step(agent)
    mount(volume, options)
    program.kill()
    assert not moves_at_once(hosts)
    assert_kept_until(hosts, volume.unmount)


@pytest.fixture(params=["ext4", "xfs"])
def either_kind(request, cluster, lun):  # noqa: F811
    """Only ext4 says by itself whether it is writable."""
    if not shutil.which(f"mkfs.{request.param}"):
        pytest.skip(f"needs mkfs.{request.param}")
    made = Volume(cluster.folder, lun.paths[0])
    if request.param == "xfs":
        os.truncate(lun.file, 300 << 20)
        subprocess.run(["losetup", "--set-capacity", made.device], check=True)
        subprocess.run(["mkfs.xfs", "-qf", made.device], check=True)
    yield made
    made.unmount()


def test_a_remount_in_a_container_keeps_the_lease(hosts, either_kind, python):
    program = python(hosts[0], f"""
        {ENTER_A_CONTAINER}
        assert os.system("{either_kind.mount} -o ro") == 0
        lease = client.acquire({either_kind.device!r})
        assert os.system("mount -o remount,rw {either_kind.folder}") == 0
        lease.release()
        input()
        """)
    assert_kept_until(hosts, program.kill, either_kind.device)


@pytest.mark.parametrize("either_kind, place", [
    ("xfs", "jail"), ("xfs", "thread"), ("ext4", "unlisted")], indirect=["either_kind"])
def test_so_does_one_that_no_process_shows(cluster, hosts, either_kind, python, place):
    """A table has nothing from outside its process's root, and a thread can have its own."""
    device, folder = either_kind.device.encode(), bytes(either_kind.folder)
    (cluster.folder / "jail").mkdir()
    container = python(hosts[0], f"""
        import ctypes
        def serve():
            {ENTER_A_CONTAINER}
            {mounting_unlisted(either_kind, 1) if place == "unlisted" else
             f"assert ctypes.CDLL(None).mount({device}, {folder}, b'xfs', 1, None) == 0"}
            os.chdir({folder}) if {place != "unlisted"} else None
            os.chroot(sys.argv[1]) if {place == "jail"} else None
            print("read-only")
            input()
            target = {folder if place == "unlisted" else b"."}
            assert ctypes.CDLL(None).mount(None, target, None, 32, None) == 0
            print("done")
            input()
        threading.Thread(target=serve).start() if {place == "thread"} else serve()
        """, cluster.folder / "jail")
    assert container.stdout.readline() == "read-only\n"
    program = hold(hosts[0], python)
    step(container)
    finish(program)
    assert not moves_at_once(hosts)
    assert_kept_until(hosts, container.kill)


def test_an_older_read_only_one_that_lives_on_in_a_container_keeps_none(
        cluster, hosts, either_kind, python):
    mount(either_kind, "ro")
    container = cluster.start("unshare", "--mount", "sh", "-c", "echo; exec sleep 600",
                              stdout=subprocess.PIPE)
    container.stdout.readline()
    program = hold(hosts[0], python)
    subprocess.run(["umount", either_kind.folder], check=True)
    finish(program)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_nor_does_an_older_pool_of_which_the_table_names_one_device(
        hosts, volume, second_volume, python):  # noqa: F811
    if not shutil.which("mkfs.btrfs"):
        pytest.skip("needs mkfs.btrfs")
    for part, file in [(volume, "lun"), (second_volume, "second")]:
        os.truncate(part.folder.with_name(file), 300 << 20)
        subprocess.run(["losetup", "--set-capacity", part.device], check=True)
    subprocess.run(["mkfs.btrfs", "-qf", volume.device, second_volume.device], check=True)
    mount(volume, f"device={second_volume.device}")
    finish(hold(hosts[0], python))
    assert moves_at_once(hosts)


def test_nor_after_a_lazy_unmount(request, hosts, either_kind, python):
    mount(either_kind, "ro")
    if request.node.callspec.id == "xfs" and not os.path.exists("/proc/fs/xfs/xqm"):
        request.applymarker(pytest.mark.xfail(
            strict=True, raises=AssertionError, reason="T102: this XFS is built without quotas"))
    user = os.open(either_kind.folder, os.O_PATH)
    try:
        program = hold(hosts[0], python)
        either_kind.unmount("--lazy")
        finish(program)
        assert moves_at_once(hosts)
    finally:
        os.close(user)


def make_writable(root):
    """Even one that is mounted nowhere."""
    libc, fspick, fsconfig, empty_path, reconfigure = ctypes.CDLL(None), 433, 431, 8, 7
    with open(libc.syscall(fspick, root, b"", empty_path), "rb") as settings:
        assert libc.syscall(fsconfig, settings.fileno(), 0, b"rw", None, 0) == 0
        assert libc.syscall(fsconfig, settings.fileno(), reconfigure, None, None, 0) == 0


@pytest.mark.parametrize("before, after", [("ro", "ro"), ("rw", "rw"), ("ro", "rw")])
def test_quotactl_shows_the_state_of_one_that_nothing_else_does(
        hosts, volume, python, before, after):  # noqa: F811
    """With its file in /proc covered, ext4 stands for an XFS that is built with quotas."""
    options = f"/proc/fs/ext4/{os.path.basename(volume.device)}/options"
    mount(volume, before)
    user = os.open(volume.folder, os.O_PATH)
    try:
        volume.unmount("--lazy")
        subprocess.run(["mount", "--bind", os.devnull, options], check=True)
        program = hold(hosts[0], python)
        if before != after:
            make_writable(user)
        finish(program)
        assert moves_at_once(hosts) == (before == after)
    finally:
        subprocess.run(["umount", "--lazy", options], check=False)
        os.close(user)
