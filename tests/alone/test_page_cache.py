"""What a host's kernel keeps of an image must not undo the next holder's writes.

Two loop devices on one file stand for two hosts' paths to one LUN: each has a cache of its own.
Nothing is stalled, but any other daemon's write-back could hide a failure.
"""

import os
import signal
import stat
import subprocess
import sys

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, RawClient
from test_late_writes import turn  # noqa: F401
from test_users import needs_root

pytestmark = needs_root


class Lun:
    def __init__(self, cluster):
        self.file = cluster.folder / "lun"
        self.file.touch()
        os.truncate(self.file, 16 << 20)
        self.paths = [subprocess.check_output(["losetup", "--find", "--show", self.file],
                                              text=True).strip() for _ in range(2)]
        # As multipathd or a long-lived program would. The last close empties a device's cache.
        self.keepers = [os.open(path, os.O_RDONLY) for path in self.paths]
        subprocess.run(["losetup", "--detach", *self.paths], check=True)

    def first_bytes(self, count):
        """Once both hosts have written back, as they do within about 30 s."""
        for keeper in reversed(self.keepers):
            os.fsync(keeper)
        with open(self.file, "rb") as file:
            return os.pread(file.fileno(), count, 0)

    def has_landed(self, text):
        with open(self.file, "rb") as file:
            return file.read(len(text)) == text


@pytest.fixture
def lun(cluster, turn):  # noqa: F811
    lun = Lun(cluster)
    yield lun
    for keeper in lun.keepers:
        os.close(keeper)


def write_and_fsync(host, path, text, *options):
    done = host.tenure("run", "vm", "--wait", str(PATIENCE), *options, "--", "sh", "-c",
                       f"printf {text} | dd of={path} conv=fsync")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("end", ["pass", "lease.offer(); print(lease.generation); input()"])
def test_a_block_that_ends_normally_leaves_no_write_behind(hosts, lun, python, end):
    holder = python(hosts[0], f"""
        with client.acquire("vm") as lease:
            with open(sys.argv[1], "r+b") as image:
                image.write(b"old")
            {end}
        print()
        """, lun.paths[0])
    offered = holder.stdout.readline().strip()
    write_and_fsync(hosts[1], lun.paths[1], "new", *(["--take", offered] if offered else []))
    assert lun.first_bytes(3) == b"new"


def test_the_flush_of_a_run_of_release_0_2_still_writes_back(hosts, lun):
    """It comes on a connection that holds nothing, and has only an ID."""
    with open(lun.paths[0], "r+b") as image:
        image.write(b"old")
    client = RawClient(hosts[0].socket)
    client.send("flush", 1)
    assert client.receive()[0] == "done" and lun.has_landed(b"old")


HIDES_A_CHILD = """
import contextlib, os, signal, sys
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if os.fork() == 0:
    os.write(os.open(sys.argv[1], os.O_WRONLY), b"old")
    os._exit(0)
with contextlib.suppress(ChildProcessError):
    os.wait()
signal.signal(signal.SIGCHLD, signal.SIG_DFL)
"""


def test_a_commands_child_counts_though_sigchld_was_ignored_only_for_a_while(hosts, lun):
    """SA_NOCLDWAIT hides a child in the same way."""
    command = ["run", "vm", "--", sys.executable, "-Ic"]
    # A new access time on one of Python's files would count as a write.
    assert hosts[0].tenure(*command, HIDES_A_CHILD, "/dev/null").returncode == 0
    assert hosts[0].tenure(*command, HIDES_A_CHILD, lun.paths[0]).returncode == 0
    assert lun.has_landed(b"old")


@pytest.mark.parametrize("script", [
    "share(image_disks=[]); second = share(); write(); second.release(aborted=True)",
    "first = share(); share(image_disks=[]).release(); write(); first.release(aborted=True)",
], ids=["older has none", "newer had none"])
def test_an_aborted_share_waits_for_the_kernel_whatever_other_shares_there_are(
        hosts, lun, python, script):
    holder = python(hosts[0], f"""
        kept = []
        def share(**options):
            kept.append(client.acquire("vm", shared=True, **options))
            return kept[-1]
        def write(): os.write(os.open(sys.argv[1], os.O_WRONLY), b"old")
        {script}
        print("released")
        input()
        """, lun.paths[0])
    assert holder.stdout.readline() == "released\n"
    assert lun.has_landed(b"old")


ADD_ONE = """
import os
image = os.open(os.environ["IMAGE"], os.O_RDWR)
os.pwrite(image, bytes([os.pread(image, 1, 0)[0] + 1]), 0)
os.fsync(image)
"""


def run_unnamed(host, path, program):
    """Tenure is not told the device."""
    host.environment["IMAGE"] = path
    done = host.tenure("run", "vm", "--wait", str(PATIENCE), "--", sys.executable, "-c", program)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("holder", ["command", "program"])
def test_a_lease_that_returns_to_a_writer_shows_it_what_was_written_meanwhile(
        hosts, lun, python, holder):
    for place in (0, 1, 0):
        if holder == "command":
            run_unnamed(hosts[place], lun.paths[place], ADD_ONE)
        else:
            hosts[place].environment["IMAGE"] = lun.paths[place]
            program = python(hosts[place], f"with client.acquire('vm'): exec({ADD_ONE!r})")
            assert program.wait(PATIENCE) == 0
    assert lun.first_bytes(1)[0] == 3


@pytest.fixture
def mount_point(cluster, lun):
    folder = cluster.folder / "mounted"
    folder.mkdir()
    subprocess.run(["mkfs.ext4", "-q", lun.paths[0]], check=True)
    yield folder
    subprocess.run(["umount", "--quiet", folder], check=False)


@pytest.mark.parametrize("device, number", [("{}", None), ('"$IMAGE"', signal.SIGKILL)],
                         ids=["named", "unnamed and killed"])
def test_a_file_system_that_a_command_left_mounted_keeps_the_lease(
        hosts, lun, mount_point, device, number):
    alpha, beta = hosts
    alpha.environment["IMAGE"] = lun.paths[0]
    run = alpha.start_tenure("run", "vm", "--", "sh", "-ec", f"mount {device.format(lun.paths[0])} "
                             f"{mount_point}; false; umount {mount_point}")
    assert f"waiting for {lun.paths[0]} to be unmounted" in run.stderr.readline()
    if number:
        run.send_signal(number)
    with open(mount_point / "file", "w"):
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
    assert beta.gets("vm", wait=PATIENCE)
    assert run.wait(PATIENCE) == (-number if number else 1)


def test_a_mount_of_another_device_holds_up_no_command_that_names_its_own(hosts, lun, mount_point):
    run = hosts[0].start_tenure("run", "vm", "--", "sh", "-c", "echo; cat; true", lun.paths[1])
    run.stdout.readline()
    subprocess.run(["mount", lun.paths[0], mount_point], check=True)
    run.stdin.close()
    assert run.wait(PATIENCE) == 0 and hosts[1].gets("vm")


@pytest.mark.xfail(strict=True, reason="D5: nothing tells Tenure of a device that was only read")
def test_a_lease_that_returns_to_a_reader_shows_it_what_was_written_meanwhile(hosts, lun):
    run_unnamed(hosts[0], lun.paths[0], "import os; open(os.environ['IMAGE'], 'rb').read(1)")
    os.pread(lun.keepers[0], 1, 0)  # In case that release had cause to drop the page.
    with open(lun.file, "r+b") as other_host:
        other_host.write(b"\1")
    run_unnamed(hosts[0], lun.paths[0], ADD_ONE)
    assert lun.first_bytes(1)[0] == 2


@pytest.mark.xfail(strict=True, reason="D6: only the keeper of `tenure run` waits for a mount")
def test_a_file_system_that_a_program_left_mounted_keeps_the_lease(hosts, lun, mount_point, python):
    program = python(hosts[0], """
        with client.acquire("vm"):
            assert os.spawnlp(os.P_WAIT, "mount", "mount", *sys.argv[1:]) == 0
            print("mounted")
        """, lun.paths[0], mount_point)
    program.stdout.readline()
    assert not hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.xfail(strict=True, reason="D30: such a write leaves no trace on the host's nodes")
def test_a_programs_write_through_a_node_of_its_own_lands_before_its_release(
        cluster, hosts, lun, python):
    node = cluster.folder / "node"
    os.mknod(node, stat.S_IFBLK | 0o600, os.stat(lun.paths[0]).st_rdev)
    program = python(hosts[0], """
        with client.acquire("vm"), open(sys.argv[1], "r+b") as image:
            image.write(b"old")
        """, node)
    program.wait(PATIENCE)
    assert lun.has_landed(b"old")
