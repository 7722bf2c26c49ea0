"""What a guest, or libvirtd for it, can write besides its own disks."""

import pytest
from hypervisors import disk, file_disk, guest, lease
from steps import REFUSED, migration, start, turns, with_automatic_leases, with_leases


def with_nvram(xml, lun):
    firmware = ("<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>"
                "<nvram type='block' template='/usr/share/seabios/bios.bin'>"
                f"<source dev='{lun.path}'/></nvram>")
    return xml.replace("</os>", firmware + "</os>")


def test_an_nvram_stays_its_guests_through_a_pause_and_a_migration(defined_site):
    site = defined_site
    alpha, beta, gamma = site.hosts
    nvram = site.lun("nvram", size=128 << 10)
    alpha.virsh("create", xml=with_nvram(site.vm, nvram))
    clone = with_nvram(guest("clone", lease("clone")), nvram)
    assert f'It guards "{nvram.path}"' in gamma.refusal("create", xml=clone)
    alpha.virsh("suspend", "vm")
    alpha.virsh("resume", "vm")
    alpha.virsh(*migration(beta))
    assert beta.guest_problems() == []
    assert f'It guards "{nvram.path}"' in gamma.refusal("create", xml=clone)
    reset = alpha.refusal("start", "vm", "--reset-nvram")
    # libvirt 11 resets no raw device, whoever has it.
    assert f'It guards "{nvram.path}"' in reset or "only 'qcow2' formatted" in reset
    alpha.shell(f"test -b {nvram.path}")
    assert f'It guards "{nvram.path}"' in alpha.refusal("undefine", "vm", "--nvram")
    beta.virsh("destroy", "vm")
    gamma.virsh("create", xml=clone)


@with_automatic_leases
def test_a_local_nvram_is_made_reset_and_removed(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    firmware = ("<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>"
                "<nvram template='/usr/share/seabios/bios.bin'>/var/lib/nvram</nvram>")
    alpha.virsh("create", xml=site.vm.replace("</os>", firmware + "</os>"))
    alpha.virsh("destroy", "vm")
    alpha.virsh("start", "vm", "--reset-nvram")
    alpha.virsh("destroy", "vm")
    alpha.virsh("undefine", "vm", "--nvram")
    assert not alpha.file("/var/lib/nvram").exists()


def test_a_console_is_not_logged_to_a_lun_in_use(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    beta.virsh("create", xml=guest("customer", lun.disk(), lease("customer")))
    console = f"<serial type='file'><source path='{lun.path}'/></serial>"
    assert REFUSED in alpha.refusal("create", xml=guest("vm", console, lease("vm")))


@with_automatic_leases
def test_an_image_in_use_is_not_written_as_a_vmdks_extent(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    beta.virsh("create", xml=guest("owner", disk(site.data)))
    site.data.await_writes(beta)
    with open(site.other.file, "r+b") as descriptor:
        descriptor.write(b'# Disk DescriptorFile\nversion=1\nCID=fffffffe\nparentCID=ffffffff\n'
                         b'createType="vmfs"\nRW 32768 VMFS "data"\n'.ljust(4096, b"\0"))
    rival = guest("rival", file_disk(site.other.path, kind="vmdk"))
    assert "keeps its data in" in alpha.refusal("create", xml=rival)
    assert turns(site.data) == ["beta"]


@pytest.mark.parametrize("how", [[], ["--p2p"]], ids=["direct", "p2p"])
@with_leases
def test_a_migration_does_not_copy_a_shareable_disk_onto_a_lun_in_use(defined_site, how):
    site = defined_site
    alpha, beta, gamma = site.hosts
    lun, other = site.lun("a"), site.lun("b")
    vm = guest("vm", disk(site.boot), lun.disk("vdb", "<shareable/>"), lease("vm"))
    start(site, alpha, vm)
    gamma.virsh("create", xml=guest("customer", other.disk(), lease("customer")))
    before = other.sectors_written(beta)
    copy = migration(beta, "--live", *how, "--copy-storage-all", "--migrate-disks", "vdb")
    assert "--migrate-disks" in alpha.refusal(*copy, xml=vm.replace(lun.path, other.path))
    assert other.sectors_written(beta) == before
    site.boot.await_writes(alpha)
