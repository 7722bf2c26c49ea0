"""External snapshots and block commits on shared images."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypervisors import file_disk, guest, lease, network_disk
from steps import (REFUSED, automatic_lease, link, make_overlay, migration, set_map, start,
                   take_snapshot, turns, with_automatic_leases, with_leases)


def network_base(image):
    return ("<backingStore type='network'><format type='raw'/><source protocol='nbd' name='base'>"
            f"<host transport='unix' socket='{image.socket}'/></source><backingStore/>"
            "</backingStore>")


@with_automatic_leases
def test_the_old_image_stays_guarded_after_a_snapshot_and_a_migration(defined_site):
    """The other hosts' definitions still name the old image."""
    site = defined_site
    alpha, beta, gamma = site.hosts
    make_overlay(site.data, site.boot)
    start(site, alpha)
    take_snapshot(alpha, site.data.path)
    gamma.refusal("create", xml=site.vm)
    alpha.virsh(*migration(beta))
    site.data.await_writes(beta)
    assert REFUSED in gamma.refusal("create", xml=site.vm)
    assert turns(site.boot) == ["alpha"]


@with_automatic_leases
def test_a_commit_does_not_rewrite_the_base_of_another_running_guest(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    for host, name, overlay in (alpha, "vm", site.data), (beta, "sibling", site.other):
        make_overlay(overlay, site.boot)
        host.virsh("create", xml=guest(name, file_disk(overlay.path, kind="qcow2")))
        overlay.await_writes(host)
    assert REFUSED in alpha.refusal("blockcommit", "vm", "vda", "--active", "--pivot")
    assert turns(site.boot) == []


@with_automatic_leases
def test_a_paused_guest_keeps_the_lease_of_an_overlay_whose_path_is_a_link(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    make_overlay(site.data, site.boot)
    overlay = link(site, "/var/lib/overlay", site.data)
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    take_snapshot(alpha, overlay)
    assert REFUSED in beta.refusal("create", xml=alpha.virsh("dumpxml", "vm", "--inactive"))
    assert beta.lease(automatic_lease(overlay))["holder"]
    alpha.virsh("resume", "vm")
    assert "beta" not in turns(site.data)


@with_automatic_leases
def test_such_a_guest_resumes_while_another_array_is_down(defined_site):
    """A snapshot with memory pauses the guest. No image is on array 2."""
    site = defined_site
    alpha = site.hosts[0]
    make_overlay(site.data, site.boot)
    overlay = link(site, "/var/lib/overlay", site.data)
    start(site, alpha)
    site.lab.do("stall", disks=[2], for_=600)
    alpha.attempt("snapshot-create-as", "vm", "--no-metadata", "--reuse-external", "--memspec",
                  "/var/lib/memory", "--diskspec", f"vda,file={overlay}")
    if alpha.state("vm") == "paused":
        alpha.virsh("resume", "vm")
    assert alpha.state("vm") == "running"


@with_automatic_leases
def test_a_guest_that_gained_a_lease_in_a_pause_migrates_only_after_a_resume(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    make_overlay(site.data, site.boot)
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    take_snapshot(alpha, site.data.path)
    assert "Resume the guest before it migrates" in alpha.refusal(*migration(beta))
    alpha.virsh("resume", "vm")
    alpha.virsh(*migration(beta))
    site.data.await_writes(beta)


@with_leases
def test_a_commit_is_refused_while_another_guest_reads_a_base_on_the_network(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.boot.let_anybody_connect()
    base = network_base(site.boot)
    for host, name, overlay in (alpha, "vm", site.data), (beta, "sibling", site.other):
        make_overlay(overlay, site.boot)
        overlay.let_anybody_connect()
        top = network_disk(overlay).replace("'raw'", "'qcow2'").replace("<target", base + "<target")
        top = top.replace("protocol='nbd'>", f"protocol='nbd' name='{host.name}'>", 1)
        host.virsh("create", xml=guest(name, top, lease(name)))
        overlay.await_writes(host)
    before = site.boot.file.read_bytes()
    commit = ("blockcommit", "vm", "vda", "--active", "--pivot")
    assert REFUSED in alpha.refusal(*commit)
    assert turns(site.boot) == [] and site.boot.file.read_bytes() == before

    beta.virsh("destroy", "sibling")
    alpha.virsh(*commit)
    assert site.boot.file.read_bytes() != before
    assert REFUSED in beta.refusal("create", xml=guest("sibling", top, lease("sibling")))


@with_automatic_leases
def test_two_commits_to_one_base_by_two_paths_are_both_refused(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("base")
    guests = (alpha, "vm", site.data, lun.path), (beta, "sibling", site.other, lun.other_path)
    for host, name, overlay, path in guests:
        make_overlay(overlay, site.boot)
        base = (f"<backingStore type='block'><format type='raw'/><source dev='{path}'/>"
                "<backingStore/></backingStore>")
        host.virsh("create", xml=guest(name, file_disk(overlay.path, kind="qcow2", extra=base)))
        overlay.await_writes(host)
    commit = "vda", "--active", "--pivot"
    with ThreadPoolExecutor() as pool:
        first = pool.submit(alpha.refusal, "blockcommit", "vm", *commit)
        time.sleep(1)
        assert REFUSED in beta.refusal("blockcommit", "sibling", *commit)
        assert REFUSED in first.result()
    assert alpha.guest_problems() == beta.guest_problems() == []


@pytest.mark.parametrize("base", ["file", "network"])
@with_automatic_leases
def test_a_commit_is_refused_if_no_takeover_would_drain_its_base(defined_site, base):
    site = defined_site
    alpha = site.hosts[0]
    set_map(site, data=0)
    make_overlay(site.data, site.boot)
    site.boot.let_anybody_connect()
    chain = network_base(site.boot) if base == "network" else ""
    alpha.virsh("create", xml=guest("vm", file_disk(site.data.path, kind="qcow2", extra=chain)))
    assert "[image_disks]" in alpha.refusal("blockcommit", "vm", "vda", "--active", "--pivot")
    assert turns(site.boot) == []
