"""What a host's kernel keeps of an image must not undo the next holder's writes.

Two loop devices on one file stand for two hosts' paths to one LUN: each has a cache of its own.
Nothing is stalled, but any other daemon's write-back could hide a failure.
"""

import ctypes
import os
import select
import stat
import subprocess
import sys

import pytest
from loop_devices import attach_loop
from small_cluster import PATIENCE, Host, RawClient, eventually
from test_late_writes import turn  # noqa: F401
from test_users import needs_root

pytestmark = needs_root


class Lun:
    def __init__(self, cluster, name="lun"):
        self.file = cluster.folder / name
        self.file.touch()
        os.truncate(self.file, 16 << 20)
        self.paths = [attach_loop(self.file) for _ in range(2)]
        # As multipathd or a long-lived program would. The last close empties a device's cache.
        self.keepers = [os.open(path, os.O_RDONLY) for path in self.paths]
        subprocess.run(["losetup", "--detach", *self.paths], check=True)

    def first_bytes(self, count):
        """Once both hosts have written back, as they do within about 30 s."""
        for keeper in reversed(self.keepers):
            os.fsync(keeper)
        with open(self.file, "rb") as file:
            return os.pread(file.fileno(), count, 0)

    def close(self):
        for keeper in self.keepers:
            os.close(keeper)

    def has_landed(self, text):
        with open(self.file, "rb") as file:
            return file.read(len(text)) == text


@pytest.fixture
def lun(cluster, turn):  # noqa: F811
    lun = Lun(cluster)
    yield lun
    lun.close()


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
    assert lun.has_landed(b"old")  # The next grant, on this same kernel, would write it back.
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


@pytest.mark.parametrize("words", [["vm"], ["--shared", "vm", "--image-disk", "none"], None],
                         ids=["command", "share", "program"])
def test_a_lease_that_returns_to_a_reader_shows_it_what_was_written_meanwhile(
        hosts, lun, python, words):
    read = "import os; print(open(os.environ['IMAGE']).read(3))"
    hosts[0].environment["IMAGE"] = lun.paths[0]
    assert os.pread(lun.keepers[0], 3, 0) == bytes(3)
    with open(lun.file, "r+b") as other_host:
        other_host.write(b"new")
    reader = (hosts[0].start_tenure("run", *words, "--", sys.executable, "-c", read) if words else
              python(hosts[0], f"with client.acquire('vm'): exec({read!r})"))
    assert reader.stdout.readline() == "new\n"


def test_a_lease_that_is_named_for_a_disk_shows_what_was_written_to_its_partition(hosts, lun):
    start = 2048
    subprocess.run(["addpart", lun.paths[0], "1", str(start), "2048"], check=True)
    hosts[0].environment["IMAGE"] = lun.paths[0] + "p1"
    try:
        with open(lun.paths[0] + "p1", "rb", buffering=0) as keeper:
            assert keeper.read(3) == bytes(3)
            with open(lun.file, "r+b") as other_host:
                os.pwrite(other_host.fileno(), b"new", start * 512)
            read = hosts[0].tenure("run", lun.paths[0], "--", "sh", "-c", 'head -c3 "$IMAGE"')
    finally:
        # Another daemon's grant opens it for a moment.
        eventually(lambda: subprocess.run(["delpart", lun.paths[0], "1"]).returncode == 0)
    assert read.stdout == "new"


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


@pytest.mark.parametrize("end", ["release", "offer"])
def test_a_programs_child_counts_though_sigchld_was_ignored_only_for_a_while(
        hosts, lun, python, end):
    """The first round leaves nothing for Python to read, which could count as a write."""
    program = python(hosts[0], f"""
        for name, sys.argv[1] in [("first", os.devnull), ("second", sys.argv[1])]:
            lease = client.acquire(name)
            exec({HIDES_A_CHILD!r})
            lease.{end}()
        print("ended")
        input()
        """, lun.paths[0])
    assert program.stdout.readline() == "ended\n" and lun.has_landed(b"old")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="D37: only an open device's pages can be dropped")
def test_a_grant_opens_no_device_that_nobody_has_open(hosts, lun):
    """It has no pages, and whoever removes it at that moment finds it busy."""
    libc, in_open = ctypes.CDLL(None), 0x20
    subprocess.run(["addpart", lun.paths[0], "1", "2048", "20480"], check=True)
    opens = libc.inotify_init()
    try:
        libc.inotify_add_watch(opens, f"{lun.paths[0]}p1".encode(), in_open)
        assert hosts[0].gets("vm", wait=PATIENCE)
        assert not select.select([opens], [], [], 0)[0]
    finally:
        os.close(opens)
        eventually(lambda: subprocess.run(["delpart", lun.paths[0], "1"]).returncode == 0)


def test_the_grant_of_an_image_opens_no_other_device(cluster, lun):
    cluster.format()
    host, trace = Host(cluster, "alpha"), cluster.folder / "trace"
    host.start_daemon(under=["strace", "-Dfo", trace, "--trace=openat"])
    host.await_event()
    other = Lun(cluster, "other")
    try:
        done = host.tenure("elect", "vm", "--image", lun.paths[0], "--", "true")
        assert done.returncode == 0, done.stderr
        assert f'"{other.paths[0]}"' not in trace.read_text()
        assert host.gets("name", wait=PATIENCE) and f'"{other.paths[0]}"' in trace.read_text()
    finally:
        other.close()
