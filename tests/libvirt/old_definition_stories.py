"""A host has a definition of a guest that is older than the guest's snapshot."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from comeback_stories import await_definition
from drain_stories import Gate, ends_of, stop_after_the_take
from lab import wait_until
from planned_stories import CRASHES, boot, drain_words, outcomes, run, serve
from steps import make_overlay, migration, take_snapshot, with_automatic_leases

pytestmark = with_automatic_leases


def defined_disk(host):
    return host.virsh("domblklist", "vm", "--inactive").split()[-1]


def snapshot_behind_betas_back(site):
    """Returns the overlay. Only beta has room for the guest."""
    alpha, beta, _ = site.hosts
    serve(site, "", "", 'memory = "1 MiB"')
    run(alpha, "vm", image=site.boot)
    beta.virsh("define", xml=alpha.virsh("dumpxml", "--inactive", "vm"))
    make_overlay(site.data, site.boot)
    take_snapshot(alpha, site.data.path)
    await_definition(alpha, "ready")
    return site.data


@pytest.mark.parametrize("way", ["rescue", "migration"])
def test_it_is_replaced_when_the_guest_comes_there(defined_site, way):
    """K734."""
    site = defined_site
    alpha, beta, _ = site.hosts
    overlay = snapshot_behind_betas_back(site)
    if way == "rescue":
        site.lab.do("kill_host", hosts=[alpha.number])
    else:
        alpha.defines = False  # So with no --persistent.
        alpha.virsh(*migration(beta))
    overlay.await_writes(beta)
    wait_until(lambda: defined_disk(beta) == overlay.path, "the new definition")
    assert "rescue" not in beta.virsh("dumpxml", "--inactive", "vm")
    if way == "rescue":
        boot(site, [alpha])
        wait_until(lambda: outcomes(beta.tenure(*drain_words(beta, "--dry-run")).stdout)
                   == {"vm": ("planned", "host-0")}, "alpha to offer its room")
        assert beta.tenure(*drain_words(beta)).returncode == 0
    home = alpha if way == "rescue" else beta
    home.virsh("destroy", "vm")
    home.virsh("start", "vm")
    assert home.virsh("domblklist", "vm").split()[-1] == overlay.path


def test_until_then_it_starts_nothing(defined_site):
    """K734. The guest's start is all that comes to pass."""
    site = defined_site
    alpha, beta, _ = site.hosts
    snapshot_behind_betas_back(site)
    beta.add_hook("z-refuse", '[ "$2" != started ] || [ -e /run/allowed ] ||\n'
                              "{ touch /run/refused; exit 1; }")
    alpha.defines = False
    alpha.refusal(*migration(beta))
    assert beta.file("/run/refused").exists()
    beta.file("/run/allowed").touch()
    alpha.virsh("destroy", "vm")
    assert "has had other disks since" in beta.refusal("start", "vm")


def test_a_disk_that_is_plugged_in_for_one_run_does_not_outdate_it(defined_site):
    """A310. The snapshot does, and only that is mended."""
    site = defined_site
    alpha, beta, _ = site.hosts
    overlay = snapshot_behind_betas_back(site)
    alpha.virsh("attach-disk", "vm", site.other.path, "vdb", "--live", "--cache", "none")
    await_definition(alpha, "ready")
    alpha.defines = False
    alpha.virsh(*migration(beta))
    wait_until(lambda: overlay.path in beta.virsh("domblklist", "vm", "--inactive"), "the mending")
    assert site.other.path not in beta.virsh("domblklist", "vm", "--inactive")


@pytest.mark.parametrize("victim", ["libvirtd", "QEMU"])
def test_a_drain_leaves_none_behind_though_its_migration_breaks(defined_site, victim):
    """A311, and A309 for the option."""
    site = defined_site
    alpha, *others = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    gate = Gate("vm", others)
    drain = alpha.spawn_tenure(*drain_words(alpha), "--undefinesource")
    target, qemu = stop_after_the_take(site, gate)
    if victim == "libvirtd":
        CRASHES[victim](site, target)
    os.kill(qemu, signal.SIGKILL)
    assert ends_of(drain)["vm"][0] == "moved"
    assert alpha.virsh("list", "--all", "--name") == ""
    assert target.virsh("list", "--persistent", "--name") == "vm"
    target.virsh("destroy", "vm")
    target.virsh("start", "vm")


def test_a_pending_change_outlasts_a_start_on_the_guests_own_host(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    serve(site)
    run(alpha, "vm", image=site.boot)
    alpha.virsh("attach-disk", "vm", site.data.path, "vdb", "--config", "--cache", "none")
    assert alpha.tenure("park", "vm").returncode == 0
    assert alpha.tenure("unpark", "vm").returncode == 0
    alpha.virsh("setmem", "vm", "32M", "--config")
    await_definition(alpha, "ready")
    alpha.virsh("destroy", "vm")
    assert defined_disk(alpha) == site.data.path


def test_a_script_that_runs_at_boot_does_not_start_it_on_an_image_that_it_has_left(defined_site):
    """A301."""
    site = defined_site
    alpha, beta, _ = site.hosts
    run(alpha, "vm", image=site.boot)
    beta.virsh("define", xml=alpha.virsh("dumpxml", "--inactive", "vm"))
    alpha.virsh("blockcopy", "vm", "vda", site.data.path, "--raw", "--reuse-external",
                "--transient-job", "--pivot")
    await_definition(alpha, "ready")
    site.lab.do("kill_host", hosts=[alpha.number])
    wait_until(lambda: "vm" in beta.tenure("lost").stdout, "the verdict")
    assert "was not its disk then" in beta.attempt("start", "vm").stderr


def test_a_libvirtd_that_marks_no_changes_takes_none_before_the_definition_is_marked(defined_site):
    """What T260 was said to leave. The daemon cannot answer as that libvirtd starts."""
    site = defined_site
    alpha = site.hosts[0]
    run(alpha, "vm", image=site.boot)
    alpha.add_hook("a-watch", '[ "$2" != reconnect ] || touch /run/reconnects')
    alpha.file("/run/no-preload").touch()
    site.lab.do("freeze_host", hosts=[0], only="daemon", for_=10)
    CRASHES["libvirtd"](site, alpha)
    wait_until(alpha.file("/run/reconnects").exists, "the new libvirtd")
    with ThreadPoolExecutor() as pool:
        change = pool.submit(alpha.attempt, "detach-disk", "vm", "vda", "--live")
        is_early = wait([change], 5).done
    assert not is_early and alpha.definitions()["vm"] == "changing"


@pytest.mark.xfail(strict=True, reason="A300", raises=pytest.fail.Exception)
def test_nor_does_a_host_that_has_not_seen_the_guest_since(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    snapshot_behind_betas_back(site)
    alpha.virsh("destroy", "vm")
    if beta.attempt("start", "vm").returncode == 0:
        pytest.fail("it runs on its overlay's backing file")
