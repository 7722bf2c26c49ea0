"""Hot-plugs, reboots and external snapshots."""

import time

import pytest
from hypervisors import disk, file_disk, guest, lease, network_disk
from lab import wait_until
from steps import (HELD_BY, REFUSED, assert_kept_out, automatic_lease, await_free, migration,
                   reboot, snapshot, start, turns, with_automatic_leases, with_leases)


def test_a_lease_can_be_plugged_in_and_out(site):
    alpha, beta, _ = site.hosts
    rival = guest("rival", lease("extra"))
    start(site, alpha)
    alpha.virsh("attach-device", "vm", xml=lease("extra"))
    assert REFUSED in beta.refusal("create", xml=rival)

    alpha.virsh("detach-device", "vm", xml=lease("extra"))
    beta.virsh("create", xml=rival)
    assert REFUSED in alpha.refusal("attach-device", "vm", xml=lease("extra"))
    assert_kept_out(site, beta, HELD_BY)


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
    assert_kept_out(site, beta, HELD_BY)


def test_a_guests_only_disk_can_be_unplugged_after_a_reboot(automatic_site):
    """To the library, that reboot looks just like a second plug of the disk."""
    site = automatic_site
    alpha, beta, _ = site.hosts
    boot = disk(site.boot, "sda")
    start(site, alpha, guest("vm", boot, "<controller type='scsi' model='virtio-scsi'/>"))
    reboot(site, alpha)
    assert REFUSED in beta.refusal("create", xml=site.vm)
    alpha.virsh("detach-device", "vm", xml=boot)
    start(site, beta, guest("heir", disk(site.boot)))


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


@with_leases
def test_a_running_guest_keeps_its_only_lease(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    assert "the last lease" in alpha.refusal("detach-device", "vm", "--live", xml=lease("vm"))
    assert_kept_out(site, beta, HELD_BY)
    assert turns(site.boot) == ["alpha"]


@with_leases
def test_an_unplug_that_outlasts_the_librarys_wait_does_not_fail(defined_site):
    """libvirt would keep the lease in the guest's XML, and the daemon would release it."""
    site = defined_site
    alpha = site.hosts[0]
    extra = lease("data", image_disk=1)
    start(site, alpha, guest("vm", disk(site.boot), lease("vm"), extra))
    site.lab.do("stall", disks=[1], for_=35)
    alpha.virsh("detach-device", "vm", "--live", xml=extra)
    await_free(alpha, "guests/data")


@with_automatic_leases
def test_a_guest_resumes_after_every_plug_that_was_accepted(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    scsi = "<controller type='scsi' model='virtio-scsi'/>"
    start(site, alpha, guest("vm", disk(site.boot), scsi))
    for letter in "abcdefgh":
        path = f"/var/lib/{letter}.img"
        alpha.file(path).write_bytes(bytes(1 << 20))
        alpha.file(path).chmod(0o666)
        plugged = alpha.attempt("attach-device", "vm", xml=file_disk(path, f"sd{letter}"))
        assert (plugged.returncode == 0) == (letter != "h"), plugged.stderr
    alpha.virsh("suspend", "vm")
    alpha.virsh("resume", "vm")


@with_leases
def test_a_network_disk_is_guarded_from_its_plug_to_its_unplug(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.data.let_anybody_connect()
    remote = network_disk(site.data).replace("vda", "sda")
    scsi = "<controller type='scsi' model='virtio-scsi'/>"
    rival = guest("rival", remote, scsi, lease("rival"))
    start(site, alpha, guest("vm", disk(site.boot), scsi, lease("vm")))
    alpha.virsh("attach-device", "vm", xml=remote)
    wait_until(lambda: alpha.guest_problems() == [], "the hook to take the lease")
    assert REFUSED in beta.refusal("create", xml=rival)
    alpha.virsh("detach-device", "vm", xml=remote)
    beta.virsh("create", xml=rival)


@with_leases
def test_a_guest_with_a_lease_can_gain_a_disk_with_libvirts_default_settings(defined_site):
    site = defined_site
    start(site, site.hosts[0])
    site.hosts[0].virsh("attach-device", "vm", xml=disk(site.other, "vdb"))


@with_leases
def test_with_those_settings_a_lun_is_guarded_from_its_plug_to_its_unplug(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    scsi = "<controller type='scsi' model='virtio-scsi'/>"
    rival = guest("rival", lun.disk(path=lun.other_path), lease("rival"))
    start(site, alpha, guest("vm", disk(site.boot), scsi, lease("vm")))
    alpha.virsh("attach-device", "vm", xml=lun.disk("sda"))
    assert REFUSED in beta.refusal("create", xml=rival)
    alpha.virsh("detach-device", "vm", xml=lun.disk("sda"))
    beta.virsh("create", xml=rival)
    assert REFUSED in alpha.refusal("attach-device", "vm", xml=lun.disk("sda"))


@with_leases
def test_and_a_guest_on_a_lun_can_be_snapshotted_committed_and_copied(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    old, top, new = (site.lun(name) for name in ("old", "top", "new"))

    def is_free(lun):
        done = beta.attempt("create", "--paused", xml=guest("rival", lun.disk(), lease("rival")))
        assert done.returncode == 0 or REFUSED in done.stderr
        return beta.attempt("destroy", "rival").returncode == 0

    alpha.virsh("create", xml=guest("vm", old.disk(), lease("vm")))
    alpha.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--diskspec",
                f"vda,stype=block,file={top.path}")
    assert not is_free(old) and not is_free(top)
    alpha.virsh("blockcommit", "vm", "vda", "--active", "--pivot")
    alpha.virsh("blockcopy", "vm", "vda", new.path, "--blockdev", "--raw", "--reuse-external",
                "--transient-job", "--pivot")
    alpha.virsh("suspend", "vm")
    alpha.virsh("resume", "vm")
    assert is_free(old) and is_free(top) and not is_free(new)
    assert alpha.guest_problems() == []


@with_leases
def test_but_a_guest_with_no_lease_gains_no_writable_disk(defined_site):
    site = defined_site
    site.hosts[0].virsh("create", xml=guest("vm"))
    assert "no <lease>" in site.hosts[0].refusal("attach-device", "vm", xml=disk(site.other))


@with_automatic_leases
def test_an_image_that_another_guest_writes_cannot_be_plugged_in_read_only(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data)))
    start(site, alpha)
    assert REFUSED in alpha.refusal("attach-device", "vm",
                                    xml=disk(site.data, "vdb", "<readonly/>"))


@with_leases
def test_a_network_disk_that_is_plugged_in_again_at_once_has_its_lease(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.data.let_anybody_connect()
    scsi = "<controller type='scsi' model='virtio-scsi'/>"
    remote = network_disk(site.data).replace("vda", "sda")
    start(site, alpha, guest("vm", disk(site.boot), scsi, lease("vm"), remote))
    alpha.virsh("detach-device", "vm", xml=remote)
    alpha.virsh("attach-device", "vm", xml=remote)
    time.sleep(10)
    assert REFUSED in beta.refusal("create", xml=guest("rival", remote, scsi, lease("rival")))


@with_leases
def test_a_guest_with_a_local_disk_is_refused_an_eighth_lease(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    for number in range(2, 8):
        alpha.virsh("attach-device", "vm", xml=lease(f"more-{number}"))
    assert "8 leases" in alpha.refusal("attach-device", "vm", xml=lease("more-8"))
    alpha.virsh("suspend", "vm")
    alpha.virsh("resume", "vm")


@pytest.mark.parametrize("last", ["writable", "read-only"])
@with_automatic_leases
def test_a_guest_has_seven_writable_disks_at_most_beside_a_read_only_one(defined_site, last):
    site = defined_site
    alpha = site.hosts[0]
    disks = []
    for letter in "bcdefgh":
        path = f"/var/lib/{letter}.img"
        alpha.file(path).write_bytes(bytes(1 << 20))
        alpha.file(path).chmod(0o666)
        disks.append(file_disk(path, f"vd{letter}"))
    disks.insert(0 if last == "writable" else 7, disk(site.other, "vdz", "<readonly/>"))
    start(site, alpha, guest("vm", disk(site.boot), *disks[:-1]))
    assert "8 leases" in alpha.refusal("attach-device", "vm", xml=disks[-1])
    reboot(site, alpha)


@with_leases
def test_a_guest_resumes_after_a_network_disk_is_plugged_in_again_in_its_pause(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.data.let_anybody_connect()
    scsi = "<controller type='scsi' model='virtio-scsi'/>"
    remote = network_disk(site.data).replace("vda", "sda")
    rival = guest("rival", remote, scsi, lease("rival"))
    start(site, alpha, guest("vm", disk(site.boot), scsi, lease("vm"), remote))
    alpha.virsh("suspend", "vm")
    alpha.virsh("detach-device", "vm", xml=remote)
    beta.virsh("create", "--paused", xml=rival)
    beta.virsh("destroy", "rival")
    alpha.virsh("attach-device", "vm", xml=remote)
    alpha.virsh("resume", "vm")
    assert REFUSED in beta.refusal("create", xml=rival)
