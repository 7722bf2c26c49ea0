"""`tenure run` keeps its lease for a guest that its script starts, however it is interrupted."""

import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from libvirtd_files import QEMUS_USER, Libvirtd, Qemu, uuid_of
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, Host, eventually, running
from test_users import needs_root

# Its guest is active while the file `starting` is there, and it hangs while `hung` is.
VIRSH = """#!/bin/sh
cd "$(dirname "$0")/../.."
[ -e asked ] && echo "$@" >>asked
echo "domid: option 1 is as VIRSH_DEBUG=0 shows it"
[ -e hung ] && exec sleep 600
[ -e starting ] && echo 7 || echo -
"""


@pytest.fixture
def libvirtd(cluster):
    cluster.format()
    libvirtd = Libvirtd(Host(cluster, "alpha"), "")
    libvirtd.configure(locking=False)
    libvirtd.define("vm")
    (virsh := libvirtd.root / "usr/bin/virsh").parent.mkdir(parents=True)
    virsh.write_text(VIRSH)
    virsh.chmod(0o755)
    (libvirtd.root / "run/libvirtd.pid").write_text(str(cluster.start("sleep", "600").pid))
    libvirtd.host.start_daemon(under=["env", f"TENURE_LIBVIRT_ROOT={libvirtd.root}"])
    libvirtd.host.await_event()
    return libvirtd


def hold(host):
    return host.hold("vm", "--wait", str(PATIENCE))


def check_kept_for(qemu, host):
    assert not host.gets("vm", wait=WRONG_RELEASE_SHOWS)
    qemu.process.kill()
    assert host.gets("vm", wait=PATIENCE)


@needs_root
def test_the_daemon_follows_a_qemu_of_another_user(cluster, libvirtd):
    """The keeper is killed too. The QEMU changes its user last, as root may lack the right to mark
    another user's process."""
    run = hold(libvirtd.host)
    code = f"import os; print(); input(); os.setuid({QEMUS_USER}); print(); input()"
    process = cluster.start(sys.executable, "-uc", code, "-name", "guest=vm,",
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    qemu = Qemu(libvirtd.root / "run/libvirt/qemu", "vm", process, [])
    run.stdin.close()
    assert 'waiting for guest "vm"' in run.stderr.readline()
    assert resource.prlimit(process.pid, 10) == resource.prlimit(run.pid, 10)
    qemu.tell("")
    assert process.stdout.readline()
    os.kill(int(Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text()), signal.SIGKILL)
    run.kill()
    check_kept_for(qemu, libvirtd.host)


def test_the_guest_keeps_the_lease_of_a_run_that_was_killed_before_its_command_ended(libvirtd):
    run = hold(libvirtd.host)
    qemu = libvirtd.start("vm")
    libvirtd.start("unrelated")
    run.kill()
    run.wait()
    run.stdin.close()
    eventually(lambda: not running(run.command))
    check_kept_for(qemu, libvirtd.host)


def test_so_does_one_that_a_background_process_starts_after_its_run_has_gone(cluster, libvirtd):
    run = libvirtd.host.start_tenure("run", "vm", "--wait", str(PATIENCE), "--",
                                     "sh", "-c", "sleep 600 & echo $!")
    starter = cluster.adopt(run.stdout.readline())
    assert any("that it left running" in line for line in run.stderr)
    run.terminate()
    run.wait(PATIENCE)
    qemu = libvirtd.start("vm")
    os.kill(starter, signal.SIGKILL)
    check_kept_for(qemu, libvirtd.host)


@pytest.mark.parametrize("state", ["starting", "hung"])
def test_and_one_that_libvirtd_was_starting_when_the_command_was_stopped(libvirtd, state):
    """The command's own request may have made systemd start libvirtd."""
    pid_file = libvirtd.root / "run/libvirtd.pid"
    hidden = pid_file.rename(libvirtd.root / "hidden")
    run = hold(libvirtd.host)
    hidden.rename(pid_file)
    (libvirtd.root / state).touch()
    run.terminate()
    assert "waiting for libvirtd" in run.stderr.readline()
    qemu = libvirtd.start("vm")
    assert 'waiting for guest "vm"' in run.stderr.readline()
    (libvirtd.root / state).unlink()
    check_kept_for(qemu, libvirtd.host)
    assert run.wait(PATIENCE) == 128 + signal.SIGTERM


@pytest.mark.parametrize("guest, run_stays", [("vm", True), ("vm", False), ("unnamed", True)])
def test_and_its_next_qemu_after_a_revert(libvirtd, guest, run_stays):
    run = hold(libvirtd.host)
    first = libvirtd.start(guest)
    run.stdin.close()
    assert "waiting for guest" in run.stderr.readline()
    if not run_stays:
        run.kill()
    (libvirtd.root / "starting").touch()
    first.process.kill()
    assert not libvirtd.host.gets("vm", wait=WRONG_RELEASE_SHOWS)
    second = libvirtd.start(guest)
    assert not libvirtd.host.gets("vm", wait=WRONG_RELEASE_SHOWS)
    second.process.kill()
    (libvirtd.root / "starting").unlink()
    assert libvirtd.host.gets("vm", wait=PATIENCE)


def test_a_run_that_gives_another_runs_guest_its_next_qemu_keeps_its_own_lease(libvirtd):
    host = libvirtd.host
    older = hold(host)
    first = libvirtd.start("vm")
    older.stdin.close()
    assert "waiting for guest" in older.stderr.readline()
    newer = host.hold("new/vm", "--wait", str(PATIENCE))
    (libvirtd.root / "starting").touch()
    first.process.kill()
    second = libvirtd.start("vm")
    assert not host.gets("vm", wait=WRONG_RELEASE_SHOWS)
    newer.stdin.close()
    assert "waiting for guest" in newer.stderr.readline()
    (libvirtd.root / "starting").unlink()
    second.process.kill()
    assert host.gets("vm", wait=PATIENCE) and host.gets("new/vm", wait=PATIENCE)


@needs_root
@pytest.mark.parametrize("deed", ["resumes", "starts"])
def test_so_does_one_whose_guest_has_another_runs_mark(libvirtd, deed):
    host = libvirtd.host
    older = hold(host)
    if deed == "starts":
        newer = host.hold("new/vm", "--wait", str(PATIENCE))
    qemu = libvirtd.start("vm")
    older.stdin.close()
    assert "waiting for guest" in older.stderr.readline()
    if deed == "resumes":
        qemu.save("paused")
        newer = host.hold("new/vm", "--wait", str(PATIENCE))
        qemu.save("running")
    newer.stdin.close()
    assert "waiting for guest" in newer.stderr.readline()
    assert resource.prlimit(qemu.process.pid, 10) == resource.prlimit(older.pid, 10)
    qemu.process.kill()
    assert host.gets("vm", wait=PATIENCE) and host.gets("new/vm", wait=PATIENCE)


@needs_root
def test_and_one_whose_lease_is_the_uuid_of_a_transient_guest(libvirtd):
    host, lease = libvirtd.host, str(uuid_of("transient")).upper()
    (libvirtd.root / "starting").touch()
    run = host.start_tenure("run", lease, "--wait", str(PATIENCE), "--", "false", "virsh")
    assert any("waiting for libvirtd" in line for line in run.stderr)
    qemu = libvirtd.start("transient")
    assert 'waiting for guest "transient"' in run.stderr.readline()
    (libvirtd.root / "starting").unlink()
    run.kill()
    assert not host.gets(lease, wait=WRONG_RELEASE_SHOWS)
    qemu.process.kill()
    assert host.gets(lease, wait=PATIENCE)


def test_a_start_that_fails_frees_the_lease_even_after_a_second_signal(libvirtd):
    run = hold(libvirtd.host)
    (libvirtd.root / "starting").touch()
    run.terminate()
    assert "waiting for libvirtd" in run.stderr.readline()
    run.terminate()
    run.wait(PATIENCE)
    assert not libvirtd.host.gets("vm", wait=WRONG_RELEASE_SHOWS)
    (libvirtd.root / "starting").unlink()
    assert libvirtd.host.gets("vm", wait=PATIENCE)


def test_libvirtd_is_asked_only_after_a_failure_that_may_have_left_a_start(cluster, libvirtd):
    """One that runs the command as its hook could not answer."""
    host, wait = libvirtd.host, ["--wait", str(PATIENCE)]
    (asked := libvirtd.root / "asked").touch()
    libvirtd.define("older")
    libvirtd.start("older")
    for lease, command, status in ("vm", "true", 0), ("backup", "false", 1), ("older", "false", 1):
        assert host.tenure("run", lease, *wait, "--", command).returncode == status
    hook = ["sh", "-c", 'echo $$ >"$0"; "$@"; exit', libvirtd.root / "run/virtqemud.pid"]
    assert subprocess.call([*hook, cluster.bin_dir / "tenure", "run", "vm", *wait, "--", "false"],
                           env=host.environment) == 1
    by_uuid = f"backup/{uuid_of('older')}"
    assert host.tenure("run", by_uuid, *wait, "--", "false", "virsh").returncode == 1
    assert not asked.read_text()
    assert host.tenure("run", "transient", *wait, "--", "false", "virsh").returncode == 1
    assert asked.read_text().endswith(" transient\n")


class FreedUnderItsGuest(AssertionError):
    pass


@pytest.mark.xfail(reason="R100", strict=True, raises=FreedUnderItsGuest)
def test_a_guest_that_has_no_mark_keeps_the_lease_of_a_killed_keeper(libvirtd):
    host = libvirtd.host
    run = hold(host)
    first = libvirtd.start("vm")
    run.stdin.close()
    assert "waiting for guest" in run.stderr.readline()
    keeper = int(Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text())
    (libvirtd.root / "starting").touch()
    first.process.kill()
    libvirtd.start("vm")
    run.kill()
    run.wait()
    os.kill(keeper, signal.SIGKILL)
    if host.gets("vm", wait=PATIENCE):
        raise FreedUnderItsGuest
