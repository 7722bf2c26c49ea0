"""Whether a guest has ended, where a mount or an absent daemon makes that hard to tell."""

import contextlib
import os
import signal
import subprocess

import pytest
from libvirtd_files import LostClient
from small_cluster import PATIENCE, eventually, running
from test_ended_guests import lost_after, mount  # noqa: F401
from test_rescues import START, Start
from test_users import needs_root

# flake8: noqa: F811


class Misjudged(Exception):
    """The bug itself, as opposed to a failure of the set-up."""


@needs_root
@pytest.mark.parametrize("shell", [
    pytest.param([], id="mount"),
    pytest.param(["sh", "-c", '"$@"; exit', "-"], id="script")])
def test_a_mount_that_is_the_guest_is_lost_with_its_host(cluster, tmp_path, mount, shell):
    def run(host, definition):
        done = host.tenure("run", "volume", "--wait", "30", "--definition", definition, "--",
                           *shell, *mount)
        assert done.returncode == 0 and "to be unmounted" in done.stderr

    if "volume" not in lost_after(cluster, tmp_path, run):
        raise Misjudged


@needs_root
@pytest.mark.xfail(strict=True, raises=Misjudged, reason="R162")
def test_but_not_one_that_the_script_of_an_ended_guest_has_left(cluster, tmp_path, mount):
    def run(host, definition):
        done = host.tenure("run", "vm", "--wait", "30", "--definition", definition, "--",
                           "sh", "-ec", '"$@"; sleep 1; exit', "-", *mount)
        assert done.returncode == 0 and "to be unmounted" in done.stderr

    if "vm" in lost_after(cluster, tmp_path, run):
        raise Misjudged


def await_the_keepers_word(host):
    eventually(lambda: "has left nothing but a mount" in host.log(), 4 * PATIENCE)


@needs_root
def test_a_guest_that_ends_after_its_run_beside_a_mount_is_not_lost(cluster, tmp_path, mount):
    def stop(host, definition):
        run = host.start_tenure("run", "vm", "--wait", "30", "--definition", definition, "--",
                                "sh", "-ec", '"$@"; sleep 600 & echo $!', "-", *mount)
        guest = cluster.adopt(run.stdout.readline())
        assert any("that it left running" in line for line in run.stderr)
        run.terminate()
        eventually(lambda: run.poll() is not None)
        os.kill(guest, signal.SIGTERM)
        eventually(lambda: not os.path.exists(f"/proc/{guest}"))
        await_the_keepers_word(host)

    if "vm" in lost_after(cluster, tmp_path, stop):
        raise Misjudged


@needs_root
def test_a_run_that_leaves_a_mount_exits_while_the_daemon_is_away(hosts, mount):
    host = hosts[0]
    run = host.start_tenure("run", "vm", "--wait", "30", "--",
                            "sh", "-ec", '"$@"; echo mounted; cat', "-", *mount)
    assert run.stdout.readline() == "mounted\n"
    host.daemon.kill()
    host.daemon.wait()
    run.stdin.close()
    assert any("to be unmounted" in line for line in run.stderr)
    assert run.wait(PATIENCE) == 0


@needs_root
def test_and_the_next_daemon_learns_that_its_guest_has_ended(cluster, tmp_path, mount):
    def stop(host, definition):
        run = host.start_tenure("run", "vm", "--wait", "30", "--definition", definition, "--",
                                "sh", "-ec", '"$@"; echo mounted; cat; false', "-", *mount)
        assert run.stdout.readline() == "mounted\n"
        host.daemon.kill()
        host.daemon.wait()
        assert "to be unmounted" in run.communicate(timeout=2 * PATIENCE)[1]
        host.start_daemon()
        await_the_keepers_word(host)

    assert lost_after(cluster, tmp_path, stop) == ["witness"]


@needs_root
@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="R470")
def test_a_rescuers_run_that_leaves_a_mount_exits_too(cluster, tmp_path, mount):
    start = Start(cluster, tmp_path)
    host = start.host
    with contextlib.closing(LostClient(host.socket)) as client:
        [(_, generation, *_)] = client.ask_about(client.LIST_RESCUES)[4]
    host.environment = {**host.environment, "TENURE_LEASE": "vm", "TENURE_RESCUE": str(generation)}
    run = host.start_tenure("run", "vm", "--wait", "30", "--",
                            "sh", "-ec", '"$@"; echo mounted; cat', "-", *mount)
    assert run.stdout.readline() == "mounted\n"
    host.daemon.kill()
    host.daemon.wait()
    run.stdin.close()
    assert any("to be unmounted" in line for line in run.stderr)
    run.wait(8)


def test_a_rescued_guest_whose_holder_has_only_the_socket_stays_stopped(cluster, tmp_path):
    elsewhere = 'ln "$TENURE_SOCKET" "$TENURE_SOCKET-2"\nTENURE_SOCKET="$TENURE_SOCKET-2" "$1" run'
    start = Start(cluster, tmp_path, script=START.replace('"$1" run', elsewhere))
    start.launch()
    start.host.daemon.kill()
    start.host.daemon.wait()
    start.succeed()
    os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
    (tmp_path / "runs").unlink()
    eventually(lambda: not running(int((tmp_path / "guest").read_text())))
    start.host.start_daemon()
    log = tmp_path / "log"
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    if "failed to start" in log.read_text():
        raise Misjudged
