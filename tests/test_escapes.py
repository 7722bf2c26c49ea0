"""Holders whose processes drop their mark, change their cgroup, or are slow to die."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually, running
from test_holders import ESCAPE, assert_held_until_killed, start_raw_client
from test_restart import kill_daemon

HIERARCHY = next((path for path in map(Path, ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"])
                  if (path / "cgroup.controllers").exists()), None)


def cgroup_of(pid):
    return HIERARCHY / Path(f"/proc/{pid}/cgroup").read_text().rpartition("0::/")[2].strip()


def enclosed(pid, holder):
    return cgroup_of(pid).name.startswith(f"tenure-{holder}-")


needs_cgroups = pytest.mark.skipif(
    not HIERARCHY or not os.access(cgroup_of("self") / "cgroup.procs", os.W_OK),
    reason="needs the right to make cgroups")

DROP_MARK = "import resource; resource.setrlimit(10, (0, 0))"
HOP = """
import os, sys, time
os.closerange(3, 1000); print(os.getpid(), flush=True); sys.stdin.readline()
while os.path.exists(sys.argv[1]):
    time.sleep(0.001)
    if os.fork(): os._exit(0)
"""
# Under `tenure run`, the keeper would stay for its descendants, and hide whether the daemon does.
HOLD_AND_RUN = """
import subprocess
lease = client.acquire("vm")
subprocess.run([sys.executable, "-c", *sys.argv[1:]]); signal.pause()
"""
OUTLIVE_LEADER = """
import ctypes, os, threading, time
os.closerange(3, 1000); threading.Thread(target=time.sleep, args=[600]).start()
print(os.getpid(), flush=True); ctypes.CDLL(None).pthread_exit(None)
"""


def remove(cgroup):
    with contextlib.suppress(OSError):
        for inner, _, _ in os.walk(cgroup, topdown=False):
            os.rmdir(inner)
    return not cgroup.exists()


@pytest.fixture
def scope():
    """A cgroup such as systemd or libvirt would make."""
    cgroup = cgroup_of("self") / f"scope-{os.getpid()}"
    cgroup.mkdir()
    yield cgroup
    (cgroup / "cgroup.kill").write_text("1")
    eventually(lambda: remove(cgroup))


def move(pid, cgroup):
    (cgroup / "cgroup.procs").write_text(str(pid))


def start_unmarked_orphan(cluster, host):
    run = host.start_tenure("run", "vm", "--", sys.executable, "-c", DROP_MARK + ESCAPE[2])
    orphan = cluster.adopt(run.stdout.readline())
    eventually(lambda: enclosed(orphan, run.pid))
    run.kill()
    return orphan


def start_hopper(cluster, host, first=""):
    """Returns a `tenure run` and its command, which starts to change its PID after a line."""
    (cluster.folder / "go-on").touch()
    run = host.start_tenure("run", "vm", "--", sys.executable, "-c", first + HOP,
                            cluster.folder / "go-on")
    hopper = int(run.stdout.readline())
    eventually(lambda: enclosed(hopper, run.pid))
    return run, hopper


def assert_held_while_it_hops(cluster, other, run):
    print(file=run.stdin, flush=True)
    run.kill()
    assert not other.gets("vm", wait=WRONG_RELEASE_SHOWS)
    (cluster.folder / "go-on").unlink()
    assert other.gets("vm", wait=PATIENCE)


@needs_cgroups
def test_a_descendant_that_drops_its_mark_keeps_the_lease(cluster, hosts):
    orphan = start_unmarked_orphan(cluster, hosts[0])
    cgroup = cgroup_of(orphan)
    assert_held_until_killed(hosts[1], orphan)
    eventually(lambda: not cgroup.exists())


@needs_cgroups
def test_so_does_one_of_a_program_with_no_keeper(cluster, hosts, python):
    holder = python(hosts[0], HOLD_AND_RUN, DROP_MARK + ESCAPE[2])
    orphan = cluster.adopt(holder.stdout.readline())
    holder.kill()
    assert_held_until_killed(hosts[1], orphan)


@needs_cgroups
def test_a_new_daemon_removes_the_cgroup_that_a_dead_one_left(hosts):
    run = hosts[0].hold("vm")
    eventually(lambda: enclosed(run.pid, run.pid))
    cgroup = cgroup_of(run.pid)
    kill_daemon(hosts[0])
    (cgroup / "cgroup.kill").write_text("1")

    def is_gone_after_a_restart():
        """A daemon does not look while another on this kernel is looking."""
        hosts[1].tenure("restart")
        time.sleep(1)
        return not cgroup.exists()
    eventually(is_gone_after_a_restart)


@needs_cgroups
def test_an_unmarked_descendant_that_keeps_changing_its_pid_keeps_the_lease(cluster, hosts):
    run, _ = start_hopper(cluster, hosts[0], first=DROP_MARK)
    assert_held_while_it_hops(cluster, hosts[1], run)


@needs_cgroups
def test_a_descendant_that_a_manager_has_moved_keeps_the_lease(cluster, hosts, scope):
    run, hopper = start_hopper(cluster, hosts[0])
    move(hopper, scope)
    assert_held_while_it_hops(cluster, hosts[1], run)


@needs_cgroups
def test_and_a_moved_one_of_a_program_with_no_keeper(cluster, hosts, python, scope):
    (cluster.folder / "go-on").touch()
    holder = python(hosts[0], HOLD_AND_RUN, HOP, cluster.folder / "go-on")
    move(int(holder.stdout.readline()), scope)
    assert_held_while_it_hops(cluster, hosts[1], holder)


@needs_cgroups
def test_expiry_kills_an_unmarked_descendant_that_keeps_changing_its_pid(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [host] = cluster.join("alpha")
    run, _ = start_hopper(cluster, host, first=DROP_MARK)
    print(file=run.stdin, flush=True)
    for disk in cluster.disks[:2]:
        cluster.servers[disk].send_signal(signal.SIGSTOP)
    run.communicate(timeout=PATIENCE)  # Its output ends with the last of them.
    assert run.returncode == -signal.SIGKILL


@needs_cgroups
def test_a_daemon_that_resumes_after_the_expiry_kills_an_unmarked_descendant(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [host] = cluster.join("alpha")
    orphan = start_unmarked_orphan(cluster, host)
    host.daemon.kill()
    host.daemon.wait()
    time.sleep(10)

    host.start_daemon()
    eventually(lambda: not running(orphan))


@needs_cgroups
def test_a_holder_stays_under_the_cgroup_that_its_manager_chose(hosts, scope):
    first, second = scope / "first", scope / "second"
    first.mkdir()
    second.mkdir()
    holder, _ = start_raw_client(hosts[0], f"""
import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
open("{first}/cgroup.procs", "w").write("0")
client.acquire("a"); other = RawClient(sys.argv[1]); other.acquire("b"); print()
signal.sigwait([signal.SIGUSR1]); client.acquire("c"); print()""")

    def settle():  # Holders are enclosed in turn.
        later = hosts[0].hold(f"after-{len(hosts[0].cluster.processes)}")
        eventually(lambda: enclosed(later.pid, later.pid))

    settle()
    assert enclosed(holder.pid, holder.pid) and cgroup_of(holder.pid).parent == first
    move(holder.pid, second)
    holder.send_signal(signal.SIGUSR1)
    holder.stdout.readline()
    settle()
    assert cgroup_of(holder.pid) == second
    assert not hosts[1].gets("a")


@needs_cgroups
def test_a_child_from_before_the_holder_connected_is_left_out(cluster, hosts):
    run = cluster.start("sh", "-c", 'sleep 600 >&- & echo $!; exec "$@"', "sh",
                        cluster.bin_dir / "tenure", "run", "vm", "--", "sh", "-c",
                        "echo $$; exec sleep 600", env=hosts[0].environment, stdout=subprocess.PIPE)
    older, command = (cluster.adopt(run.stdout.readline()) for _ in range(2))
    eventually(lambda: enclosed(command, run.pid))
    run.kill()
    assert_held_until_killed(hosts[1], command)
    assert running(older)


def test_a_descendants_thread_that_outlives_its_leader_keeps_the_lease(cluster, hosts):
    run = hosts[0].start_tenure("run", "vm", "--", sys.executable, "-c", OUTLIVE_LEADER)
    command = cluster.adopt(run.stdout.readline())
    eventually(lambda: not running(command))
    run.kill()
    assert_held_until_killed(hosts[1], command)


def test_a_holders_thread_that_outlives_its_leader_keeps_the_lease(hosts):
    holder, _ = start_raw_client(hosts[0], "client.acquire('vm')" + OUTLIVE_LEADER)
    eventually(lambda: not running(holder.pid))
    assert_held_until_killed(hosts[1], holder.pid)


WRITE = """
import mmap, os, sys
os.closerange(3, 1000); print(os.getpid(), flush=True)
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, 4096))
"""


@pytest.fixture
def stalling_image(cluster):
    """A file whose writes make `stalled` and then wait for `go-on`, and cannot be interrupted."""
    folder = cluster.folder
    (folder / "mount").mkdir()
    stall = f"touch {folder}/stalled; until [ -e {folder}/go-on ]; do sleep 0.1; done; wc -c"
    server = cluster.start("nbdfuse", folder / "mount/image", "--command", "nbdkit", "-s", "eval",
                           "get_size=echo 1M", "pread=head -c $3 /dev/zero", f"pwrite={stall}")
    eventually(lambda: (folder / "mount/image").exists() or server.poll() is not None)
    if server.poll() is not None:
        pytest.skip("needs the right to mount with FUSE")
    yield folder / "mount/image"
    (folder / "go-on").touch()
    server.terminate()
    server.wait(PATIENCE)


def test_a_killed_writer_keeps_the_lease_while_it_is_stuck_in_its_write(
        cluster, hosts, stalling_image):
    run = hosts[0].start_tenure("run", "vm", "--image-disk", "0", "--",
                                sys.executable, "-c", WRITE, stalling_image)
    writer = cluster.adopt(run.stdout.readline())
    eventually((cluster.folder / "stalled").exists)
    run.kill()
    os.kill(writer, signal.SIGKILL)
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS) and running(writer)
    (cluster.folder / "go-on").touch()
    assert hosts[1].gets("vm", wait=PATIENCE)


@needs_cgroups
def test_an_orphan_that_is_started_right_after_the_grant_keeps_the_lease(cluster, hosts, python):
    """As `sudo qemu-system-x86_64 -daemonize`: sudo closes the socket and resets the limit, and
    the program forks. It never changes its cgroup."""
    leases = [f"vm-{n}" for n in range(20)]
    holders = [python(hosts[0], """
        import subprocess
        print()
        input()
        client.acquire(sys.argv[1])
        subprocess.run(["prlimit", "--locks=0", "sh", "-c", "sleep 600 >&- & echo $!"])
        input()
        """, lease) for lease in leases]
    for holder in holders:
        holder.stdout.readline()
    for holder in holders:
        print(file=holder.stdin, flush=True)
    orphans = [cluster.adopt(holder.stdout.readline()) for holder in holders]
    assert all(enclosed(orphan, holder.pid) for orphan, holder in zip(orphans, holders))
    for holder in holders:
        holder.kill()
    assert not hosts[1].gets(leases[0], wait=WRONG_RELEASE_SHOWS)
    assert [lease for lease in leases if hosts[1].gets(lease)] == []
