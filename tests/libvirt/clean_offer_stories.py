"""Migrations that need no drain at the switch. The guest is on a LUN, whose failures would show."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypervisors import guest, lease
from lab import wait_until
from steps import REFUSED, migrating, migration, start, with_leases


def on_a_lun(site, automatic, *more, memory=32):
    """Starts the guest on alpha."""
    lun = site.lun("a")
    xml = guest("vm", lun.disk(), "" if automatic else lease("vm"), *more)
    site.hosts[0].virsh("create", xml=xml.replace(">32</memory>", f">{memory}</memory>"))
    await_writes(lun, site.hosts[0])
    return lun


def await_writes(lun, host):
    before = lun.sectors_written(host)
    wait_until(lambda: lun.sectors_written(host) >= before + 5, f"{host.name} to write")


def migrate_with_no_drain(site, lun, source, destination, *options):
    """Neither host can drain from just before the switch until the guest has written again."""
    with migrating(source, destination, *options):
        site.lab.wait_for("fault", line=site.lab.do("stall", disks=[0], for_=600))
    assert destination.state("vm") == "running"
    written = lun.sectors_written(source)
    await_writes(lun, destination)
    assert lun.sectors_written(source) == written


@pytest.mark.parametrize("how", [["--live"], ["--live", "--p2p"], ["--p2p"]], ids=" ".join)
def test_a_guest_switches_with_no_drain(defined_site, automatic, how):
    site = defined_site
    lun = on_a_lun(site, automatic, site.lun("b").disk("vdb", "<shareable/>"))
    migrate_with_no_drain(site, lun, *site.hosts[:2], *how)


@with_leases
def test_so_does_one_whose_memory_follows_it(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    for host in alpha, beta:  # Only root may handle the kernel's page faults.
        with open(host.file("/etc/libvirt/qemu.conf"), "a") as settings:
            print('user = "root"', file=settings)
        host.crash_libvirtd()
    lun = on_a_lun(site, False, memory=4096)

    def has_switched():
        alpha.attempt("migrate-postcopy", "vm")
        return alpha.state("vm") != "running"

    watch = ["virsh", "-c", beta.uri, "event", "--event", "lifecycle", "--loop", "--timeout", "60"]
    with (subprocess.Popen(watch, stdout=subprocess.PIPE, text=True) as events,
          ThreadPoolExecutor() as pool):
        pool.submit(wait_until, has_switched, "the switch to post-copy")
        migrate_with_no_drain(site, lun, alpha, beta, "--live", "--postcopy", "--bandwidth", "1")
        events.send_signal(signal.SIGINT)
        assert "Resumed Post-copy" in events.stdout.read()


@with_leases
def test_a_clean_offer_that_is_not_taken_is_taken_back(defined_site):
    site = defined_site
    alpha, beta, gamma = site.hosts
    lun = on_a_lun(site, False)
    before = alpha.lease("guests/vm")["holder"]["generation"]
    written = lun.sectors_written(beta)
    gamma.virsh("create", xml=guest("blocker", lease("taken")))
    greedy = guest("vm", lun.disk(), lease("vm"), lease("taken"))
    assert REFUSED + 'lease "guests/taken"' in alpha.refusal(*migration(beta), xml=greedy)
    await_writes(lun, alpha)
    assert alpha.lease("guests/vm")["holder"]["generation"] > before
    assert lun.sectors_written(beta) == written
    migrate_with_no_drain(site, lun, alpha, beta)


@with_leases
def test_a_migration_that_was_cancelled_leaves_the_next_one_clean(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = on_a_lun(site, False)
    with migrating(alpha, beta, "--live", "--p2p"):
        alpha.virsh("domjobabort", "vm")
    await_writes(lun, alpha)
    migrate_with_no_drain(site, lun, alpha, beta)


@with_leases
def test_so_does_a_resume_that_libvirt_did_not_ask_for(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = on_a_lun(site, False)
    alpha.virsh("suspend", "vm")
    alpha.virsh("qemu-monitor-command", "vm", "cont")
    wait_until(lambda: beta.lease("guests/vm")["offered"], "the offer to open")
    migrate_with_no_drain(site, lun, alpha, beta)


@with_leases
def test_a_guest_on_storage_that_counts_no_failures_waits_for_the_drain(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)

    def watch_and_strike():
        wait_until(lambda: alpha.state("vm") == "paused", "the switch")
        time.sleep(3)
        os.kill(beta.qemu_pid("vm"), signal.SIGKILL)

    with ThreadPoolExecutor() as pool:
        with migrating(alpha, beta):
            site.lab.wait_for("fault", line=site.lab.do("stall", disks=[0], for_=600))
            struck = pool.submit(watch_and_strike)
        struck.result()
    site.boot.await_writes(alpha)
    assert site.boot.writers() == ["alpha"]
