"""Saved guests, and those that revert to a snapshot."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypervisors import file_disk, guest, lease, network_disk
from lab import wait_until
from steps import (HELD_BY, REFUSED, assert_kept_out, await_free, migration, start, turns,
                   with_leases)

SAVED = "/var/lib/vm.saved"
NOTES = "/var/lib/tenure/saved-guests"


def test_a_managed_save_is_not_restored_once_the_guest_has_run_elsewhere(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("managedsave", "vm")
    await_free(alpha, site.vm_lease)
    start(site, beta)
    beta.virsh("destroy", "vm")
    await_free(alpha, site.vm_lease)

    for _ in range(2):
        assert "has changed since the guest was saved" in alpha.refusal("start", "vm")
    assert site.boot.writers() == ["alpha", "beta"]
    alpha.virsh("start", "vm", "--force-boot")
    site.boot.await_writes(alpha)
    alpha.virsh("managedsave", "vm")
    alpha.virsh("start", "vm")
    site.boot.await_writes(alpha)


def test_a_guest_reverts_to_a_snapshot_only_where_it_has_its_lease(defined_site):
    """QEMU rewrites the image as it starts, before libvirt asks for any lease."""
    site = defined_site
    alpha, beta, _ = site.hosts
    site.boot.make_qcow2()
    xml = site.vm.replace("type='raw'", "type='qcow2'")
    start(site, alpha, xml)
    alpha.virsh("snapshot-create-as", "vm", "before")
    alpha.virsh("suspend", "vm")
    alpha.virsh("snapshot-revert", "vm", "before", "--running")
    site.boot.await_writes(alpha)
    alpha.virsh("destroy", "vm")
    start(site, beta, xml)

    assert REFUSED in alpha.refusal("snapshot-revert", "vm", "before", "--running")
    assert site.boot.writers() == ["alpha", "beta"]


@pytest.mark.parametrize("options", [[], ["--bypass-cache"]], ids=["cached", "direct"])
def test_a_file_is_restored_only_while_a_large_lun_is_as_it_left_it(defined_site, options):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a", size=300 << 20)
    # As with any real guest, the save must be too large for libvirtd's helper to put in a pipe.
    alpha.virsh("create", xml=guest("vm", lun.disk(), lease("vm")).replace(">32<", ">2048<"))
    for _ in range(2):
        alpha.virsh("save", "vm", SAVED)
        alpha.virsh("restore", SAVED, *options)
    alpha.virsh("save", "vm", SAVED)
    lun.write(beta, 299 << 20, b"new")
    alpha.refusal("restore", SAVED, *options)
    # With --bypass-cache, virsh reports only that libvirtd's helper has lost its reader.
    assert "has changed since the guest was saved" in alpha.log()
    alpha.virsh("start", "vm")


def test_a_managed_save_sees_a_change_at_the_end_of_a_lun(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a", size=300 << 20)
    alpha.virsh("create", xml=guest("vm", lun.disk(), lease("vm")))
    alpha.virsh("suspend", "vm")
    for _ in range(2):  # The second time, it has not run since it was restored.
        alpha.virsh("managedsave", "vm")
        alpha.virsh("start", "vm")
    alpha.virsh("managedsave", "vm")
    lun.write(beta, 299 << 20, b"new")
    assert "has changed since the guest was saved" in alpha.refusal("start", "vm")


def test_a_file_is_restored_once_and_an_older_one_never(site):
    alpha, _, _ = site.hosts
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED)
    alpha.virsh("restore", SAVED)
    site.boot.await_writes(alpha)
    alpha.virsh("destroy", "vm")
    assert "has changed since the guest was saved" in alpha.refusal("restore", SAVED)

    start(site, alpha)
    alpha.virsh("save", "vm", SAVED + ".newer")
    assert "lacks the date of the guest's last save" in alpha.refusal("restore", SAVED)
    alpha.virsh("restore", SAVED + ".newer")


def test_another_host_restores_a_file_if_it_has_the_note_too(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED)
    shutil.copy2(alpha.file(SAVED), beta.file(SAVED))
    assert "has no note of the guest's save" in beta.refusal("restore", SAVED)
    shutil.copy(alpha.file(NOTES + "/vm.images"), beta.file(NOTES))
    beta.virsh("restore", SAVED)
    site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_a_guest_with_a_network_disk_is_restored_only_on_the_operators_word(site):
    alpha, _, _ = site.hosts
    site.boot.let_anybody_connect()
    alpha.virsh("create", xml=guest("vm", network_disk(site.boot), lease("vm")))
    for _ in range(2):  # That word counts once.
        alpha.virsh("save", "vm", SAVED)
        assert "cannot be read from here" in alpha.refusal("restore", SAVED)
        alpha.file(NOTES + "/vm.trusted").touch()
        alpha.virsh("restore", SAVED)


@with_leases
def test_a_managed_save_is_not_restored_if_its_image_could_not_be_compared(defined_site):
    """A hook activates the volume for each QEMU, as is usual with shared LVM."""
    site = defined_site
    alpha, beta, _ = site.hosts
    for host in alpha, beta:
        host.add_hook("activate", f'[ "$2" != prepare ] || ln -sf {site.boot.path} /run/volume\n'
                                  '[ "$2" != release ] || rm -f /run/volume')
    xml = guest("vm", file_disk("/run/volume"), lease("vm"))
    start(site, alpha, xml)
    alpha.virsh("managedsave", "vm")
    start(site, beta, xml)
    beta.virsh("destroy", "vm")
    alpha.refusal("start", "vm")
    assert turns(site.boot) == ["alpha", "beta"]


@with_leases
def test_a_managed_save_is_checked_once_the_lease_is_held(defined_site):
    """The restore waits for the lease, while the guest runs elsewhere for a moment."""
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("managedsave", "vm")
    beta.virsh("create", "--paused", xml=site.vm)
    with ThreadPoolExecutor() as pool:
        restored = pool.submit(alpha.attempt, "start", "vm")
        wait_until(lambda: alpha.has_qemu("vm"), "the restore to wait")
        beta.virsh("resume", "vm")
        site.boot.await_writes(beta)
        beta.virsh("destroy", "vm")
        assert restored.result().returncode != 0
    assert turns(site.boot) == ["alpha", "beta"]


@with_leases
def test_an_edit_of_a_managed_save_does_not_renew_its_note(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("managedsave", "vm")
    start(site, beta)
    edited = alpha.file("/var/lib/edited.xml")
    edited.write_text(alpha.virsh("managedsave-dumpxml", "vm", "--security-info"))
    alpha.virsh("managedsave-define", "vm", str(edited), "--paused")
    beta.virsh(*migration(alpha))
    alpha.virsh("destroy", "vm")
    alpha.refusal("start", "vm")


@with_leases
def test_a_saved_file_is_not_restored_once_the_guest_has_run(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("save", "vm", "/var/lib/vm.saved")
    start(site, beta)
    beta.virsh("destroy", "vm")
    alpha.refusal("restore", "/var/lib/vm.saved")
    assert turns(site.boot) == ["alpha", "beta"]


@with_leases
def test_a_copy_of_the_last_save_is_not_taken_for_the_next(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED)
    alpha.virsh("restore", SAVED)
    site.boot.await_writes(alpha)
    alpha.shell(f"cp {SAVED} {SAVED}.old")
    alpha.virsh("save", "vm", SAVED)
    assert "lacks the date of the guest's last save" in alpha.refusal("restore", SAVED + ".old")
    alpha.virsh("restore", SAVED)


@with_leases
def test_nor_is_one_that_is_made_during_the_next(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    alpha.virsh("save", "vm", SAVED + ".old")
    alpha.virsh("restore", SAVED + ".old")
    site.boot.await_writes(alpha)
    alpha.virsh("save", "vm", SAVED, "--running")
    copied = alpha.file(SAVED).stat().st_mtime_ns - 10**6
    os.utime(alpha.file(SAVED + ".old"), ns=(copied, copied))
    assert "lacks the date of the guest's last save" in alpha.refusal("restore", SAVED + ".old")
    alpha.virsh("restore", SAVED)


@with_leases
def test_a_guest_is_saved_to_a_device_only_on_the_operators_word(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    device = site.lun("memory", size=64 << 20).path
    start(site, alpha)
    assert "keeps no date" in alpha.refusal("save", "vm", device)
    assert alpha.state("vm") == "running"
    alpha.shell(f"mkdir -p {NOTES} && touch {NOTES}/vm.trusted")
    alpha.virsh("save", "vm", device)
    # Even with no Tenure, libvirt 12.9 restores the guest and then reports that its helper got
    # SIGPIPE, as it went on to read the rest of the device.
    restored = alpha.attempt("restore", device)
    assert restored.returncode == 0 or "unexpected fatal signal 13" in restored.stderr
    site.boot.await_writes(alpha)
    assert_kept_out(site, site.hosts[1], HELD_BY)
