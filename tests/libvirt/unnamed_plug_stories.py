"""Images that a guest gains, and of which libvirt tells its lock driver nothing."""

from hypervisors import disk, file_disk, guest, lease, network_disk
from steps import (REFUSED, await_free, automatic_lease, make_overlay, start, turns,
                   with_automatic_leases, with_leases)

SCSI = "<controller type='scsi' model='virtio-scsi'/>"
DRIVE = "<disk type='file' device='cdrom'><target dev='sdc' bus='scsi'/></disk>"


@with_automatic_leases
def test_an_image_that_another_guest_writes_is_neither_a_medium_nor_a_base(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data)))
    start(site, alpha, guest("vm", disk(site.boot), SCSI, DRIVE))
    make_overlay(site.other, site.data)
    base = (f"<backingStore type='file'><format type='raw'/><source file='{site.data.path}'/>"
            "<backingStore/></backingStore>")
    medium = "change-media", "vm", "sdc", site.data.path, "--live"
    assert REFUSED in alpha.refusal(*medium)
    for named in base, "":
        overlay = file_disk(site.other.path, "sda", "qcow2", named)
        assert REFUSED in alpha.refusal("attach-device", "vm", xml=overlay)
    alpha.virsh("attach-device", "vm", "--config", xml=overlay)

    beta.virsh("destroy", "owner")
    alpha.virsh(*medium)
    assert REFUSED in beta.refusal("start", "owner")
    alpha.virsh("change-media", "vm", "sdc", "--eject", "--live", "--force")
    beta.virsh("start", "owner")


@with_leases
def test_a_network_disk_that_another_guest_writes_is_neither_plugged_in_nor_copied_to(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.data.let_anybody_connect()
    remote = network_disk(site.data)
    beta.virsh("create", xml=guest("owner", remote, lease("owner")))
    start(site, alpha, guest("vm", disk(site.boot), SCSI, lease("vm")))
    assert REFUSED in alpha.refusal("attach-device", "vm", xml=remote.replace("vda", "sda"))
    target = alpha.file("/var/lib/target.xml")
    target.write_text(remote)
    copy = "blockcopy", "vm", "vda", "--xml", target, "--reuse-external", "--transient-job"
    assert REFUSED in alpha.refusal(*copy)

    beta.virsh("destroy", "owner")
    alpha.virsh(*copy, "--pivot")
    assert REFUSED in beta.refusal("start", "owner")
    assert alpha.guest_problems() == []


@with_automatic_leases
def test_a_plug_is_refused_for_its_cache_mode_and_one_that_fails_keeps_no_lease(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    unsafe = disk(site.data, "vdb").replace("'none'", "'unsafe'")
    assert "cache='none'" in alpha.refusal("attach-device", "vm", xml=unsafe)
    taken_target = disk(site.data, "vda", "<readonly/>")
    assert REFUSED not in alpha.refusal("attach-device", "vm", xml=taken_target)
    await_free(alpha, automatic_lease(site.data.path))
    assert turns(site.data) == []


@with_automatic_leases
def test_nor_is_the_base_that_only_a_network_disks_header_names(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data)))
    start(site, alpha, guest("vm", disk(site.boot), SCSI))
    make_overlay(site.other, site.data)
    site.other.let_anybody_connect()
    with open(alpha.file("/etc/tenure/tenure.toml"), "a") as the_map:
        print('"nbd://*" = [0]', file=the_map)
    overlay = network_disk(site.other).replace("'raw'", "'qcow2'").replace("vda", "sda")
    assert "<backingStore>" in alpha.refusal("attach-device", "vm", xml=overlay)
    assert "<backingStore>" in alpha.refusal("create", xml=guest("a", overlay, SCSI, lease("a")))

    base = (f"<backingStore type='file'><format type='raw'/><source file='{site.data.path}'/>"
            "<backingStore/></backingStore>")
    overlay = overlay.replace("<target", base + "<target")
    assert "held by host" in alpha.refusal("attach-device", "vm", xml=overlay)
    beta.virsh("destroy", "owner")
    alpha.virsh("attach-device", "vm", xml=overlay)


@with_leases
def test_a_lun_is_no_hostdev(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    lun = ("<hostdev mode='subsystem' type='scsi'><source protocol='iscsi' name='iqn.2027-01.a/1'>"
           "<host name='127.0.0.1'/></source></hostdev>")
    start(site, alpha, guest("vm", disk(site.boot), SCSI, lease("vm")))
    assert "<disk device='lun'>" in alpha.refusal("attach-device", "vm", xml=lun)
    assert "<disk device='lun'>" in alpha.refusal("create", xml=guest("a", SCSI, lun, lease("a")))


@with_leases
def test_a_network_disk_that_is_said_to_have_no_base_starts(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    site.boot.make_qcow2()
    site.boot.let_anybody_connect()
    alone = network_disk(site.boot).replace("'raw'", "'qcow2'")
    xml = guest("vm", alone.replace("<target", "<backingStore/><target"), lease("vm"))
    alpha.virsh("create", xml=xml)
    assert alpha.guest_problems() == []
