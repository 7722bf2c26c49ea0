"""Open bugs: commands that reach an image with none of its leases, or leave one behind."""

import os

import pytest
from hypervisors import disk, file_disk, guest, lease, network_disk
from steps import (REFUSED, link, make_overlay, set_map, start, take_snapshot, turns,
                   with_automatic_leases, with_leases)

SCSI = "<controller type='scsi' model='virtio-scsi'/>"


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def another_path_to_an_image_in_use(site):
    beta = site.hosts[1]
    beta.virsh("create", xml=guest("owner", disk(site.data)))
    site.data.await_writes(beta)
    return link(site, "/var/lib/alias", site.data)


def plain_volume(site, host):
    """The shared images can be neither truncated nor deleted. Every host sees this file too."""
    volume = site.boot.file.parent / "pool/volume"
    volume.parent.mkdir()
    volume.parent.parent.chmod(0o711)
    volume.write_bytes(b"data")
    volume.chmod(0o666)
    os.truncate(volume, 16 << 20)
    host.virsh("pool-create-as", "pool", "dir", "--target", volume.parent)
    return volume


@open_bug("T41: virDomainBlockRebase is not guarded")
@with_automatic_leases
@pytest.mark.parametrize("defines", [False], ids=["transient"])
def test_a_plain_block_copy_does_not_overwrite_an_image_in_use(either_site):
    site = either_site
    alpha = site.hosts[0]
    alias = another_path_to_an_image_in_use(site)
    start(site, alpha)
    copy = "blockcopy", "vm", "vda", alias, "--reuse-external", "--raw", "--wait"
    assert REFUSED in alpha.refusal(*copy, "--transient-job")
    alpha.attempt(*copy)
    assert turns(site.data) == ["beta"]


@open_bug("T42: virDomainSnapshotCreateXML is not guarded")
@with_leases
def test_a_live_snapshot_does_not_format_a_network_disk_in_use(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.data.let_anybody_connect()
    remote = network_disk(site.data).replace("'nbd'", "'nbd' name='data'")
    beta.virsh("create", xml=guest("owner", remote, lease("owner")))
    start(site, alpha, guest("vm", disk(site.boot), SCSI, lease("vm")))
    assert REFUSED in alpha.refusal("attach-device", "vm", xml=remote.replace("vda", "sda"))
    snapshot = ("<domainsnapshot><disks><disk name='vda' snapshot='external' type='network'>"
                "<driver type='qcow2'/><source protocol='nbd' name='data'>"
                f"<host transport='unix' socket='{site.data.socket}'/>"
                "</source></disk></disks></domainsnapshot>")
    alpha.attempt("snapshot-create", "vm", "--disk-only", "--no-metadata", xml=snapshot)
    with open(site.data.file, "rb") as image:
        assert image.read(4) != b"QFI\xfb"


@open_bug("T42: virDomainSnapshotCreateXML is not guarded")
@with_automatic_leases
def test_a_live_snapshot_does_not_move_writes_to_an_array_that_nothing_drains(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    set_map(site, boot=0)
    start(site, alpha)
    make_overlay(site.other, site.boot)
    alpha.file("/var/lib/overlay").symlink_to(site.other.path)
    snapshot = "snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--reuse-external"
    assert "[image_disks]" in alpha.refusal(*snapshot, "--diskspec", f"vda,file={site.other.path}")
    done = alpha.attempt(*snapshot, "--diskspec", "vda,file=/var/lib/overlay")
    assert turns(site.other) == []
    assert "[image_disks]" in done.stderr


@open_bug("T43: virDomainBackupBegin is not guarded")
@with_automatic_leases
def test_a_backup_does_not_overwrite_an_image_in_use(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    alias = another_path_to_an_image_in_use(site)
    start(site, alpha)

    def back_up_to(path):
        job = alpha.file("/var/lib/backup.xml")
        job.write_text("<domainbackup><disks><disk name='vda' type='file'><driver type='raw'/>"
                       f"<target file='{path}'/></disk></disks></domainbackup>")
        return alpha.attempt("backup-begin", "vm", job, "--reuse-external")

    assert REFUSED in back_up_to(site.data.path).stderr
    done = back_up_to(alias)
    assert turns(site.data) == ["beta"]
    assert REFUSED in done.stderr


@open_bug("T44: a resize takes leases only with --shrink")
@with_automatic_leases
def test_a_resize_from_an_old_size_does_not_truncate_a_volume_in_use(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    volume = plain_volume(site, alpha)
    start(site, beta, guest("vm", disk(site.boot), file_disk(volume, "vdb")))
    beta.virsh("blockresize", "vm", "vdb", "64M")
    alpha.attempt("vol-resize", volume, "16M", "--delta")
    assert volume.stat().st_size >= 64 << 20


@open_bug("T45: only a saved definition leads from a volume to its <lease>")
@with_leases
def test_an_undefine_does_not_delete_a_volume_that_is_in_use_elsewhere(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    volume = plain_volume(site, alpha)
    xml = guest("vm", file_disk(volume), lease("vm"))
    alpha.virsh("define", xml=xml)
    beta.virsh("create", xml=xml)
    assert REFUSED in alpha.refusal("vol-delete", volume)
    alpha.attempt("undefine", "vm", "--remove-all-storage")
    assert volume.exists()


@open_bug("T45: only a saved definition leads from a volume to its <lease>")
@pytest.mark.parametrize("defines", [False], ids=["transient"])
def test_the_volume_of_a_transient_guest_is_not_wiped_on_its_own_host(site):
    alpha = site.hosts[0]
    volume = plain_volume(site, alpha)
    alpha.virsh("create", xml=guest("vm", file_disk(volume), lease("vm")))
    alpha.attempt("vol-wipe", volume)
    with open(volume, "rb") as image:
        assert image.read(4) == b"data"


@open_bug("T46: nothing releases a network disk's lease when a copy to it ends")
@with_leases
def test_a_network_disk_is_free_once_a_copy_to_it_is_aborted(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.data.let_anybody_connect()
    remote = network_disk(site.data)
    start(site, alpha)
    target = alpha.file("/var/lib/target.xml")
    target.write_text(remote)
    alpha.virsh("blockcopy", "vm", "vda", "--xml", target, "--reuse-external", "--transient-job",
                "--wait")
    alpha.virsh("blockjob", "vm", "vda", "--abort")
    beta.virsh("create", xml=guest("owner", remote, lease("owner")))


@pytest.mark.xfail(raises=AssertionError, reason="T47: a race, so it may also pass")
@with_automatic_leases
def test_the_old_image_is_free_after_a_quick_copy_and_pivot(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    make_overlay(site.other, site.boot)
    take_snapshot(alpha, site.other.path)
    alpha.virsh("blockpull", "vm", "vda", "--wait")
    alpha.virsh("blockcopy", "vm", "vda", site.data.path, "--reuse-external", "--raw",
                "--transient-job", "--pivot")
    beta.virsh("create", xml=guest("next", file_disk(site.other.path, kind="qcow2")))
