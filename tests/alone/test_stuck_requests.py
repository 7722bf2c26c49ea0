"""A daemon can crash or restart while the kernel will not give back one of its writes.

The write is stuck in a loop device whose file system is frozen, which would hold up any sync.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, descriptors, eventually, running
from test_paths import attach, needs_loop_devices  # noqa: F401
from test_restart import resume, resumptions

pytestmark = needs_loop_devices


class Freezer:
    def __init__(self, folder):
        self.folder = folder
        self.frozen = False

    def set(self, frozen):
        if frozen != self.frozen:
            subprocess.run(["fsfreeze", "-f" if frozen else "-u", self.folder], check=True)
        self.frozen = frozen


@pytest.fixture
def freezer(cluster, attach):  # noqa: F811
    """Makes disk 0 a block device that can be frozen."""
    volume, folder = cluster.folder / "volume", cluster.folder / "mount"
    folder.mkdir()
    subprocess.run(["mke2fs", "-q", "-t", "ext4", volume, "64M"], check=True)
    subprocess.run(["mount", "-o", "loop", volume, folder], check=True)
    subprocess.run(["fallocate", "-l", "32M", folder / "disk"], check=True)
    cluster.disks[0] = attach(folder / "disk", 512)
    freezer = Freezer(folder)
    yield freezer
    freezer.set(False)
    subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.fixture
def second_device(cluster, attach):  # noqa: F811
    """Makes disk 1 a block device too, so that a deputy is idle between its requests."""
    file = cluster.folder / "second"
    subprocess.run(["fallocate", "-l", "32M", file], check=True)
    cluster.disks[1] = attach(file, 512)


@pytest.fixture
def timers():
    return []


@pytest.fixture
def stuck(cluster, freezer, timers):
    """A host with a write stuck on disk 0, and the holder of its lease."""
    cluster.format(*timers)
    [host] = cluster.join("alpha")
    eventually(lambda: host.status()["health"] == "healthy")
    freezer.set(True)
    holder = host.hold("vm")
    writes = Path("/sys/block", Path(cluster.disks[0]).name, "inflight")
    eventually(lambda: int(writes.read_text().split()[1]))
    return host, holder


def crash(host):
    host.daemon.kill()
    host.daemon.wait(PATIENCE)


def stop(pid):
    os.kill(pid, signal.SIGSTOP)
    eventually(lambda: "(stopped)" in Path(f"/proc/{pid}/status").read_text())


def stop_with_an_idle_deputy(host):
    """Returns that deputy and the others. If none is idle, the daemon goes on."""
    stop(host.daemon.pid)
    time.sleep(1)
    children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(host.daemon.pid)])
    deputies = [host.cluster.adopt(pid) for pid in children.split()]
    for pid in deputies:
        if len(descriptors(pid)) == 1 and running(pid):
            return pid, [other for other in deputies if other != pid]
    host.daemon.send_signal(signal.SIGCONT)
    return None


def has_a_token(pid):
    return running(pid) and any("memfd:" in target for target in descriptors(pid).values())


def crash_with_its_deputies(host):
    """An idle one ends last, so it is that one which is left to wait for the write."""
    idle, others = eventually(lambda: stop_with_an_idle_deputy(host))
    stop(idle)
    for pid in others:
        os.kill(pid, signal.SIGKILL)
    # One that is in a read behind the stuck write cannot end, but it has no token.
    eventually(lambda: not any(map(has_a_token, others)))
    crash(host)
    os.kill(idle, signal.SIGKILL)


@pytest.mark.parametrize("crashes", [1, 2])
def test_a_crashed_daemon_is_resumed(
        stuck, freezer, crashes):
    host, holder = stuck
    for _ in range(crashes):
        crash(host)
        resume(host)
    assert host.log().count("still in the kernel, so disk 0") == crashes
    assert holder.communicate(timeout=PATIENCE) == ("", "")
    freezer.set(False)
    assert host.tenure("leave").returncode == 0
    assert host.device_state.read_text() == "inactive\n"


def assert_that_a_successor_with_no_write_stays_armed(host, holder, freezer):
    resume(host, disks=["/no/such/disk", *host.cluster.disks[1:]])
    assert holder.communicate(timeout=PATIENCE) == ("", "")
    leaving = host.start_tenure("leave")
    time.sleep(2 * WRONG_RELEASE_SHOWS)
    assert host.device_state.read_text() == "active\n"
    freezer.set(False)
    assert leaving.wait(PATIENCE) == 0
    assert host.device_state.read_text() == "inactive\n"


def test_a_successor_with_no_write_of_its_own_stays_armed_for_the_stuck_one(stuck, freezer):
    host, holder = stuck
    crash(host)
    assert_that_a_successor_with_no_write_stays_armed(host, holder, freezer)


def test_a_successor_stays_armed_even_if_the_deputies_were_killed(second_device, stuck, freezer):
    host, holder = stuck
    crash_with_its_deputies(host)
    assert_that_a_successor_with_no_write_stays_armed(host, holder, freezer)


def test_a_restart_goes_ahead_and_leaves_no_zombie(stuck, freezer):
    def zombies():
        return "Z" in subprocess.run(["ps", "-o", "state=", "--ppid", str(host.daemon.pid)],
                                     capture_output=True, text=True).stdout

    host, holder = stuck
    done = host.tenure("restart")
    assert done.returncode == 0, done.stderr
    assert resumptions(host) == 1
    freezer.set(False)
    eventually(lambda: host.status()["health"] == "healthy" and not zombies())
    assert holder.communicate(timeout=PATIENCE) == ("", "")


@pytest.mark.parametrize("timers", [["--renew=1", "--fence=16"]], ids=["quick"])
def test_a_disk_that_replaces_the_stuck_one_drains(cluster, stuck):
    host, _ = stuck
    crash(host)
    resume(host, disks=[cluster.add_disk("new"), *cluster.disks[1:]])
    done = host.tenure("disk", "repair", "0", "--vacated")
    assert done.returncode == 0, done.stderr
    writer = host.hold("image", "--image-disk=0")
    os.kill(writer.command, signal.SIGKILL)
    writer.kill()
    assert host.gets("image", wait=15)
