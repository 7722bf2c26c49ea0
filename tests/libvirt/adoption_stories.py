"""Guests that were started with no lock manager."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypervisors import disk, guest, lease
from lab import is_running, wait_until
from small_cluster import WRONG_RELEASE_SHOWS
from steps import add_load, always_starting, await_free, await_holder, migration, start


def test_turning_on_the_lock_manager_adopts_the_guests_that_run(unlocked_site):
    site = unlocked_site
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    assert "does not hold lease" in alpha.guest_problems()[0]
    for host in site.hosts:
        host.turn_on_lock_manager()

    await_holder(site, alpha, site.vm_lease)
    assert alpha.guest_problems() == []
    with always_starting(site, gamma):
        alpha.virsh(*migration(beta))
        site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_an_adopted_guest_is_guarded_and_fenced(unlocked_site):
    site = unlocked_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    qemu, daemon = alpha.qemu_pid("vm"), site.lab.host(0)["pids"]["daemon"]
    alpha.hook.unlink()
    for host in alpha, beta:
        host.turn_on_lock_manager()
    assert 'guest "vm" is not protected' in alpha.guest_problems()[0]

    adopted = alpha.tenure("adopt")
    assert (adopted.returncode, adopted.stdout) == (0, "vm: adopted\n")
    assert alpha.guest_problems() == [] and alpha.qemu_pid("vm") == qemu
    site.boot.await_writes(alpha)
    assert "held by host" in beta.refusal("create", xml=site.vm)

    site.lab.do("cut", hosts=[0], disks=[0, 1], for_=600)
    wait_until(lambda: not is_running(qemu), "QEMU to end")
    assert is_running(daemon), "the guest ran until the reset"
    wait_until(lambda: beta.attempt("create", xml=site.vm).returncode == 0, "the failover", 120)
    site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_one_of_three_copies_is_adopted_under_load_while_the_disks_stall(unlocked_site):
    site = unlocked_site
    add_load(site)
    for host in site.hosts:
        start(site, host)
    site.lab.do("stall", disks=[0, 1, 2], for_=3)
    site.lab.do("cut", hosts=[0], disks=[1], mode="lose_replies", for_=20)
    with ThreadPoolExecutor() as pool:
        said = list(pool.map(lambda host: host.tenure("adopt").stdout, site.hosts))

    [winner] = [host for host, words in zip(site.hosts, said) if words == "vm: adopted\n"]
    await_holder(site, winner, site.vm_lease)
    for host in site.hosts:
        assert len(host.guest_problems()) == (host is not winner)
        site.boot.await_writes(host)


@pytest.mark.parametrize("automatic", [False])
def test_adopt_needs_a_free_lease_for_a_guest_whose_images_have_none(unlocked_site):
    site = unlocked_site
    alpha, beta, _ = site.hosts
    for host in alpha, beta:
        host.unname_images(local=True)
        start(site, host)
    beta.virsh("create", xml=guest("bare", disk(site.data)))
    beta.virsh("create", xml=guest("rival", lease("vm")))
    assert alpha.tenure("adopt").returncode == 0

    done = beta.tenure("adopt")
    assert done.returncode == 1
    assert 'bare: not adopted: it writes to disk "vda", and has no <lease>' in done.stdout
    assert 'rival: not adopted: lease "guests/vm": held by host' in done.stdout
    assert len(beta.guest_problems()) == 3


@pytest.mark.parametrize("automatic", [False])
def test_adopt_says_which_guests_it_cannot_protect(unlocked_site):
    site = unlocked_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    start(site, beta)
    beta.virsh("create", xml=guest("bare", disk(site.data)))
    beta.virsh("create", xml=guest("paused", disk(site.other), lease("paused")))
    beta.virsh("suspend", "paused")
    assert alpha.tenure("adopt").returncode == 0

    done = beta.tenure("adopt")
    assert done.returncode == 1
    assert "bare: adopted" in done.stdout  # By its image's own lease.
    assert "paused: adopted" in done.stdout
    assert re.search(f'vm: not adopted: held by host.* It guards "{site.boot.path}"', done.stdout)
    assert len(beta.guest_problems()) == 1

    beta.virsh("destroy", "vm")
    beta.turn_on_lock_manager()
    beta.virsh("attach-device", "bare", "--live", "--config", xml=lease("bare"))
    beta.virsh("resume", "paused")
    assert beta.guest_problems() == []


@pytest.mark.parametrize("automatic", [False])
@pytest.mark.parametrize("name", ["vm", "unlike-the-guests"])
def test_tenure_run_keeps_its_lease_for_a_guest_that_virsh_starts(unlocked_site, name):
    site = unlocked_site
    alpha, beta, _ = site.hosts
    for host in alpha, beta:
        host.virsh("define", xml=guest("vm", disk(site.boot)))
    command = ("run", name, "--allow-service", "--", "sh", "-c",
               "virsh -c qemu:///system start vm")
    first = alpha.spawn_tenure(*command)
    site.boot.await_writes(alpha)
    time.sleep(WRONG_RELEASE_SHOWS)
    assert beta.tenure(*command).returncode == 75

    alpha.virsh("destroy", "vm")
    assert first.wait(60) == 0
    beta.spawn_tenure(*command)
    site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


@pytest.mark.parametrize("automatic", [True])
def test_tenure_run_keeps_its_lease_on_a_host_that_has_turned_on_the_lock_manager(unlocked_site):
    site = unlocked_site
    alpha, beta, _ = site.hosts
    alpha.turn_on_lock_manager()
    for host in alpha, beta:
        host.virsh("define", xml=site.vm)
    command = ("run", "job", "--allow-service", "--", "sh", "-c",
               "virsh -c qemu:///system start vm")
    first = alpha.spawn_tenure(*command)
    site.boot.await_writes(alpha)
    time.sleep(WRONG_RELEASE_SHOWS)
    assert beta.tenure(*command).returncode == 75
    alpha.virsh("destroy", "vm")
    assert first.wait(60) == 0
    await_free(alpha, site.vm_lease)
