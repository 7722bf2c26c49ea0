"""The packages' scripts, beside a stand-in for systemctl, while tenured is being stopped."""

import os
import subprocess

import pytest
from conftest import ROOT
from small_cluster import PATIENCE, eventually


def stand_in(folder, name, script):
    (folder / name).write_text(f"#!/bin/sh\n{script}\n")
    (folder / name).chmod(0o755)
    return f"{folder}:{os.environ['PATH']}"


def stop_daemon(host, state, seconds, tenure=None):
    cluster = host.cluster
    path = stand_in(cluster.folder, "systemctl", f"echo >>{cluster.folder}/asked; echo {state}")
    return cluster.start(ROOT / "packaging/systemd/stop-daemon",
                         tenure or cluster.bin_dir / "tenure", seconds,
                         env={**host.environment, "MAINPID": str(host.daemon.pid), "PATH": path})


def await_rounds(cluster, count):
    (cluster.folder / "asked").write_text("")
    eventually(lambda: len((cluster.folder / "asked").read_text()) > count)


def rescue(host, lease, script="echo $$; exec cat"):
    guest = host.cluster.start(
        host.cluster.bin_dir / "tenure", "run", lease, "--", "sh", "-c", script,
        env={**host.environment, "TENURE_RESCUE": "1"}, stdin=subprocess.PIPE,
        stdout=subprocess.PIPE)
    host.cluster.adopt(guest.stdout.readline())
    return guest


def test_only_a_shutdown_ends_the_guests_that_tenure_ha_started_here(cluster, hosts):
    alpha, beta = hosts
    guest, elsewhere, other = rescue(alpha, "vm"), rescue(beta, "far"), alpha.hold("other")
    stop = stop_daemon(alpha, "running", 0)
    await_rounds(cluster, 3)
    assert guest.poll() is None
    stop.kill()

    stop_daemon(alpha, "stopping", 600)
    guest.wait(PATIENCE)
    await_rounds(cluster, 1)
    assert elsewhere.poll() is None and other.poll() is None
    other.stdin.close()
    assert alpha.daemon.wait(PATIENCE) == 0


def test_one_that_does_not_end_is_killed(hosts):
    rescue(hosts[0], "vm", "trap '' TERM; echo $$; exec cat")
    stop_daemon(hosts[0], "stopping", 1)
    assert hosts[0].daemon.wait(PATIENCE) == 0


def test_a_shutdown_finds_a_mount_among_many_leases(cluster, hosts):
    """A real mount would hold up other tests' daemons, so the lease's row is reworded."""
    alpha, beta = hosts
    alpha.hold("mounted")
    beta.hold(*(f"vm{n}" for n in range(40)))
    stand_in(cluster.folder, "umount", f'echo "$@" >{cluster.folder}/unmounted')
    stand_in(cluster.folder, "reworded", f'{cluster.bin_dir}/tenure "$@" | '
             "sed '/^mounted /s|$|; waits for /dev/none, which its holder mounted|'")
    (cluster.folder / "unmounted").touch()
    stop_daemon(alpha, "stopping", 0, cluster.folder / "reworded")
    eventually(lambda: "/dev/none" in (cluster.folder / "unmounted").read_text())


@pytest.mark.parametrize("stopping", [False, True])
@pytest.mark.parametrize("package, step", [("tenure", "run_new_programs"),
                                           ("tenure-libvirt", "restart_users libvirtd lvmlockd")])
def test_an_upgrade_restarts_nothing_while_a_stop_waits(tmp_path, package, step, stopping):
    jobs = "7 tenured.service stop running" if stopping else ""
    stand_in(tmp_path, "systemctl", f'[ "$1" != list-jobs ] || echo {jobs}')
    stand_in(tmp_path, "lvmlockctl", "echo VG guests lock_type=sanlock; echo LS sanlock lvm_guests")
    stand_in(tmp_path, "vgchange", 'echo "$@"')
    path = stand_in(tmp_path, "deb-systemd-invoke", 'echo "$@"')
    done = subprocess.run(["sh", "-c", f". debian/{package}.postinst; {step}"], cwd=ROOT,
                          env={"PATH": path}, capture_output=True, text=True, check=True)
    assert ("try-restart" in done.stdout) != stopping
    assert ("try-restart lvmlockd" in done.stdout) == (package == "tenure-libvirt" and not stopping)
    assert done.stdout.endswith("--lock-start guests\n") == (package == "tenure-libvirt")
