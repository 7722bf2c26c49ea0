"""Writes that outlive their holder: dirty pages, and the requests of an io_uring ring.

A stalled write holds up every daemon on the machine, so no other test may run beside these.
"""

import ctypes
import fcntl
import os
import signal
import stat
import subprocess
import sys
import time
from pathlib import Path

import pytest
from sanlock_driver import Guest, resource
from loop_devices import without_old_flag
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually, running, sees_kernel_threads
from test_libvirt_library import library, library_path  # noqa: F401
from test_restart import crash_and_resume
from test_users import needs_root

pytestmark = needs_root

WRITERS = {
    "cache": ["sh", "-c", 'printf x | dd of="$0" status=none; echo $$; exec cat'],
    "io_uring": [sys.executable, Path(__file__).with_name("ring_write.py")],
}


class Image:
    """A loop device whose writes wait until `resume`."""

    def __init__(self, cluster):
        self.folder = folder = cluster.folder
        (folder / "mount").mkdir()
        (folder / "store").write_bytes(bytes(1 << 20))
        stall = (f"touch {folder}/asked; until [ -e {folder}/go-on ]; do sleep 0.1; done\n"
                 f"dd of={folder}/store seek=$4 oflag=seek_bytes conv=notrunc status=none\n"
                 f"touch {folder}/landed; [ ! -e {folder}/fail ]")
        read = f"dd if={folder}/store skip=$4 count=$3 iflag=skip_bytes,count_bytes status=none"
        self.server = cluster.start(
            "nbdfuse", folder / "mount/image", "--command", "nbdkit", "-s", "eval",
            "get_size=echo 1M", f"pread={read}", "flush=true", f"pwrite={stall}")
        eventually(lambda: (folder / "mount/image").exists() or self.server.poll() is not None)
        made = subprocess.run(["losetup", "--find", "--show", "--direct-io=on",
                               folder / "mount/image"], capture_output=True, text=True)
        if made.returncode != 0:
            pytest.skip("needs the right to use FUSE and loop devices")
        self.path = without_old_flag(made.stdout.strip())
        # The last close of a device would write its cache back. This one also detaches it.
        self.keeper = os.open(self.path, os.O_RDONLY)
        subprocess.run(["losetup", "--detach", self.path], check=True)

    def resume(self):
        (self.folder / "go-on").touch()

    def stall(self):
        for mark in ["go-on", "asked", "landed"]:
            (self.folder / mark).unlink(missing_ok=True)

    def make_node(self):
        """Another node for the device, as a container has."""
        os.mknod(self.folder / "node", stat.S_IFBLK | 0o600, os.stat(self.path).st_rdev)
        return self.folder / "node"

    def asked(self):
        return (self.folder / "asked").exists()

    def written(self):
        return (self.folder / "landed").exists()

    def remove(self):
        self.resume()
        os.close(self.keeper)
        self.server.terminate()
        self.server.wait(PATIENCE)


@pytest.fixture
def turn():
    # scripts/mutate runs tests side by side, and one's stall would hide another's wrong release.
    with open("/run/lock/tenure-late-writes", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


@pytest.fixture
def image(cluster, turn):
    image = Image(cluster)
    yield image
    image.remove()


@pytest.fixture(params=WRITERS)
def writer(request, image):
    """A command that writes to the image, prints its PID, and ends with its input."""
    if request.param == "io_uring":
        ring = ctypes.CDLL(None).syscall(425, 1, ctypes.create_string_buffer(120))
        if ring < 0 or not sees_kernel_threads():
            pytest.skip("needs io_uring, and the host's PID namespace")
        os.close(ring)
    return [*WRITERS[request.param], image.path]


def start_writing(host, writer, *options):
    run = host.start_tenure("run", "vm", *options, "--", *writer)
    return run, host.cluster.adopt(run.stdout.readline())


def kill_writer(host, writer):
    """Nobody reaps `tenure run`, so it stays a zombie."""
    run, command = start_writing(host, writer)
    os.kill(run.pid, signal.SIGKILL)
    os.kill(command, signal.SIGKILL)
    eventually(lambda: not running(command))


def assert_held_until_written(other, image, lease="vm"):
    assert not other.gets(lease, wait=WRONG_RELEASE_SHOWS) and not image.written()
    image.resume()
    assert other.gets(lease, wait=PATIENCE) and image.written()


def test_a_killed_holder_keeps_its_lease_until_its_write_has_ended(hosts, image, writer):
    kill_writer(hosts[0], writer)
    assert_held_until_written(hosts[1], image)


def test_a_command_that_succeeds_keeps_its_lease_until_its_write_has_ended(hosts, image, writer):
    run, _ = start_writing(hosts[0], writer)
    run.stdin.close()
    assert_held_until_written(hosts[1], image)
    assert run.wait(PATIENCE) == 0


RAISES = """
import os
try:
    with client.acquire("vm"):
        os.write(os.open(sys.argv[1], os.O_WRONLY), b"x")
        print("written", flush=True)
        raise KeyError
except KeyError:
    print("released", flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("meanwhile", ["nothing", "restarts", "kill"])
def test_an_aborted_release_keeps_its_lease_until_its_write_has_ended(
        hosts, image, python, meanwhile):
    alpha, beta = hosts
    program = python(alpha, RAISES, image.path)
    assert program.stdout.readline() == "written\n"
    eventually(lambda: alpha.status("vm")["leases"][0]["state"] != "held")
    if meanwhile == "restarts":
        assert alpha.tenure("restart").returncode == 0
        crash_and_resume(alpha)
    elif meanwhile == "kill":
        program.kill()
    assert not beta.gets("vm", wait=2)  # A drain takes so long anyway.
    assert_held_until_written(beta, image)
    if meanwhile != "kill":
        assert program.stdout.readline() == "released\n"
        assert alpha.tenure("leave").returncode == 0


# -I keeps Python from listing its folder, whose new access time would count as a write.
UNCOUNTED = [sys.executable, "-Ic", """
import contextlib, os, signal, sys
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
if os.fork() == 0:
    os.write(os.open(sys.argv[1], os.O_WRONLY), b"x")
    os._exit(0)
with contextlib.suppress(ChildProcessError):
    os.wait()
print(os.getpid(), flush=True)
sys.stdin.read()
"""]


@pytest.mark.parametrize("parent", [[], ["sh", "-c", '"$@"; true', "sh"]], ids=["none", "shell"])
def test_the_write_of_a_child_that_nobody_waited_for_counts_too(hosts, image, parent):
    run, _ = start_writing(hosts[0], [*parent, *UNCOUNTED, image.path])
    run.stdin.close()
    assert_held_until_written(hosts[1], image)
    assert run.wait(PATIENCE) == 0


@pytest.mark.parametrize("writer", ["cache"], indirect=True)
def test_a_write_that_fails_after_its_command_succeeded_is_drained_and_not_offered(
        hosts, image, writer):
    alpha, beta = hosts
    (image.folder / "fail").touch()
    run, _ = start_writing(alpha, writer, "--offer", "forever")
    run.stdin.close()
    image.resume()
    assert run.wait(PATIENCE) != 0 and "has failed, and may yet land" in run.stderr.read()
    assert beta.gets("vm", wait=PATIENCE) and "ended without releasing" in alpha.log()
    later = alpha.tenure("run", "vm", "--wait", str(PATIENCE), "--", "sh", "-c", "env; true")
    assert later.returncode == 0 and "keeps the leases" not in later.stderr


@pytest.mark.parametrize("writer", ["cache"], indirect=True)
def test_no_offer_is_made_before_the_write_has_ended(hosts, image, writer):
    run, _ = start_writing(hosts[0], writer, "--offer", "forever")
    run.stdin.close()
    assert "waiting for this host's writes" in run.stderr.readline()
    assert not hosts[1].status("vm")["leases"][0]["offered"]
    run.terminate()
    assert run.wait(PATIENCE) != 0
    assert_held_until_written(hosts[1], image)


def test_the_wait_survives_restarts_and_forbids_a_leave(hosts, image, writer):
    alpha, beta = hosts
    kill_writer(alpha, writer)
    eventually(lambda: "is a device stalled?" in alpha.log())
    assert alpha.tenure("restart").returncode == 0
    crash_and_resume(alpha)
    assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
    assert alpha.tenure("leave").returncode != 0
    image.resume()
    assert beta.gets("vm", wait=PATIENCE) and image.written()


@pytest.mark.parametrize("writer, paused", [("io_uring", False), ("cache", True)],
                         indirect=["writer"])
def test_a_killed_guest_keeps_its_lease_until_its_write_has_ended(
        cluster, hosts, library, image, writer, paused):  # noqa: F811
    qemu = cluster.start("sh", "-c", 'read go; exec "$@"', "sh", *writer,
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    guest = Guest(library, hosts[0].socket, qemu, [resource("vm")], None)
    guest.resume()
    print(file=qemu.stdin, flush=True)
    qemu.stdout.readline()
    if paused:
        guest.pause()
    guest.destroy()
    assert not hosts[1].gets("guests/vm", wait=2)  # An offer stays open for so long anyway.
    assert_held_until_written(hosts[1], image, "guests/vm")


@pytest.mark.parametrize("writer", ["cache"], indirect=True)
def test_a_stalled_write_holds_up_no_holder_that_cannot_have_made_it(hosts, image, writer):
    alpha, beta = hosts
    kill_writer(alpha, writer)
    assert alpha.gets("wrote-nothing") and beta.gets("wrote-nothing")

    elect = ["elect", "leader", "--image-disk", "none"]
    leader = alpha.start_tenure(*elect, "--", "sh", "-c", "echo $$; exec cat")
    command = alpha.cluster.adopt(leader.stdout.readline())
    crash_and_resume(alpha)
    leader.kill()
    os.kill(command, signal.SIGKILL)
    assert beta.tenure(*elect, "--wait", str(PATIENCE), "--", "false").returncode == 1
    assert not image.written()


@pytest.mark.parametrize("writer", ["cache"], indirect=True)
def test_a_restart_does_not_forget_that_a_write_from_the_cache_has_failed(hosts, image, writer):
    alpha, beta = hosts
    (image.folder / "fail").touch()
    image.resume()
    run, _ = start_writing(alpha, writer, "--offer", "1")
    with pytest.raises(OSError):
        os.fsync(image.keeper)
    time.sleep(0.1)  # So that the clock's ticks show the next holder as later.
    later = alpha.start_tenure("run", "other", "--offer", "1", "--", "sh", "-c", "echo; cat; true")
    later.stdout.readline()
    crash_and_resume(alpha)
    assert "has failed, and may yet land" in run.communicate(timeout=PATIENCE)[1]
    assert "offering" in later.communicate(timeout=PATIENCE)[1]
    assert beta.gets("vm", wait=PATIENCE)
