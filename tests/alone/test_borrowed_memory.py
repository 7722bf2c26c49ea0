"""A task that reads a holder's files in /proc takes over the wait for its AIO and its rings."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from sanlock_driver import Guest, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually, running, sees_kernel_threads
from test_late_writes import assert_held_until_written, image, start_writing, turn  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_users import needs_root

pytestmark = [needs_root, pytest.mark.skipif(
    not sees_kernel_threads() or os.uname().machine != "x86_64",
    reason="needs the host's PID namespace, and x86-64's system calls")]

HERE = Path(__file__).parent


def writer(script, image):  # noqa: F811
    return [sys.executable, HERE / script, image.path]


def start_reading(cluster, pid):
    reader = cluster.start(sys.executable, HERE / "slow_read.py", pid, stdin=subprocess.PIPE,
                           stdout=subprocess.PIPE)
    assert reader.stdout.readline()
    return reader


def waits_for(host, lease):
    return host.status(lease)["leases"][0].get("waits_for", "")


@pytest.mark.parametrize("script", ["aio_write.py", "ring_write.py"])
def test_a_lease_waits_for_the_reader_and_then_for_the_write(
        cluster, hosts, image, script):  # noqa: F811
    alpha, beta = hosts
    run, command = start_writing(alpha, writer(script, image))
    reader = start_reading(cluster, command)
    run.kill()
    os.kill(command, signal.SIGKILL)
    eventually(lambda: not running(command))
    assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
    eventually(lambda: f"process {reader.pid} " in waits_for(alpha, "vm"))
    reader.stdin.close()
    assert_held_until_written(beta, image)


def test_so_it_does_for_a_debugger_that_never_sleeps(cluster, hosts, image):  # noqa: F811
    """R103."""
    alpha, beta = hosts
    run, command = start_writing(alpha, writer("aio_write.py", image))
    on_one_cpu = ["taskset", "-c", max(os.sched_getaffinity(0))]
    debugger = cluster.start(*on_one_cpu, sys.executable, HERE / "long_copy.py", command)
    while os.sched_getscheduler(debugger.pid) != os.SCHED_IDLE:
        assert debugger.poll() is None
    hog = cluster.start(*on_one_cpu, "sh", "-c", "while :; do :; done")
    eventually(lambda: "process_vm_rw" in Path(f"/proc/{debugger.pid}/stack").read_text())
    run.kill()
    os.kill(command, signal.SIGKILL)
    eventually(lambda: not running(command))
    assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
    hog.kill()
    assert_held_until_written(beta, image)


def test_a_guests_lease_waits_for_a_reader_that_is_left_with_its_aio(
        cluster, hosts, library, image):  # noqa: F811
    alpha, beta = hosts
    qemu = cluster.start("sh", "-c", 'read go; exec "$@"', "sh", *writer("aio_write.py", image),
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    guest = Guest(library, alpha.socket, qemu, [resource("vm")], None)
    guest.resume()
    print(file=qemu.stdin, flush=True)
    qemu.stdout.readline()
    reader = start_reading(cluster, qemu.pid)
    guest.destroy()
    reader.stdin.close()
    eventually(lambda: f"process {reader.pid} " in waits_for(alpha, "guests/vm"))
    assert_held_until_written(beta, image, "guests/vm")


def kill_a_holder(host):
    holder = host.hold("vm")
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)


def test_a_process_that_waits_for_its_own_aio_holds_up_no_other(
        cluster, hosts, image):  # noqa: F811
    other = cluster.start(*writer("aio_write.py", image), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE)
    other.stdout.readline()
    other.kill()
    kill_a_holder(hosts[0])
    assert hosts[1].gets("vm", wait=PATIENCE) and not image.written()


def test_a_reader_that_is_stuck_on_a_living_process_holds_up_nothing(
        cluster, hosts, image):  # noqa: F811
    start_reading(cluster, cluster.start("sleep", "1000").pid)
    kill_a_holder(hosts[0])
    assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.parametrize("work", ["pass", "os.pread(file, 1, 0)"])
def test_a_task_that_never_sleeps_and_never_closes_the_file_holds_up_nothing(
        cluster, hosts, image, work):  # noqa: F811
    ended = cluster.start("sleep", "1000")
    spinner = cluster.start(
        sys.executable, "-c", f"import os\nfile = os.open('/proc/{ended.pid}/mem', os.O_RDONLY)\n"
        f"print(flush=True); input()\nwhile True: {work}", stdin=subprocess.PIPE,
        stdout=subprocess.PIPE)
    spinner.stdout.readline()
    ended.kill()
    ended.wait()
    print(file=spinner.stdin, flush=True)
    kill_a_holder(hosts[0])
    assert hosts[1].gets("vm", wait=PATIENCE) and spinner.poll() is None
