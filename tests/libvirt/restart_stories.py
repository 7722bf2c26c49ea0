"""Guests while libvirtd or tenured is down, and after it has restarted."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypervisors import LOCK_MANAGER, QEMU_CONF, disk, guest, lease
from lab import is_running, wait_until
from steps import (HELD_BY, REFUSED, always_starting, assert_kept_out, migrating, migration, start,
                   with_leases)


def test_no_guest_resumes_or_starts_while_the_daemon_is_down(site):
    alpha, _, _ = site.hosts
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    site.lab.do("kill_daemon", hosts=[0])

    assert REFUSED in alpha.refusal("resume", "vm")
    assert alpha.state("vm") == "paused"
    assert "Tenure: " in alpha.refusal("create", xml=guest("new", disk(site.data), lease("new")))
    assert site.data.writers() == []


def test_a_restart_of_libvirtd_loses_nothing(site):
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    with always_starting(site, gamma):
        alpha.crash_libvirtd()
        alpha.virsh("suspend", "vm")
        alpha.crash_libvirtd()
        alpha.virsh("resume", "vm")
        site.boot.await_writes(alpha)
        alpha.crash_libvirtd()
        alpha.virsh(*migration(beta))
        site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_a_restart_of_tenured_loses_nothing(site):
    alpha, beta, gamma = site.hosts

    def crash_daemon():
        before = len(site.lab.history().all("resumed"))
        site.lab.do("kill_daemon", hosts=[0], for_=0.5)
        wait_until(lambda: len(site.lab.history().all("resumed")) > before, "the daemon to resume")

    start(site, alpha)
    with always_starting(site, gamma):
        crash_daemon()
        alpha.virsh("suspend", "vm")
        crash_daemon()
        alpha.virsh("resume", "vm")
        site.boot.await_writes(alpha)
        crash_daemon()
        alpha.virsh(*migration(beta))
        site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_a_pause_that_misses_the_daemon_keeps_the_lease_held(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    site.lab.do("kill_daemon", hosts=[0], for_=8)
    alpha.virsh("suspend", "vm")
    assert REFUSED in alpha.refusal("resume", "vm")

    site.lab.wait_for("resumed")
    assert_kept_out(site, beta, HELD_BY)
    alpha.virsh("resume", "vm")
    site.boot.await_writes(alpha)


@with_leases
def test_a_reboot_does_not_kill_a_guest_while_the_daemon_restarts(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    qemu = alpha.qemu_pid("vm")
    site.lab.do("kill_daemon", hosts=[0], for_=4)
    alpha.virsh("reboot", "vm")
    site.lab.wait_for("resumed")
    assert is_running(qemu)


@pytest.mark.parametrize("end", ["source", "destination"])
@with_leases
def test_a_guest_survives_post_copy_while_a_daemon_restarts(defined_site, end):
    site = defined_site
    alpha, beta, _ = site.hosts
    for host in alpha, beta:  # Only root may use userfaultfd here.
        host.file("/etc/libvirt/qemu.conf").write_text(QEMU_CONF + LOCK_MANAGER + 'user = "root"\n')
        host.crash_libvirtd()
    start(site, alpha, site.vm.replace(">32<", ">4096<"))  # So that the first pass takes a while.
    with ThreadPoolExecutor() as pool:
        migrated = pool.submit(alpha.attempt,
                               *migration(beta, "--live", "--postcopy", "--bandwidth", "1"))
        wait_until(lambda: migrated.done()
                   or "Data processed" in alpha.attempt("domjobinfo", "vm").stdout, "the copy")
        site.lab.do("kill_daemon", hosts=[0 if end == "source" else 1], for_=3)
        alpha.virsh("migrate-postcopy", "vm")
        migrated.result()
    states = [host.virsh("domstate", "vm", "--reason") for host in (alpha, beta)]
    assert any(state.startswith("running") for state in states), states


@with_leases
def test_a_guest_that_arrives_paused_resumes_though_its_sources_daemon_restarted(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    with migrating(alpha, beta, "--live", "--suspend"):
        site.lab.do("kill_daemon", hosts=[0], for_=4)
    site.lab.wait_for("resumed")
    beta.virsh("resume", "vm")


@with_leases
def test_a_guest_is_still_known_if_libvirtd_dies_in_a_pivot(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    old, new = site.lun("a"), site.lun("b")
    alpha.virsh("create", xml=guest("vm", old.disk(), lease("vm")))
    alpha.virsh("blockcopy", "vm", "vda", new.path, "--blockdev", "--raw", "--reuse-external",
                "--transient-job", "--wait")
    site.lab.do("stall", disks=[0], for_=20)
    with ThreadPoolExecutor() as pool:
        pool.submit(alpha.attempt, "blockjob", "vm", "vda", "--pivot")
        time.sleep(5)
        alpha.crash_libvirtd()
    assert alpha.state("vm") == "running"


def test_a_guest_is_copied_back_and_forth_at_once(defined_site):
    """The release of each old image is still under way."""
    site = defined_site
    alpha, beta, _ = site.hosts
    old, new = site.lun("a"), site.lun("b")
    alpha.virsh("create", xml=guest("vm", old.disk(), lease("vm")))
    copy = "blockcopy vm vda {} --blockdev --raw --reuse-external --transient-job {}"
    steps = (new, "--finish"), (new, "--pivot"), (old, "--pivot")
    for target, end in steps:
        alpha.virsh(*copy.format(target.path, end).split())
    beta.virsh("create", xml=guest("next", new.disk(), lease("next")))
    assert "held by host" in beta.refusal("create", xml=guest("rival", old.disk(), lease("rival")))
    assert alpha.guest_problems() == []
