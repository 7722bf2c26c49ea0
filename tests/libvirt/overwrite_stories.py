"""Commands that could overwrite an image in use, or leave its lease behind."""

import os
import subprocess

import pytest
from hypervisors import disk, file_disk, guest, lease, network_disk
from lab import wait_until
from steps import (REFUSED, link, make_overlay, migration, set_map, start, take_snapshot, turns,
                   with_automatic_leases, with_leases)

ALIAS = "/var/lib/alias"
SCSI = "<controller type='scsi' model='virtio-scsi'/>"


def another_path_to_an_image_in_use(site):
    beta = site.hosts[1]
    beta.virsh("create", xml=guest("owner", disk(site.data)))
    site.data.await_writes(beta)
    return link(site, ALIAS, site.data)


def keep_data_in(image, top):
    """qemu-img would empty the data file, so the header is made with another at a path as long."""
    stand_in = "x" * len(image.path)
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", "-o",
                    f"data_file={stand_in},data_file_raw=on", top, "16M"],
                   cwd=top.parent, check=True)
    top.write_bytes(top.read_bytes().replace(stand_in.encode(), image.path.encode()))
    top.chmod(0o666)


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


@with_automatic_leases
def test_a_backup_holds_its_target_until_it_ends(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    owner = guest("owner", disk(site.data))
    start(site, alpha)
    site.data.make_qcow2()
    job = alpha.file("/var/lib/backup.xml")
    job.write_text("<domainbackup mode='pull'><server transport='unix' socket='/run/lock/backup'/>"
                   f"<disks><disk name='vda'><scratch file='{link(site, ALIAS, site.data)}'/>"
                   "</disk></disks></domainbackup>")
    alpha.shell("mkdir -m 777 -p /run/lock")
    alpha.virsh("backup-begin", "vm", job, "--reuse-external")
    assert REFUSED in beta.refusal("create", xml=owner)
    alpha.virsh("domjobabort", "vm")
    beta.virsh("create", xml=owner)


@pytest.mark.parametrize("command", [
    "save vm {}", "dump vm {} --memory-only", "dump vm {}",
    "snapshot-create-as vm --no-metadata --memspec {} --diskspec vda,snapshot=no",
    "blockcopy vm vda {} --blockdev --raw --reuse-external",
    "snapshot-create-as vm --no-metadata --disk-only --diskspec vda,stype=block,file={}",
    "pool-create-as pool disk --source-dev {} --target /dev --overwrite"],
    ids=["save", "memory", "dump", "checkpoint", "copy", "snapshot", "pool"])
@pytest.mark.parametrize("defines", [False], ids=["transient"])
def test_no_command_overwrites_a_lun_that_another_guest_writes(either_site, command):
    site = either_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    beta.virsh("create", xml=guest("customer", lun.disk(), lease("customer")))
    start(site, alpha)
    alpha.shell(f"ln -s {lun.path} {ALIAS}")
    # Without this, no save goes to a device at all.
    alpha.shell("install -D /dev/null /var/lib/tenure/saved-guests/vm.trusted")
    alpha.configure_tenure(
        'uncounted_queue = 128\n[image_disks]\n"/*" = [0]\n')
    assert "held by host" in alpha.refusal(*command.format(ALIAS).split())
    assert lun.read(alpha, 0) == lun.boot_sector
    site.boot.await_writes(alpha)


@with_leases
def test_nor_an_image_with_no_identity(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data), lease("owner")))
    start(site, alpha)
    alpha.unname_images()
    for command in ("blockcopy vm vda {} --raw --reuse-external --transient-job", "save vm {}",
                    "snapshot-create-as vm --disk-only --reuse-external --diskspec vda,file={}"):
        assert "it has no identity" in alpha.refusal(*command.format(site.data.path).split())
    assert turns(site.data) == ["beta"]


@with_leases
def test_a_pool_is_neither_built_on_a_lun_in_use_nor_deleted_from_it(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    beta.virsh("create", xml=guest("customer", lun.disk(), lease("customer")))
    alpha.virsh("pool-define-as", "disk", "disk", "--source-dev", lun.path, "--target", "/dev")
    alpha.virsh("pool-define-as", "fs", "fs", "--source-dev", lun.other_path, "--target", "/run/fs")
    for command in ("pool-build disk --overwrite", "pool-start disk --build", "pool-delete disk",
                    "pool-build fs --overwrite", "pool-start fs --no-overwrite", "pool-start fs",
                    "pool-start fs --build"):
        assert "held by host" in alpha.refusal(*command.split())
    assert lun.read(alpha, 0) == lun.boot_sector
    alpha.virsh("pool-build", "fs")
    beta.virsh("destroy", "customer")
    alpha.virsh("pool-delete", "disk")
    assert not any(lun.read(alpha, 0))


@with_automatic_leases
def test_no_guest_starts_or_arrives_under_a_libvirtd_that_lacks_the_preload(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.file("/run/no-preload").touch()
    beta.crash_libvirtd()
    assert "tenure-libvirt-preload.so" in beta.refusal("create", xml=site.vm)
    assert "tenure-libvirt-preload.so" in beta.guest_problems()[0]
    start(site, alpha)
    assert "tenure-libvirt-preload.so" in alpha.refusal(*migration(beta))
    assert turns(site.boot) == ["alpha"] and alpha.guest_problems() == []


@with_automatic_leases
def test_a_resize_from_an_old_size_does_not_truncate_a_volume_in_use(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    volume = plain_volume(site, alpha)
    start(site, beta, guest("vm", disk(site.boot), file_disk(volume, "vdb")))
    beta.virsh("blockresize", "vm", "vdb", "64M")
    alpha.attempt("vol-resize", volume, "16M", "--delta")
    assert volume.stat().st_size >= 64 << 20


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


@pytest.mark.parametrize("defines", [False], ids=["transient"])
def test_the_volume_of_a_transient_guest_is_not_wiped_on_its_own_host(site):
    alpha = site.hosts[0]
    volume = plain_volume(site, alpha)
    alpha.virsh("create", xml=guest("vm", file_disk(volume), lease("vm")))
    alpha.attempt("vol-wipe", volume)
    with open(volume, "rb") as image:
        assert image.read(4) == b"data"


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


@with_automatic_leases
def test_an_image_in_use_is_not_written_as_a_data_file(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data)))
    site.data.await_writes(beta)
    top = alpha.file("/var/lib/top")
    keep_data_in(site.data, top)
    rival = file_disk("/var/lib/top", "vdb", kind="qcow2")
    assert "keeps its data in" in alpha.refusal("create", xml=guest("rival", rival))
    start(site, alpha)
    assert "keeps its data in" in alpha.refusal("attach-device", "vm", xml=rival)
    assert turns(site.data) == ["beta"]


def test_nor_by_a_backup_a_resize_or_a_network_disk(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data), lease("owner")))
    start(site, alpha, guest("vm", disk(site.boot), SCSI, lease("vm")))
    top = alpha.file("/var/lib/pool/top")
    top.parent.mkdir()
    keep_data_in(site.data, top)
    job = alpha.file("/var/lib/backup.xml")
    job.write_text("<domainbackup><disks><disk name='vda' type='file'>"
                   "<target file='/var/lib/pool/top'/></disk></disks></domainbackup>")
    assert "keeps its data in" in alpha.refusal("backup-begin", "vm", job, "--reuse-external")
    alpha.virsh("pool-create-as", "pool", "dir", "--target", "/var/lib/pool")
    shrink = alpha.refusal("vol-resize", "/var/lib/pool/top", "1M", "--shrink")
    assert REFUSED in shrink and site.data.path in shrink

    with open(site.other.file, "r+b") as served:
        served.write(top.read_bytes())
    site.other.let_anybody_connect()
    remote = network_disk(site.other).replace("'raw'", "'qcow2'").replace(
        "<target dev='vda'", "<backingStore/><target dev='sda'")
    assert "keeps its data in" in alpha.refusal("attach-device", "vm", xml=remote)
    assert "keeps its data in" in alpha.refusal("create", xml=guest("a", remote, SCSI, lease("a")))
    assert turns(site.data) == ["beta"]


@with_leases
def test_nor_by_a_header_in_a_slice(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data), lease("owner")))
    start(site, alpha, guest("vm", disk(site.boot), SCSI, lease("vm")))
    top = alpha.file("/var/lib/top")
    keep_data_in(site.data, top)
    top.write_bytes(bytes(1 << 20) + top.read_bytes().ljust(4 << 20, b"\0"))
    sliced = ("<disk type='file'><driver name='qemu' type='qcow2'/><source file='/var/lib/top'>"
              f"<slices><slice type='storage' offset='{1 << 20}' size='{4 << 20}'/></slices>"
              "</source><target dev='sda'/></disk>")
    assert "<slice>" in alpha.refusal("attach-device", "vm", xml=sliced)
    assert "<slice>" in alpha.refusal("create", xml=guest("a", sliced, SCSI, lease("a")))
    assert turns(site.data) == ["beta"]


@with_leases
def test_a_refused_start_removes_no_image_at_the_path_of_a_socket(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    beta.virsh("create", xml=guest("owner", lun.disk(), lease("owner")))
    serial = "<serial type='unix'><source mode='bind' path='{}'/></serial>"
    assert REFUSED in alpha.refusal("create", xml=guest("vm", serial.format(lun.path)))
    alpha.shell(f"test -L {lun.path}")
    alpha.virsh("create", xml=guest("other", serial.format("/run/socket")))
    assert alpha.file("/run/socket").is_socket()
    alpha.virsh("destroy", "other")
    assert not alpha.file("/run/socket").exists()


@pytest.mark.parametrize("maker", ["backup", "migration", "p2p", "disks"])
@with_leases
def test_no_socket_of_a_job_replaces_an_image_in_use(defined_site, maker):
    site = defined_site
    alpha, beta, _ = site.hosts
    volume = plain_volume(site, alpha)
    volume.parent.chmod(0o777)
    beta.virsh("create", xml=guest("owner", file_disk(volume), lease("owner")))
    start(site, alpha)
    target = volume.with_name("target")
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", target, "16M"], check=True)
    target.chmod(0o666)

    def attempt(path):
        if maker == "backup":
            job = alpha.file("/var/lib/backup.xml")
            job.write_text(f"<domainbackup mode='pull'><server transport='unix' socket='{path}'/>"
                           f"<disks><disk name='vda'><scratch file='{target}'/></disk></disks>"
                           "</domainbackup>")
            return alpha.attempt("backup-begin", "vm", job, "--reuse-external")
        if maker == "disks":
            copy = migration(beta, "--live", "--copy-storage-all", "--disks-uri", f"unix://{path}")
            return alpha.attempt(*copy, xml=guest("vm", file_disk(target, kind="qcow2"),
                                                  lease("vm")))
        return alpha.attempt("migrate", "vm", beta.uri, "--unsafe", "--live", "--migrateuri",
                             f"unix://{path}", *["--p2p"] * (maker == "p2p"))

    refused = attempt(volume)
    assert volume.is_file() and volume.stat().st_size == 16 << 20
    assert f'{REFUSED}a socket would replace "{volume}"' in refused.stderr
    done = attempt(volume.with_name("socket"))
    assert done.returncode == 0, done.stderr


@with_leases
def test_no_pool_mounts_a_lun_that_a_guest_reads(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    alpha.shell(f"mkfs.ext4 -qF -L tenure-a {lun.path}; mkdir /run/fs")
    beta.virsh("create", xml=guest("reader", lun.disk(extra="<readonly/>")))
    before = lun.sectors_written(alpha)
    where = "fs", "--target", "/run/fs", "--source-dev"
    assert "no full path" in alpha.refusal("pool-create-as", "label", *where, "LABEL=tenure-a")
    alpha.virsh("pool-define-as", "pool", *where, lun.path, "--source-format", "ext4")
    assert "shared by" in alpha.refusal("pool-start", "pool")
    alpha.virsh("pool-autostart", "pool")
    alpha.file("/run/libvirt/storage/autostarted").unlink(missing_ok=True)
    alpha.crash_libvirtd()
    assert "Failed to autostart storage pool 'pool'" in alpha.log()
    assert lun.sectors_written(alpha) == before

    beta.virsh("destroy", "reader")
    alpha.virsh("pool-start", "pool", "--overwrite")
    alpha.shell("mountpoint /run/fs")
    alpha.virsh("pool-destroy", "pool")


@with_leases
def test_a_pool_that_libvirtd_finds_mounted_is_adopted(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    alpha.virsh("pool-define-as", "pool", "fs", "--target", "/run/fs", "--source-dev", lun.path)
    alpha.shell(f"mkfs.ext4 -qF {lun.path}; mkdir /run/fs; mount {lun.path} /run/fs")
    assert alpha.guest_problems()
    alpha.crash_libvirtd()
    assert "pool" in alpha.virsh("pool-list", "--name")
    wait_until(lambda: "which its holder mounted" in alpha.tenure("status").stdout, "its lease")
    assert not alpha.guest_problems()
    assert REFUSED in beta.refusal("create", xml=guest("vm", lun.disk(), lease("vm")))
    alpha.virsh("pool-destroy", "pool")
