"""Guests while libvirtd or tenured is down, and after it has restarted."""

from hypervisors import disk, guest, lease
from lab import wait_until
from steps import HELD_BY, REFUSED, always_starting, migration, start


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
    assert HELD_BY in beta.refusal("create", xml=site.vm)
    alpha.virsh("resume", "vm")
    site.boot.await_writes(alpha)
