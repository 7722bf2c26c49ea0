"""Saves and restores whose steps come twice, late or at once."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from hypervisors import guest, lease
from lab import is_running, wait_until
from save_stories import NOTES, SAVED
from steps import start, turns, with_leases

CHANGED = "has changed since the guest was saved"
UNDATED = "lacks the date of the guest's last save"


def run_once(site, host):
    start(site, host)
    host.virsh("destroy", "vm")


def hold_up(host, operation):
    """A site's hook, ahead of Tenure's. Its next run lasts until the result is unlinked."""
    host.add_hook("site", f'[ "$2" = {operation} ] && mkdir /run/once || exit 0\n'
                          "touch /run/waiting; while [ -e /run/waiting ]; do sleep 0.1; done")
    return host.file("/run/waiting")


def test_a_restore_that_follows_hard_on_a_refused_one_is_checked_too(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED)
    run_once(site, beta)
    waiting = hold_up(alpha, "start")
    alpha.add_hook("witness", '[ "$2" != restore ] || echo >>/run/restores')
    with ThreadPoolExecutor() as pool:
        calls = [pool.submit(alpha.refusal, "restore", SAVED)]
        wait_until(waiting.exists, "the first restore")
        calls.append(pool.submit(alpha.refusal, "restore", SAVED))
        wait_until(lambda: alpha.file("/run/restores").read_text() == "\n\n", "the second")
        waiting.unlink()
    assert all(CHANGED in call.result() for call in calls)
    assert turns(site.boot) == ["alpha", "beta"]


@with_leases
def test_an_old_file_is_not_taken_for_a_new_one_that_is_open_too(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    for file in SAVED + ".old", SAVED:
        start(site, alpha)
        alpha.virsh("save", "vm", file)
    waiting = hold_up(alpha, "restore")
    with ThreadPoolExecutor() as pool:
        new = pool.submit(alpha.attempt, "restore", SAVED)
        wait_until(waiting.exists, "the new file to be open")
        old = alpha.attempt("restore", SAVED + ".old")
        waiting.unlink()
    assert UNDATED in old.stderr
    assert new.result().returncode == 0


@with_leases
def test_a_save_that_fails_beside_another_does_not_renew_its_old_file(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED + ".old")
    start(site, alpha)
    qemu = alpha.qemu_pid("vm")
    os.kill(qemu, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        saved = pool.submit(alpha.virsh, "save", "vm", SAVED)
        status = alpha.file("/run/libvirt/qemu/vm.xml")
        wait_until(lambda: "async='save'" in status.read_text(), "the first save")
        failed = pool.submit(alpha.refusal, "save", "vm", SAVED + ".old")
        time.sleep(1)
        os.kill(qemu, signal.SIGCONT)
    saved.result(), failed.result()
    assert UNDATED in alpha.refusal("restore", SAVED + ".old")
    alpha.virsh("restore", SAVED)


@with_leases
@pytest.mark.parametrize("options", [[], ["--paused"]], ids=["ran", "never-ran"])
@pytest.mark.parametrize("moves", [True, False], ids=["moves", "stays"])
def test_a_late_hook_changes_nothing_for_a_save(defined_site, options, moves):
    site = defined_site
    alpha, beta, _ = site.hosts
    alpha.virsh("create", *options, xml=site.vm)
    waiting = hold_up(alpha, "stopped")
    with ThreadPoolExecutor() as pool:
        saved = pool.submit(alpha.virsh, "managedsave", "vm")
        wait_until(waiting.exists, "the hook")
        time.sleep(6)  # The offers have closed.
        if moves:
            run_once(site, beta)
        waiting.unlink()
    saved.result()
    if moves:
        assert CHANGED in alpha.refusal("start", "vm")
    else:
        alpha.virsh("start", "vm")


@with_leases
@pytest.mark.parametrize("moves", [True, False], ids=["moves", "stays"])
def test_a_libvirtd_that_died_in_a_save_does_not_note_it_again(defined_site, moves):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    pid = int(alpha.file("/run/libvirtd.pid").read_text())
    supervisor = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    waiting = hold_up(alpha, "stopped")
    with ThreadPoolExecutor() as pool:
        pool.submit(alpha.attempt, "managedsave", "vm")
        wait_until(waiting.exists, "the hook")
        os.kill(supervisor, signal.SIGSTOP)
        os.kill(pid, signal.SIGKILL)
    if moves:
        run_once(site, beta)
    os.kill(supervisor, signal.SIGCONT)
    wait_until(lambda: not alpha.file("/run/libvirt/qemu/vm.xml").exists(), "the second hook")
    waiting.unlink()
    if moves:
        assert CHANGED in alpha.refusal("start", "vm")
    else:
        alpha.virsh("start", "vm")
        assert alpha.virsh("domstate", "vm", "--reason") == "running (restored)"


@with_leases
@pytest.mark.parametrize("when", ["before", "as it begins", "as it ends", "stall"])
def test_a_save_rides_out_a_restart_of_the_daemon_or_a_stall(defined_site, when):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    qemu = alpha.qemu_pid("vm")
    status = alpha.file("/run/libvirt/qemu/vm.xml")
    with ThreadPoolExecutor() as pool:
        if when == "before":
            line = site.lab.do("kill_daemon", hosts=[0], for_=4)
        if when == "as it begins":
            os.kill(qemu, signal.SIGSTOP)
        saved = pool.submit(alpha.virsh, "managedsave", "vm")
        if when == "as it begins":
            wait_until(lambda: "async='save'" in status.read_text(), "the save")
            line = site.lab.do("kill_daemon", hosts=[0], for_=4)
            os.kill(qemu, signal.SIGCONT)
        wait_until(lambda: not is_running(qemu), "QEMU to end")
        if when == "as it ends":
            line = site.lab.do("kill_daemon", hosts=[0], for_=4)
        if when == "stall":
            time.sleep(0.8)
            line = site.lab.do("stall", disks=[0, 1, 2], for_=9)
    saved.result()
    site.lab.wait_for("fault", line=line, state="off")
    wait_until(lambda: alpha.tenure("status").returncode == 0, "the daemon")
    alpha.virsh("start", "vm")
    site.boot.await_writes(alpha)


@with_leases
def test_a_guest_that_never_ran_resumes_after_a_save_that_failed(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    alpha.virsh("create", "--paused", xml=site.vm)
    alpha.refusal("save", "vm", "/missing/vm.saved")
    alpha.virsh("resume", "vm")
    site.boot.await_writes(alpha)
    assert not alpha.lease("guests/vm")["offered"]


@with_leases
def test_autostart_checks_a_managed_save(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("autostart", "vm")
    alpha.virsh("managedsave", "vm")
    run_once(site, beta)
    alpha.file("/run/libvirt/qemu/autostarted").unlink()
    alpha.crash_libvirtd()
    wait_until(lambda: CHANGED in alpha.log(), "the refusal")
    assert turns(site.boot) == ["alpha", "beta"]


@with_leases
@pytest.mark.parametrize("options", [[], ["--bypass-cache"]], ids=["cached", "direct"])
def test_a_compressed_save_is_checked(defined_site, options):
    site = defined_site
    alpha, beta, _ = site.hosts
    with open(alpha.file("/etc/libvirt/qemu.conf"), "a") as settings:
        print('save_image_format = "gzip"', file=settings)
    alpha.crash_libvirtd()
    lun = site.lun("a", size=1 << 20)
    alpha.virsh("create", xml=guest("vm", lun.disk(), lease("vm")).replace(">32<", ">2048<"))
    alpha.virsh("save", "vm", SAVED)
    alpha.virsh("restore", SAVED)
    alpha.virsh("save", "vm", SAVED)
    lun.write(beta, 0, b"new")
    alpha.refusal("restore", SAVED, *options)
    assert "its saved memory could corrupt its disks" in alpha.log()


@with_leases
def test_a_restore_whose_file_has_been_read_and_closed_is_refused(defined_site):
    """A save of this size fits in the pipe from libvirtd's helper."""
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED)
    run_once(site, beta)
    alpha.refusal("restore", SAVED, "--bypass-cache")
    assert "its saved memory could corrupt its disks" in alpha.log()
    assert turns(site.boot) == ["alpha", "beta"]


@with_leases
def test_the_operators_word_lapses_at_a_boot(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED)
    alpha.file(NOTES + "/vm.trusted").touch()
    run_once(site, alpha)
    assert CHANGED in alpha.refusal("restore", SAVED)
