"""Files on a server that libvirtd or its programs would change, with no word to a lock driver."""

import subprocess

import pytest
from comeback_stories import await_comeback, await_definition, kill
from hypervisors import file_disk, guest, lease
from lab import wait_until
from steps import REFUSED, migration, start, with_automatic_leases, with_leases

POOL = "/run/images/pool"
TPM = "<tpm model='tpm-tis'><backend type='emulator' version='2.0'/></tpm>"
ON_POOL = guest("vm", lease("vm"),
                file_disk(f"{POOL}/vm.base", kind="qcow2").replace("'none'", "'writethrough'"))
FIRMWARE = ("<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>"
            f"<nvram template='/usr/share/seabios/bios.bin'>{POOL}/nvram</nvram></os>")


def mount_everywhere(site, at, source="filer:/vms"):
    """Each host has a mount of its own. With a `source` like a server's, files have identities."""
    folder = site.boot.file.parent / source
    folder.mkdir(parents=True)
    folder.chmod(0o777)
    for host in site.hosts:
        host.shell(f"mkdir -p {at}; bindfs --xattr-none -o attr_timeout=0,entry_timeout=0,"
                   f"negative_timeout=0 {folder} {at}")
    return folder


def names_in(folder):
    return sorted(file.name for file in folder.rglob("*") if file.is_file())


@pytest.fixture
def pool(defined_site):
    """Its hosts change the owners of images, as libvirt does by default."""
    site = defined_site
    folder = mount_everywhere(site, POOL)
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", site.boot.file, folder / "vm.base"],
                   check=True)
    for host in site.hosts:
        settings = host.file("/etc/libvirt/qemu.conf")
        settings.write_text(settings.read_text().replace("ownership = 0", "ownership = 1"))
        host.crash_libvirtd()
    return folder


def needs_external_reverts(host):
    if "libvirt 9." in host.virsh("version"):
        pytest.skip("libvirt 9 cannot revert to an external snapshot")


def test_a_revert_deletes_no_overlay_that_another_host_uses(defined_site, pool):
    alpha, beta, _ = defined_site.hosts
    needs_external_reverts(alpha)
    alpha.virsh("define", xml=ON_POOL)
    alpha.virsh("snapshot-create-as", "vm", "first", "--disk-only")
    beta.virsh("create", xml=alpha.virsh("dumpxml", "vm"))
    for command in "snapshot-revert", "snapshot-delete":
        assert "held by host" in alpha.refusal(command, "vm", "first")
    assert names_in(pool) == ["vm.base", "vm.first"]
    beta.virsh("destroy", "vm")
    alpha.virsh("snapshot-revert", "vm", "first", "--running")
    assert "vm.first" not in names_in(pool)


@with_leases
def test_a_live_revert_is_refused_while_the_guest_still_runs(defined_site, pool):
    alpha = defined_site.hosts[0]
    needs_external_reverts(alpha)
    alpha.virsh("create", xml=ON_POOL)
    alpha.virsh("snapshot-create-as", "vm", "warm", "--memspec", f"{POOL}/memory", "--diskspec",
                "vda,snapshot=external")
    qemu = alpha.qemu_pid("vm")
    assert "vm.trusted" in alpha.refusal("snapshot-revert", "vm", "warm")
    assert alpha.state("vm") == "running" and alpha.qemu_pid("vm") == qemu
    alpha.file("/var/lib/tenure/saved-guests/vm.trusted").touch()
    alpha.virsh("snapshot-revert", "vm", "warm")
    assert alpha.state("vm") == "running" and "vm.warm" not in names_in(pool)


@with_automatic_leases
def test_a_commit_from_the_middle_of_a_chain_removes_its_file(defined_site, pool):
    alpha = defined_site.hosts[0]
    alpha.virsh("create", xml=ON_POOL)
    for name in "middle", "top":
        alpha.virsh("snapshot-create-as", "vm", name, "--disk-only", "--no-metadata")
    alpha.virsh("blockcommit", "vm", "vda", "--top", f"{POOL}/vm.middle", "--delete", "--wait")
    wait_until(lambda: names_in(pool) == ["vm.base", "vm.top"], "the file to go")
    assert alpha.guest_problems() == []


@with_leases
def test_a_guest_that_leaves_asks_for_no_lease_of_its_images(defined_site, pool):
    """libvirt opens each for writing, to drop its note of the image's first owner."""
    alpha, beta, _ = defined_site.hosts
    alpha.virsh("create", xml=guest("vm", defined_site.lun("a").disk(), lease("vm")))
    alpha.virsh(*migration(beta))
    assert REFUSED not in alpha.log()


def test_a_guest_makes_and_removes_its_own_files_and_migrates(defined_site, pool):
    alpha, beta, _ = defined_site.hosts
    log = f"<serial type='file'><source path='{POOL}/log' append='on'/></serial></devices>"
    alpha.virsh("create", xml=ON_POOL.replace("</devices>", log))
    alpha.virsh("snapshot-create-as", "vm", "top", "--disk-only", "--no-metadata")
    alpha.virsh("blockcommit", "vm", "vda", "--active", "--pivot", "--delete")
    wait_until(lambda: names_in(pool) == ["log", "vm.base"], "the overlay to go")
    job = alpha.file("/var/lib/backup.xml")
    job.write_text("<domainbackup mode='pull'><server transport='unix' socket='/run/lock/backup'/>"
                   f"<disks><disk name='vda'><scratch file='{POOL}/scratch'/></disk></disks>"
                   "</domainbackup>")
    alpha.shell("mkdir -m 777 -p /run/lock")
    alpha.virsh("backup-begin", "vm", job)
    alpha.virsh("domjobabort", "vm")
    wait_until(lambda: names_in(pool) == ["log", "vm.base"], "the scratch file to go")
    assert "the guest is using" in alpha.refusal("save", "vm", f"{POOL}/vm.base")
    for _ in range(2):
        alpha.virsh("save", "vm", f"{POOL}/saved")
        alpha.virsh("restore", f"{POOL}/saved")
    alpha.virsh(*migration(beta))
    assert beta.state("vm") == "running" and beta.guest_problems() == []


@with_leases
def test_volumes_are_made_where_files_have_no_identity(defined_site):
    alpha = defined_site.hosts[0]
    folder = mount_everywhere(defined_site, POOL, "no-identity")
    alpha.virsh("pool-create-as", "pool", "dir", "--target", POOL)
    alpha.virsh("vol-create-as", "pool", "first", "1M", "--format", "qcow2")
    alpha.virsh("vol-clone", "first", "second", "--pool", "pool")
    (folder / "unlisted").write_text("data")
    alpha.refusal("vol-create-as", "pool", "unlisted", "1M", "--format", "qcow2")
    assert (folder / "unlisted").read_text() == "data"


@with_leases
@pytest.mark.parametrize("command", ["undefine vm --nvram", "start vm --reset-nvram"])
def test_the_nvram_of_a_guest_that_runs_elsewhere_stays(defined_site, pool, command):
    alpha, beta, _ = defined_site.hosts
    xml = ON_POOL.replace("</os>", FIRMWARE)
    beta.virsh("create", xml=xml)
    before = (pool / "nvram").stat().st_ino
    alpha.virsh("define", xml=xml)
    words = command.split()
    assert "held by host" in alpha.refusal(*words)
    assert (pool / "nvram").stat().st_ino == before
    beta.virsh("destroy", "vm")
    alpha.virsh(*words)


@pytest.mark.parametrize("source", ["filer:/tpm", "no-identity"])
def test_so_does_its_tpms_state(site, source):
    """libvirt removes it at an undefine, and when a transient guest ends or is refused."""
    alpha, beta, _ = site.hosts
    folder = mount_everywhere(site, "/var/lib/libvirt/swtpm", source)
    xml = site.vm.replace("<devices>", "<devices>" + TPM)
    start(site, beta, xml)
    before = names_in(folder)
    assert "tpm2-00.permall" in before
    assert REFUSED in alpha.refusal("create", xml=xml)
    if alpha.defines:
        alpha.virsh("undefine", "vm")
    assert names_in(folder) == before
    beta.virsh("destroy", "vm")
    if beta.defines:
        beta.virsh("undefine", "vm")
    assert names_in(folder) == []


def test_a_start_that_would_set_up_that_tpm_again_is_refused(site):
    alpha, beta, _ = site.hosts
    mount_everywhere(site, "/var/lib/libvirt/swtpm")
    banks = "'2.0'><active_pcr_banks><sha256/></active_pcr_banks></backend>"
    xml = site.vm.replace("<devices>", "<devices>" + TPM.replace("'2.0'/>", banks))
    start(site, beta, xml)
    assert alpha.attempt("create", xml=xml).returncode != 0
    assert "Could not run '/usr/bin/swtpm_setup" in alpha.log()
    beta.virsh("destroy", "vm")
    start(site, alpha, xml)


@with_automatic_leases
def test_a_guest_with_a_transient_disk_comes_back_on_a_new_overlay(defined_site, pool):
    site = defined_site
    site.hosts[0].virsh("create", xml=ON_POOL.replace("</disk>", "<transient/></disk>"))
    await_definition(site.hosts[0], "ready")
    kill(site, site.hosts[0])
    rescuer = await_comeback(site)
    wait_until(lambda: rescuer.state("vm") == "running", "its start to end")
    assert "vm.base.TRANSIENT-vm" in rescuer.virsh("domblklist", "vm")
    assert names_in(pool) == ["vm.base", "vm.base.TRANSIENT-vm"]


def test_a_guest_whose_tpm_is_set_up_at_each_start_comes_back(defined_site):
    site = defined_site
    mount_everywhere(site, "/var/lib/libvirt/swtpm")
    banks = "'2.0'><active_pcr_banks><sha256/></active_pcr_banks></backend>"
    start(site, site.hosts[0],
          site.vm.replace("<devices>", "<devices>" + TPM.replace("'2.0'/>", banks)))
    await_definition(site.hosts[0], "ready")
    kill(site, site.hosts[0])
    await_comeback(site)


@pytest.mark.parametrize("defines", [False], ids=["transient"])
def test_libvirtd_starts_and_stops_a_guest_while_the_daemon_is_away(site):
    alpha = site.hosts[0]
    folder = mount_everywhere(site, "/var/lib/libvirt/swtpm")
    start(site, alpha, site.vm.replace("<devices>", "<devices>" + TPM))
    alpha.file("/run/tenure/tenured.sock").unlink()
    alpha.crash_libvirtd()
    # This waits until libvirtd has found the guest again, which a destroy would not.
    alpha.virsh("domblkstat", "vm")
    site.boot.await_writes(alpha)
    alpha.virsh("destroy", "vm")
    assert "tpm2-00.permall" in names_in(folder)
