"""A file system that a holder leaves mounted goes on writing and caching, so it keeps its lease."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_escapes import HIERARCHY, cgroup_of, move, needs_cgroups, remove, scope  # noqa: F401
from test_late_writes import turn  # noqa: F401
from test_page_cache import Lun, lun  # noqa: F401
from test_restart import crash_and_resume, kill_daemon, resume
from test_users import needs_root

pytestmark = [needs_root, needs_cgroups]


class Volume:
    def __init__(self, folder, device):
        self.folder = folder / Path(device).name
        self.device = device
        self.folder.mkdir()
        subprocess.run(["mkfs.ext4", "-qF", device], check=True)
        self.mount = f"mount {device} {self.folder}"
        self.mounts = f"assert os.system({self.mount!r}) == 0"
        self.umount = f"umount {self.folder} && {self.detach}"

    @property
    def detach(self):
        """Any mount namespace that was made meanwhile has a copy, until the folder is removed."""
        return f"rmdir {self.folder} && mkdir {self.folder}"

    def unmount(self, *options):
        subprocess.run(["umount", "--quiet", *options, self.folder], check=False)
        subprocess.run(["sh", "-c", self.detach], check=True)

    def assert_keeps(self, other, lease="vm"):
        """Even while it is busy after a lazy unmount."""
        with open(self.folder / "file", "w"):
            assert not other.gets(lease, wait=WRONG_RELEASE_SHOWS)
            self.unmount("--lazy")
            assert not other.gets(lease, wait=WRONG_RELEASE_SHOWS)
        assert other.gets(lease, wait=PATIENCE)


@pytest.fixture
def volume(cluster, lun):  # noqa: F811
    volume = Volume(cluster.folder, lun.paths[0])
    yield volume
    volume.unmount()


@pytest.fixture
def second_volume(cluster, lun):  # noqa: F811
    other = Lun(cluster, "second")
    volume = Volume(cluster.folder, other.paths[0])
    yield volume
    volume.unmount()
    other.close()


def says_it_waits(host):
    eventually(lambda: "which its holder mounted" in host.tenure("status").stdout)


def proceed(process):
    print(file=process.stdin, flush=True)


def mount_under_a_run(host, volume, lease="vm"):
    """It unmounts when it is told to proceed."""
    run = host.start_tenure("run", lease, "--", "sh", "-ec",
                            f"{volume.mount}; echo; read go; {volume.umount}")
    assert run.stdout.readline() == "\n"
    return run


def keeper_of(run):
    """It has left a mount, and so `run` has ended."""
    said = run.communicate(timeout=PATIENCE)[1]
    return int(said.partition("kill -9 ")[2].partition(")")[0])


@pytest.mark.parametrize("device", ["{}", '"$IMAGE"'], ids=["named", "unnamed"])
def test_a_file_system_that_a_command_left_mounted_keeps_the_lease(
        cluster, hosts, volume, scope, device):  # noqa: F811
    """It leaves its cgroup first, as it would through a login, so only the keeper can tell."""
    alpha, beta = hosts
    alpha.environment["IMAGE"] = volume.device
    run = alpha.start_tenure("run", "vm", "--", "sh", "-ec", f"echo $$ >{scope}/cgroup.procs; "
                             f"mount {device.format(volume.device)} {volume.folder}; false")
    cluster.adopt(keeper_of(run))
    assert run.returncode == 1
    volume.assert_keeps(beta)


@pytest.mark.parametrize("how", ["lazy", "container", "loop"])
@pytest.mark.parametrize("watcher", ["keeper", "daemon"])
def test_a_file_system_that_lives_on_out_of_sight_keeps_the_lease(
        cluster, hosts, lun, volume, scope, watcher, how):  # noqa: F811
    """The keeper heeds only the device that is named, and the daemon only the cgroup."""
    leave, named = ((f"echo $$ >{scope}/cgroup.procs", volume.device) if watcher == "keeper" else
                    ("true", lun.paths[1]))
    hosts[0].environment["MOUNT"] = volume.mount + " -o loop" * (how == "loop")
    end = {"lazy": f"umount -l {volume.folder}", "container": f"umount {volume.folder}"}
    run = hosts[0].start_tenure("run", "vm", "--", "sh", "-ec",
                                f"{leave}; $MOUNT; echo; read go; {end.get(how, 'true')}", named)
    run.stdout.readline()
    user = cluster.start(*["unshare", "--mount"] * (how == "container"), "sh", "-c",
                         "echo; exec sleep 600", stdout=subprocess.PIPE,
                         cwd="/" if how == "container" else volume.folder)
    user.stdout.readline()
    print(file=run.stdin, flush=True)
    if watcher == "keeper":
        cluster.adopt(keeper_of(run))
    else:
        says_it_waits(hosts[0])
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS)
    user.kill()
    user.wait()
    volume.unmount()
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_run_that_leaves_a_mount_makes_no_offer(cluster, hosts, volume):
    run = hosts[0].start_tenure("run", "vm", "--offer", "forever", "--", *volume.mount.split())
    cluster.adopt(keeper_of(run))
    assert run.returncode == 75


def test_a_mount_of_another_device_holds_up_no_command_that_names_its_own(
        hosts, lun, volume):  # noqa: F811
    run = hosts[0].start_tenure("run", "vm", "--", "sh", "-c", "echo; cat; true", lun.paths[1])
    run.stdout.readline()
    subprocess.run(volume.mount.split(), check=True)
    run.stdin.close()
    assert run.wait(PATIENCE) == 0 and hosts[1].gets("vm")


def test_the_mount_keeps_the_lease_when_the_keeper_is_killed(cluster, hosts, volume):
    run = hosts[0].start_tenure("run", "vm", "--", *volume.mount.split())
    os.kill(keeper_of(run), signal.SIGKILL)
    cluster.start("unshare", "--mount", "sh", "-c", "echo; exec sleep 600",
                  stdout=subprocess.PIPE).stdout.readline()
    says_it_waits(hosts[0])
    volume.assert_keeps(hosts[1])


@pytest.mark.parametrize("end", ["release()", "release(aborted=True)", "offer()", "kill"])
def test_a_file_system_that_a_program_left_mounted_keeps_the_lease(hosts, volume, python, end):
    program = python(hosts[0], f"""
        lease = client.acquire("vm")
        {volume.mounts}
        print("mounted")
        {"os.kill(os.getpid(), signal.SIGKILL)" if end == "kill" else "lease." + end}
        """)
    assert program.stdout.readline() == "mounted\n"
    says_it_waits(hosts[0])
    volume.assert_keeps(hosts[1])


@pytest.mark.parametrize("daemon", ["runs", "is down"])
def test_the_mount_is_remembered_when_its_holders_unit_has_gone(
        hosts, volume, python, scope, daemon):  # noqa: F811
    """systemd removes a unit's cgroups with its last process."""
    alpha, beta = hosts
    program = python(alpha, f"""
        input()
        lease = client.acquire("vm")
        {volume.mounts}
        print("mounted")
        input()
        """)
    move(program.pid, scope)
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "mounted\n"
    if daemon == "is down":
        kill_daemon(alpha)
    program.kill()
    program.wait()
    eventually(lambda: remove(scope))
    scope.mkdir()
    resume(alpha) if daemon == "is down" else crash_and_resume(alpha)
    volume.assert_keeps(beta)


@pytest.mark.parametrize("second", ["client", "tenure.Client()"])
def test_a_mount_keeps_no_other_lease_than_the_one_that_names_it(hosts, volume, python, second):
    program = python(hosts[0], f"""
        other, lease = client.acquire("other"), {second}.acquire({volume.device!r})
        {volume.mounts}
        other.release()
        print("released")
        lease.release()
        """)
    assert program.stdout.readline() == "released\n" and hosts[1].gets("other")
    volume.assert_keeps(hosts[1], volume.device)


@pytest.mark.parametrize("whose", ["host", "program"])
def test_a_mount_from_before_the_grant_keeps_no_lease(hosts, volume, python, whose):
    """resize2fs opens a mounted device for writing."""
    if whose == "host":
        subprocess.run(volume.mount.split(), check=True)
    program = python(hosts[0], f"""
        client.acquire("vm").release()
        {volume.mounts if whose == "program" else ""}
        with client.acquire("vm"):
            {f"open({volume.device!r}, 'r+b').close()" if whose == "host" else "pass"}
        """)
    assert program.wait(PATIENCE) == 0 and hosts[1].gets("vm")


@pytest.mark.parametrize("order", ["other vm", "vm other"])
def test_a_mount_keeps_its_lease_though_the_program_still_has_another(hosts, volume, python, order):
    program = python(hosts[0], f"""
        leases = {{name: client.acquire(name) for name in {order.split()}}}
        {volume.mounts}
        print("mounted")
        leases["vm"].release()
        input()
        """)
    program.stdout.readline()
    volume.assert_keeps(hosts[1])


@pytest.mark.parametrize("restart", [False, True])
def test_a_program_whose_leases_name_their_volumes_releases_each_by_itself(
        hosts, volume, second_volume, python, restart):
    program = python(hosts[0], f"""
        first = client.acquire({second_volume.device!r})
        lease = client.acquire({volume.device!r})
        {second_volume.mounts}
        {volume.mounts}
        print("mounted")
        input()
        assert os.system("{second_volume.umount}") == 0
        first.release()
        print("released")
        lease.release()
        """)
    assert program.stdout.readline() == "mounted\n"
    if restart:
        crash_and_resume(hosts[0])
    proceed(program)
    assert program.stdout.readline() == "released\n" and hosts[1].gets(second_volume.device)
    volume.assert_keeps(hosts[1], volume.device)


def test_a_lease_that_only_names_a_device_takes_no_mount_from_another(hosts, volume, python):
    stranger = python(hosts[0], f"""
        lease = client.acquire({volume.device!r})
        print("held")
        input()
        """)
    assert stranger.stdout.readline() == "held\n"
    program = python(hosts[0], f"""
        lease = client.acquire("vm")
        {volume.mounts}
        os.kill(os.getpid(), signal.SIGKILL)
        """)
    assert program.wait(PATIENCE) == -signal.SIGKILL
    volume.assert_keeps(hosts[1])


def release_after_anothers_mount(host, volume, python, name):
    """The link comes after the grant, as that of a volume which is activated under its lease."""
    program = python(host, f"""
        lease = client.acquire({name!r})
        print("held")
        input()
        lease.release()
        """)
    assert program.stdout.readline() == "held\n"
    if name.startswith("/dev/"):
        os.symlink(Path(volume.device).name, name)
    subprocess.run(volume.mount.split(), check=True)
    proceed(program)


def test_a_mount_from_another_cgroup_keeps_the_lease_that_names_its_device(hosts, volume, python):
    link = Path(f"/dev/tenure-test-{os.getpid()}")
    try:
        release_after_anothers_mount(hosts[0], volume, python, str(link))
        volume.assert_keeps(hosts[1], str(link))
    finally:
        link.unlink(missing_ok=True)


def test_a_partitions_mount_from_another_cgroup_keeps_the_lease_that_names_its_disk(
        cluster, hosts, lun, python):  # noqa: F811
    disk = lun.paths[0]
    subprocess.run(["addpart", disk, "1", "2048", "20480"], check=True)
    volume = Volume(cluster.folder, f"{disk}p1")
    try:
        program = python(hosts[0], f"""
            lease = client.acquire({disk!r})
            print("held")
            input()
            lease.release()
            """)
        assert program.stdout.readline() == "held\n"
        subprocess.run(volume.mount.split(), check=True)
        proceed(program)
        volume.assert_keeps(hosts[1], disk)
    finally:
        volume.unmount()
        eventually(lambda: subprocess.run(["delpart", disk, "1"], check=False).returncode == 0)


def test_a_mount_from_another_cgroup_keeps_a_lease_that_names_no_device(hosts, volume, python):
    release_after_anothers_mount(hosts[0], volume, python, "vm")
    volume.assert_keeps(hosts[1])


@pytest.mark.parametrize("request_, steps, end", [
    ("", "{0} -o ro && {0} -o remount,rw", "lease.release()"),
    ("", "{0} && {0} -o remount,ro", "lease.release()"),
    ("shared=True", "{0} -o ro", "lease.release()"),
    ("shared=True", "{0} -o ro", "lease.offer()"),
    ("shared=True, image_disks=[]", "{0} -o ro", "os.kill(os.getpid(), signal.SIGKILL)")],
    ids=["made writable", "made read-only", "share", "offered share", "killed share"])
def test_a_mount_keeps_its_lease_whether_or_not_it_is_writable(
        hosts, volume, python, steps, request_, end):
    program = python(hosts[0], f"""
        lease = client.acquire("vm", {request_})
        assert os.system({steps.format(volume.mount)!r}) == 0
        print("mounted")
        {end}
        """)
    assert program.stdout.readline() == "mounted\n"
    says_it_waits(hosts[0])
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS)
    volume.unmount()
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_device_that_was_mounted_at_the_grant_keeps_the_lease_once_it_is_mounted_afresh(
        hosts, volume, python):
    subprocess.run(volume.mount.split(), check=True)
    program = python(hosts[0], f"""
        lease = client.acquire("vm")
        assert os.system("{volume.umount}") == 0
        while os.path.exists("/sys/fs/ext4/{Path(volume.device).name}"):
            pass
        {volume.mounts}
        os.kill(os.getpid(), signal.SIGKILL)
        """)
    assert program.wait(PATIENCE) == -signal.SIGKILL
    volume.assert_keeps(hosts[1])


def test_a_kind_that_sysfs_does_not_list_keeps_the_lease_after_a_lazy_unmount(
        hosts, volume, python):
    """It is FUSE with no server."""
    program = python(hosts[0], f"""
        import ctypes
        lease = client.acquire("vm")
        fuse = os.open("/dev/fuse", os.O_RDWR)
        assert ctypes.CDLL(None).mount(
            b"{volume.device}", b"{volume.folder}", b"fuseblk", 0,
            b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse) == 0
        os.close(fuse)
        print("mounted")
        input()
        lease.release()
        """)
    assert program.stdout.readline() == "mounted\n"
    user = os.open(volume.folder, os.O_PATH)
    try:
        assert hosts[0].gets("other")  # So that the daemon has had a turn.
        volume.unmount("--lazy")
        proceed(program)
        says_it_waits(hosts[0])
        assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS)
    finally:
        os.close(user)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_mount_keeps_the_lease_of_a_holder_that_asked_while_another_had_it_mounted(
        hosts, volume, python):
    first = mount_under_a_run(hosts[0], volume)
    second = python(hosts[0], f"""
        client.acquire("earlier").release()
        print("asked")
        lease = client.acquire("vm", wait={PATIENCE})
        {volume.mounts}
        os.kill(os.getpid(), signal.SIGKILL)
        """)
    assert second.stdout.readline() == "asked\n"
    proceed(first)
    assert second.wait(PATIENCE) == -signal.SIGKILL
    volume.assert_keeps(hosts[1])


def test_a_mount_keeps_its_lease_though_its_device_is_opened_under_a_newer_one(
        hosts, volume, python):
    program = python(hosts[0], f"""
        lease = client.acquire("vm")
        {volume.mounts}
        newer = client.acquire("newer")
        open({volume.device!r}, "r+b").close()
        print("opened")
        lease.release()
        input()
        """)
    assert program.stdout.readline() == "opened\n"
    volume.assert_keeps(hosts[1])


def test_a_mount_keeps_its_lease_though_another_holder_opens_its_device(hosts, volume, python):
    program = python(hosts[0], f"""
        lease = client.acquire("vm")
        {volume.mounts}
        print("mounted")
        input()
        """)
    other = python(hosts[0], f"""
        client.acquire("other").release()
        print("asked")
        input()
        lease = client.acquire("other")
        open({volume.device!r}, "r+b").close()
        print("opened")
        input()
        """)
    assert program.stdout.readline() == "mounted\n" and other.stdout.readline() == "asked\n"
    proceed(other)
    assert other.stdout.readline() == "opened\n"
    program.kill()
    volume.assert_keeps(hosts[1])


def test_a_holder_from_a_daemon_that_kept_no_ledger_gets_one(hosts, volume, python):
    """Its cgroup is replaced by one such as a daemon leaves if it dies before the ledger."""
    alpha, beta = hosts
    program = python(alpha, f"""
        lease = client.acquire("vm")
        print("held")
        input()
        {volume.mounts}
        os.kill(os.getpid(), signal.SIGKILL)
        """)
    assert program.stdout.readline() == "held\n"
    kill_daemon(alpha)
    own = cgroup_of(program.pid)
    bare = own.with_name(f"tenure-{program.pid}-00000000")
    # Any daemon that starts removes holders' cgroups that are empty.
    subprocess.run(["sh", "-c", f"until mkdir -p {bare} && echo {program.pid} >{bare}/cgroup.procs;"
                    "do :; done"], check=True, timeout=PATIENCE)
    for old in (own, HIERARCHY / "tenure-ledgers" / own.name.removeprefix("tenure-")):
        with contextlib.suppress(FileNotFoundError):
            old.rmdir()
    resume(alpha)
    assert alpha.gets("other")  # Cgroups are dealt with in order.
    proceed(program)
    assert program.wait(PATIENCE) == -signal.SIGKILL
    volume.assert_keeps(beta)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="T37: it may be for the first holder")
@pytest.mark.parametrize("end, lease", [
    ("leader.resign()", "vm"), ("os.kill(os.getpid(), signal.SIGKILL)", "vm"),
    ("leader.resign()", "{}")], ids=["resign", "kill", "named"])
def test_a_later_holders_mount_keeps_no_lease_of_one_that_has_unmounted(
        hosts, volume, python, end, lease):
    program = python(hosts[0], f"""
        leader = client.campaign("leader")
        with client.acquire("vm"):
            {volume.mounts}
            assert os.system("{volume.umount}") == 0
        print("unmounted")
        input()
        {end}
        input()
        """)
    assert program.stdout.readline() == "unmounted\n"
    later = mount_under_a_run(hosts[0], volume, lease.format(volume.device))
    proceed(program)
    assert hosts[1].gets("leader", wait=PATIENCE)
    proceed(later)
    assert later.wait(PATIENCE) == 0


def test_a_release_that_waits_for_a_mount_holds_up_no_later_one(hosts, volume, python):
    program = python(hosts[0], f"""
        lease = client.acquire("vm")
        {volume.mounts}
        threading.Thread(target=lease.release).start()
        input()
        client.acquire("later").release()
        print("released")
        input()
        """)
    says_it_waits(hosts[0])
    proceed(program)
    assert program.stdout.readline() == "released\n" and hosts[1].gets("later")
    volume.assert_keeps(hosts[1])


def test_a_dead_holders_mount_keeps_no_lease_that_has_no_image(hosts, volume, python):
    program = python(hosts[0], f"""
        leader, lease = client.campaign("leader", image_disks=[]), client.acquire("vm")
        shares = [client.acquire("both", shared=True, image_disks=disks) for disks in ([], None)]
        {volume.mounts}
        os.kill(os.getpid(), signal.SIGKILL)
        """)
    assert program.wait(PATIENCE) == -signal.SIGKILL
    assert hosts[1].gets("leader", wait=PATIENCE) and not hosts[1].gets("both")
    volume.assert_keeps(hosts[1])


def test_a_dead_holders_mount_keeps_no_lease_that_is_newer(hosts, volume, python):
    program = python(hosts[0], f"""
        lease = client.acquire("vm")
        {volume.mounts}
        newer = client.acquire("newer")
        os.kill(os.getpid(), signal.SIGKILL)
        """)
    assert program.wait(PATIENCE) == -signal.SIGKILL
    assert hosts[1].gets("newer", wait=PATIENCE)
    volume.assert_keeps(hosts[1])


@pytest.mark.parametrize("lease", ["{}", pytest.param("vm", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="T37: nothing says whose lease it is under"))],
    ids=["named", "unnamed"])
def test_a_workers_mount_under_its_own_lease_keeps_no_later_lock_of_its_manager(
        cluster, bin_dir, hosts, volume, python, lease):
    script = f"echo; read go; {volume.mount}; echo; read go"
    program = python(hosts[0], f"""
        import subprocess
        client.acquire("earlier").release()
        worker = subprocess.Popen([*sys.argv[1:], "--", "sh", "-ec", {script!r}],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        worker.stdout.readline()
        with client.acquire("lock"):
            worker.stdin.write(os.linesep.encode())
            worker.stdout.readline()
            print(worker.pid)
        input()
        """, bin_dir / "tenure", "run", lease.format(volume.device))
    cluster.adopt(int(program.stdout.readline()))
    assert hosts[1].gets("lock", wait=PATIENCE)


def test_a_read_only_mount_that_was_left_behind_gives_no_later_holder_old_data(
        cluster, hosts, lun, volume):  # noqa: F811
    """It would do as well if the writer were refused."""
    other = cluster.folder / "other"
    other.mkdir()

    def visit(place, command, options="rw"):
        return hosts[place].tenure(
            "run", "vm", "--wait", str(WRONG_RELEASE_SHOWS), "--", "sh", "-c",
            f"mount -o {options} {lun.paths[place]} {other} && {command} {other}/file;"
            f"umount {other} && rmdir {other} && mkdir {other}")

    visit(1, "echo old >")
    left = hosts[0].tenure("run", "vm", "--wait", str(PATIENCE), "--", "sh", "-c",
                           f"{volume.mount} -o ro; cat {volume.folder}/file")
    assert left.stdout == "old\n"
    assert visit(1, "echo new >").returncode != 0 or visit(0, "cat", "ro").stdout == "new\n"
