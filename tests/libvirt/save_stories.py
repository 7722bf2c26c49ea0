"""Saved guests, and those that revert to a snapshot."""

import shutil

import pytest
from hypervisors import guest, lease, network_disk
from steps import REFUSED, await_free, start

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
