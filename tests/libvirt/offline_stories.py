"""Commands that rewrite the image of a guest that is shut off here, and runs elsewhere."""

import pytest
from hypervisors import guest, lease
from steps import REFUSED, start, turns, with_leases


@pytest.mark.parametrize("command", [("snapshot-revert", "vm", "cold", "--running"),
                                     ("snapshot-create-as", "vm", "another"),
                                     ("snapshot-delete", "vm", "cold")], ids=lambda words: words[0])
def test_a_snapshot_command_leaves_alone_an_image_that_runs_elsewhere(defined_site, command):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.boot.make_qcow2()
    xml = site.vm.replace("type='raw'", "type='qcow2'")
    alpha.virsh("define", xml=xml)
    alpha.virsh("snapshot-create-as", "vm", "cold")
    start(site, beta, xml)
    # libvirt forgets a snapshot even if qemu-img could not delete it.
    done = alpha.attempt(*command)
    assert REFUSED in done.stderr or command[0] == "snapshot-delete"
    assert turns(site.boot) == ["alpha", "beta"]
    beta.virsh("destroy", "vm")
    alpha.virsh("snapshot-create-as", "vm", "later")


@pytest.mark.xfail(strict=True, reason="V20: libvirtd writes a volume itself, and tells nobody")
@with_leases
def test_a_volume_that_is_in_use_elsewhere_is_not_overwritten(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    alpha.virsh("pool-create-as", "images", "dir", "--target", "/run/images")
    start(site, beta)
    sector = alpha.file("/var/lib/sector")
    sector.write_bytes(site.data.file.read_bytes()[:512])
    alpha.attempt("vol-upload", "boot", sector, "--pool", "images")
    assert turns(site.boot) == ["beta"]


def test_a_snapshot_does_not_format_a_lun_that_another_guest_writes(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    beta.virsh("create", xml=guest("customer", lun.disk(), lease("customer")))
    alpha.virsh("define", xml=site.vm)
    snapshot = ("<domainsnapshot><disks><disk name='vda' snapshot='external' type='block'>"
                f"<driver type='qcow2'/><source dev='{lun.path}'/></disk></disks></domainsnapshot>")
    assert REFUSED in alpha.refusal("snapshot-create", "vm", "--disk-only", "--no-metadata",
                                    xml=snapshot)
