"""Hot-plugs, reboots and external snapshots."""

import pytest
from hypervisors import disk, guest, lease
from steps import HELD_BY, REFUSED, automatic_lease, await_free, migration, reboot, snapshot, start


def test_a_lease_can_be_plugged_in_and_out(site):
    alpha, beta, _ = site.hosts
    rival = guest("rival", lease("extra"))
    start(site, alpha)
    alpha.virsh("attach-device", "vm", xml=lease("extra"))
    assert REFUSED in beta.refusal("create", xml=rival)

    alpha.virsh("detach-device", "vm", xml=lease("extra"))
    beta.virsh("create", xml=rival)
    assert REFUSED in alpha.refusal("attach-device", "vm", xml=lease("extra"))
    assert HELD_BY in beta.refusal("create", xml=site.vm)


def test_a_disk_can_be_plugged_in_and_out(automatic_site):
    site = automatic_site
    alpha, beta, _ = site.hosts
    data = disk(site.data, "sda")
    rival = guest("rival", disk(site.data))
    scsi = "<controller type='scsi' model='virtio-scsi'/>"
    start(site, alpha, guest("vm", disk(site.boot), scsi))
    alpha.virsh("attach-device", "vm", xml=data)
    assert REFUSED in beta.refusal("create", xml=rival)

    alpha.virsh("detach-device", "vm", xml=data)
    beta.virsh("create", xml=rival)
    assert REFUSED in alpha.refusal("attach-device", "vm", xml=data)
    assert REFUSED in beta.refusal("create", xml=site.vm)


def test_a_failed_plug_of_the_guests_own_disk_leaves_its_lease_held(automatic_site):
    site = automatic_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    assert '"write" lock' in alpha.refusal("attach-device", "vm", xml=disk(site.boot, "vdb"))
    assert REFUSED in beta.refusal("create", xml=site.vm)


def test_a_shareable_disk_has_many_guests_or_one_owner(automatic_site):
    site = automatic_site
    alpha, beta, gamma = site.hosts
    common = disk(site.data, "vdb", "<shareable/>"), disk(site.other, "vdc", "<readonly/>")
    owner = guest("owner", disk(site.data))
    start(site, alpha, guest("vm", disk(site.boot), *common))
    beta.virsh("create", xml=guest("peer", *common))
    alpha.virsh(*migration(beta))
    beta.virsh("destroy", "peer")
    beta.virsh("suspend", "vm")
    assert REFUSED in gamma.refusal("create", xml=owner)

    beta.virsh("resume", "vm")
    beta.virsh("destroy", "vm")
    gamma.virsh("create", xml=owner)
    assert REFUSED in alpha.refusal("create", xml=guest("peer", *common))


def test_a_saved_guest_is_restored_and_a_snapshot_takes_a_lease(automatic_site):
    site = automatic_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("save", "vm", "/var/lib/vm.saved")
    alpha.virsh("restore", "/var/lib/vm.saved")
    site.boot.await_writes(alpha)

    overlay = snapshot(site, alpha)
    assert alpha.lease(automatic_lease(overlay))["holder"]
    alpha.virsh("blockcommit", "vm", "vda", "--active", "--pivot")
    site.boot.await_writes(alpha)
    assert REFUSED in beta.refusal("create", xml=site.vm)
    await_free(alpha, automatic_lease(overlay))


def test_a_lease_can_be_unplugged_after_a_reboot(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("attach-device", "vm", xml=lease("extra"))
    reboot(site, alpha)
    alpha.virsh("detach-device", "vm", xml=lease("extra"))
    beta.virsh("create", xml=guest("rival", lease("extra")))
    assert HELD_BY in beta.refusal("create", xml=site.vm)


def test_a_guests_only_disk_can_be_unplugged_after_a_reboot(automatic_site):
    """To the library, that reboot looks just like a second plug of the disk."""
    site = automatic_site
    alpha, beta, _ = site.hosts
    boot = disk(site.boot, "sda")
    start(site, alpha, guest("vm", boot, "<controller type='scsi' model='virtio-scsi'/>"))
    reboot(site, alpha)
    assert REFUSED in beta.refusal("create", xml=site.vm)
    alpha.virsh("detach-device", "vm", xml=boot)
    start(site, beta)


def test_a_lease_that_is_plugged_twice_goes_with_its_last_unplug(site):
    alpha, beta, _ = site.hosts
    rival = guest("rival", lease("extra"))
    start(site, alpha)
    for command in "attach-device", "attach-device", "detach-device":
        alpha.virsh(command, "vm", xml=lease("extra"))
    assert REFUSED in beta.refusal("create", xml=rival)
    alpha.virsh("detach-device", "vm", xml=lease("extra"))
    beta.virsh("create", xml=rival)


@pytest.mark.parametrize("paused", [False, True])
def test_a_snapshot_leaves_both_images_guarded(automatic_site, paused):
    """The other hosts' definitions still name the old image."""
    site = automatic_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    if paused:
        alpha.virsh("suspend", "vm")
    overlay = snapshot(site, alpha)
    assert REFUSED in beta.refusal("create", xml=site.vm)
    assert beta.lease(automatic_lease(overlay))["holder"]
