"""Pauses and migrations."""

import fcntl
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clean_offer_stories import await_writes, on_a_lun
from hypervisors import disk, guest, lease, own_lease
from lab import wait_until
from small_cluster import WRONG_RELEASE_SHOWS, RawClient
from steps import (FAULTS, HELD_BY, KEPT_BY, MOVED_ON, REFUSED, add_load, always_starting,
                   assert_kept_out, automatic_lease, await_holder, migrating, migration, start,
                   turns, with_automatic_leases)


def test_live_migrations_succeed_while_a_third_host_keeps_starting_the_guest(either_site):
    site = either_site
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    with always_starting(site, gamma):
        for options in ["--live"], ["--live", "--p2p"], ["--p2p"]:
            for source, destination in (alpha, beta), (beta, alpha):
                source.virsh(*migration(destination, *options))
                site.boot.await_writes(destination)
    assert site.boot.writers() == ["alpha"] + ["beta", "alpha"] * 3


def test_a_guest_keeps_moving_under_load_while_the_disks_fail(site):
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    add_load(site)
    source, destination = alpha, beta
    with always_starting(site, gamma):
        for fault, fields in FAULTS:
            line = site.lab.do(fault, for_=4, **fields)
            source.virsh("suspend", "vm")
            source.virsh("resume", "vm")
            source.virsh(*migration(destination))
            site.boot.await_writes(destination)
            site.lab.wait_for("fault", line=line, state="off")
            source, destination = destination, source
    assert site.boot.writers() == ["alpha"] + ["beta", "alpha"] * 3
    assert len(site.lab.history().grants()) > 1000


def test_a_paused_guest_keeps_its_lease_and_resumes(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    assert_kept_out(site, beta, KEPT_BY)

    alpha.virsh("resume", "vm")
    site.boot.await_writes(alpha)
    assert_kept_out(site, beta, HELD_BY)
    assert site.boot.writers() == ["alpha"]


@pytest.mark.parametrize("is_watched", [False, True], ids=["on its offer", "taken back"])
def test_a_guest_that_qemu_resumes_by_itself_is_still_guarded(site, is_watched):
    """QEMU does so when a migration breaks after the guest has stopped. libvirt takes no lease.
    The hook's watcher soon takes the offer back, unless its lock is taken."""
    alpha, beta, gamma = site.hosts
    lock = alpha.file("/run/libvirt/tenure/power-offs")
    lock.mkdir(parents=True, exist_ok=True)
    if not is_watched:
        fcntl.flock(os.open(lock, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    wait_until(lambda: alpha.lease("guests/vm")["offered"], "the offer")
    alpha.virsh("qemu-monitor-command", "vm", "cont")
    with always_starting(site, gamma):
        site.boot.await_writes(alpha)
        if is_watched:
            wait_until(lambda: not alpha.lease("guests/vm")["offered"], "the take-back")
        else:
            assert alpha.lease("guests/vm")["offered"]
        alpha.virsh(*migration(beta))
        site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_a_paused_guest_whose_lease_has_moved_on_cannot_resume(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    offers = {offer["name"]: offer["holder"]["generation"]
              for offer in json.loads(beta.tenure("status", "--json").stdout)["leases"]}
    assert {"guests/vm", own_lease("vm")} < offers.keys()
    taker = RawClient(site.lab.host(1)["socket"])
    for name, offer in offers.items():
        taker.send("acquire", 1, [[name, [0], offer]], 30_000_000)
        assert taker.receive()[3][0][1] > offer
    assert MOVED_ON in alpha.refusal("resume", "vm")

    # Nor when the lease is free again, and the image has changed.
    taker.send("release", 2, list(offers), True)
    assert taker.receive() == ["done", 2, None]
    wait_until(lambda: beta.attempt("create", xml=site.vm).returncode == 0, "the offer to close")
    site.boot.await_writes(beta)
    beta.virsh("destroy", "vm")
    wait_until(lambda: not beta.lease("guests/vm")["holder"], "the lease to be free")
    assert MOVED_ON in alpha.refusal("resume", "vm")
    assert alpha.state("vm") == "paused"
    assert site.boot.writers() == ["alpha", "beta"]


def test_a_migration_that_fails_at_the_switch_resumes_at_the_source(site):
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    before = alpha.lease("guests/vm")["holder"]["generation"]
    # The source has stopped and made its offer when the destination finds this lease taken.
    gamma.virsh("create", xml=guest("blocker", lease("taken")))
    greedy = guest("vm", disk(site.boot), lease("vm"), lease("taken"))
    with always_starting(site, gamma):
        refusal = alpha.refusal(*migration(beta), xml=greedy)

    assert REFUSED + 'lease "guests/taken"' in refusal
    assert alpha.state("vm") == "running"
    site.boot.await_writes(alpha)
    assert alpha.lease("guests/vm")["holder"]["generation"] > before
    assert site.boot.writers() == ["alpha"]


def test_a_migration_to_a_host_that_is_cut_off_resumes_at_the_source(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    site.lab.do("cut", hosts=[1], disks=[0, 1, 2], for_=600)
    assert REFUSED in alpha.refusal(*migration(beta))

    assert alpha.state("vm") == "running"
    site.boot.await_writes(alpha)
    assert site.boot.writers() == ["alpha"]


def test_so_does_one_whose_destination_is_cut_off_just_before_the_switch(site):
    """That host tries for the lease until it expires, and may be reset before it can answer."""
    alpha, beta, _ = site.hosts
    gate = beta.hook.with_name("wait-for-the-cut")
    gate.write_text('#!/bin/sh\ncat >/dev/null\n[ "$2" = started ] || exit 0\n'
                    "touch /run/waiting\nwhile [ -e /run/waiting ]; do sleep 0.1; done\n")
    gate.chmod(0o755)
    start(site, alpha)
    before = alpha.lease("guests/vm")["holder"]["generation"]
    with ThreadPoolExecutor() as pool:
        refusal = pool.submit(alpha.refusal, *migration(beta))
        wait_until(beta.file("/run/waiting").exists, "the destination's QEMU")
        site.lab.wait_for("fault", line=site.lab.do("cut", hosts=[1], disks=[0, 1, 2], for_=600))
        beta.file("/run/waiting").unlink()
        refusal.result()

    assert alpha.state("vm") == "running"
    site.boot.await_writes(alpha)
    assert alpha.lease("guests/vm")["holder"]["generation"] > before
    assert site.boot.writers() == ["alpha"]


@pytest.mark.parametrize("paused_before", [True, False])
def test_a_guest_that_arrives_paused_keeps_its_lease(site, paused_before):
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    with always_starting(site, gamma):
        if paused_before:
            alpha.virsh("suspend", "vm")
        alpha.virsh(*migration(beta, "--live", *([] if paused_before else ["--suspend"])))
        await_holder(site, beta)
        time.sleep(WRONG_RELEASE_SHOWS)
        assert beta.state("vm") == "paused"

    beta.virsh("resume", "vm")
    site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_a_guest_that_arrives_paused_keeps_its_share_of_a_disk(automatic_site):
    site = automatic_site
    alpha, beta, gamma = site.hosts
    start(site, alpha, guest("vm", disk(site.boot), disk(site.data, "vdb", "<shareable/>")))
    alpha.virsh("suspend", "vm")
    alpha.virsh(*migration(beta))
    shared = automatic_lease(site.data.path)
    wait_until(lambda: [reader["host_id"] for reader in gamma.lease(shared)["readers"]]
               == [site.lab.host(1)["host_id"]], "the share to move")
    assert REFUSED in gamma.refusal("create", xml=guest("owner", disk(site.data)))
    beta.virsh("resume", "vm")
    site.boot.await_writes(beta)


def test_a_guest_that_arrived_paused_migrates_again_only_after_a_resume(site):
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    alpha.virsh(*migration(beta))
    await_holder(site, beta)
    assert "Resume the guest before it migrates again" in beta.refusal(*migration(gamma))
    assert beta.state("vm") == "paused"
    assert_kept_out(site, alpha, HELD_BY)

    beta.virsh("resume", "vm")
    site.boot.await_writes(beta)
    beta.virsh("suspend", "vm")
    beta.virsh(*migration(gamma))
    await_holder(site, gamma)
    gamma.virsh("resume", "vm")
    site.boot.await_writes(gamma)
    assert site.boot.writers() == ["alpha", "beta", "gamma"]


@pytest.mark.parametrize("how", [[], ["--p2p"]], ids=["direct", "p2p"])
def test_so_does_one_whose_leases_have_yet_to_follow(defined_site, how):
    site = defined_site
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    beta.hook.unlink()
    alpha.virsh(*migration(beta, "--live", "--suspend"))
    refusal = beta.refusal(*migration(gamma, "--live", *how))
    assert beta.attempt("domstate", "vm").stdout.strip() == "paused"
    assert "Resume the guest before it migrates again" in refusal


def test_with_no_hook_it_resumes_only_once_its_lease_is_plugged_in_again(site):
    """On a LUN, since with a file the source's daemon would see the destination's QEMU write it."""
    alpha, beta, _ = site.hosts
    beta.hook.unlink()
    lun = on_a_lun(site, automatic=False)
    alpha.virsh("suspend", "vm")
    alpha.virsh(*migration(beta))
    wait_until(lambda: not beta.lease("guests/vm")["holder"], "the source's offer to close")
    assert MOVED_ON in beta.refusal("resume", "vm")

    beta.virsh("detach-device", "vm", xml=lease("vm"))
    beta.virsh("attach-device", "vm", xml=lease("vm"))
    beta.virsh("resume", "vm")
    await_writes(lun, beta)


def test_a_guest_that_got_its_lease_while_paused_migrates_only_after_a_resume(site):
    """It has made no offer, so its lease would be free for a while."""
    alpha, beta, _ = site.hosts
    alpha.virsh("create", "--paused", xml=site.vm)
    assert "Resume the guest before it migrates" in alpha.refusal(*migration(beta))
    alpha.virsh("resume", "vm")
    alpha.virsh(*migration(beta))
    site.boot.await_writes(beta)


def copy_to(destination):
    words = migration(destination, "--live", "--copy-storage-all")
    return [word for word in words if word != "--unsafe"]


def test_a_copy_of_the_storage_does_not_write_over_an_image_that_is_in_use(defined_site):
    site = defined_site
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    gamma.virsh("create", xml=guest("customer", disk(site.data), lease("customer")))
    site.data.await_writes(gamma)
    assert REFUSED in alpha.refusal(*copy_to(beta))
    elsewhere = site.vm.replace(site.boot.path, site.data.path)
    assert REFUSED in alpha.refusal(*copy_to(beta), xml=elsewhere)
    assert (turns(site.boot), site.data.writers()) == (["alpha"], ["gamma"])


def test_a_guest_migrates_with_a_copy_to_a_lun_that_is_free(defined_site, automatic):
    site = defined_site
    alpha, beta, gamma = site.hosts
    old, new = (guest("vm", site.lun(name).disk(), "" if automatic else lease("vm"))
                for name in ("old", "new"))
    alpha.virsh("create", xml=old)
    alpha.virsh(*copy_to(beta), xml=new)
    assert beta.state("vm") == "running" and beta.guest_problems() == []
    assert REFUSED in gamma.refusal("create", xml=new)


@with_automatic_leases
def test_a_source_whose_offer_was_used_up_resumes_once_its_lease_is_plugged_in(defined_site):
    """The destination's claim lands, but it hears no answer, is reset, and never runs the guest."""
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    with migrating(alpha, beta):
        site.lab.do("cut", hosts=[1], disks=[0, 1, 2], mode="lose_replies", for_=600)
    wait_until(lambda: alpha.lease(site.vm_lease)["state"] == "free"
               or alpha.state("vm") == "running", "the verdict")
    if alpha.state("vm") == "running" or alpha.attempt("resume", "vm").returncode == 0:
        return  # Its claim did not land.
    assert "not adopted" in alpha.tenure("adopt").stdout
    lockspace, key = site.vm_lease.split("/")
    alpha.virsh("attach-device", "vm", xml=lease(key).replace("guests", lockspace))
    alpha.virsh("resume", "vm")


@with_automatic_leases
def test_a_guest_does_not_migrate_while_another_process_may_write_its_image(defined_site):
    """A302."""
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    with alpha.open_for_writing(site.boot):
        assert "open for writing" in alpha.refusal(*migration(beta))
    alpha.virsh(*migration(beta))
    site.boot.await_writes(beta)
