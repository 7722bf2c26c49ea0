"""Commands that rewrite the image of a guest that is shut off here, and runs elsewhere."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypervisors import file_disk, guest, lease
from lab import wait_until
from steps import (REFUSED, await_free, await_holder, start, turns, with_automatic_leases,
                   with_leases)

each_snapshot_command = pytest.mark.parametrize(
    "command", [("snapshot-revert", "vm", "cold", "--running"),
                ("snapshot-create-as", "vm", "another"),
                ("snapshot-delete", "vm", "cold")], ids=lambda words: words[0])


@each_snapshot_command
@with_automatic_leases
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


def test_no_external_snapshot_is_made_of_a_guest_that_runs_elsewhere(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    alpha.virsh("define", xml=site.vm)
    start(site, beta)
    snapshot = "snapshot-create-as", "vm", "--disk-only", "--diskspec", "vda,file=/var/lib/overlay"
    assert "held by host" in alpha.refusal(*snapshot)
    beta.virsh("destroy", "vm")
    alpha.virsh(*snapshot)


@each_snapshot_command
@with_leases
def test_a_snapshot_command_leaves_alone_one_with_no_identity(defined_site, command):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.boot.make_qcow2()
    xml = site.vm.replace("type='raw'", "type='qcow2'")
    alpha.virsh("define", xml=xml)
    settings = alpha.file("/etc/libvirt/qemu-sanlock.conf")
    settings.write_text("require_lease_for_disks = 0\n")
    alpha.virsh("snapshot-create-as", "vm", "cold")
    settings.write_text("")
    start(site, beta, xml)
    done = alpha.attempt(*command)
    assert REFUSED in done.stderr or command[0] == "snapshot-delete"
    assert turns(site.boot) == ["alpha", "beta"]


@each_snapshot_command
@with_leases
def test_nor_a_lun_until_its_guest_has_stopped(defined_site, command):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    site.boot.make_qcow2()
    lun.write(beta, 0, site.boot.file.read_bytes())
    xml = guest("vm", lun.disk().replace("type='raw'", "type='qcow2'"), lease("vm"))
    alpha.virsh("define", xml=xml)
    alpha.virsh("snapshot-create-as", "vm", "cold")
    beta.virsh("create", xml=xml)
    before = lun.sectors_written(alpha)
    done = alpha.attempt(*command)
    assert REFUSED in done.stderr or command[0] == "snapshot-delete"
    assert lun.sectors_written(alpha) == before
    beta.virsh("destroy", "vm")
    alpha.virsh("snapshot-create-as", "vm", "later")
    assert lun.sectors_written(alpha) > before


@with_automatic_leases
def test_a_volume_that_is_in_use_elsewhere_is_not_overwritten(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    alpha.virsh("pool-create-as", "images", "dir", "--target", "/run/images")
    alpha.virsh("define", xml=site.vm)
    start(site, beta)
    sector = alpha.file("/var/lib/sector")
    sector.write_bytes(site.data.file.read_bytes()[:512])
    upload = "vol-upload", "boot", sector, "--pool", "images"
    assert REFUSED in alpha.refusal(*upload)
    for command, *more in (["vol-wipe"], ["vol-wipe", "--algorithm", "trim"], ["vol-delete"],
                           ["vol-resize", "1M", "--shrink"]):
        assert REFUSED in alpha.refusal(command, site.boot.path, *more)
    assert turns(site.boot) == ["beta"]

    beta.virsh("destroy", "vm")
    alpha.virsh(*upload)
    start(site, beta)
    assert turns(site.boot) == ["beta", "alpha", "beta"]


@with_leases
def test_an_old_definition_lets_no_command_overwrite_an_image_with_no_identity(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    alpha.virsh("pool-create-as", "images", "dir", "--target", "/run/images")
    site.boot.make_qcow2()
    old = site.vm.replace("type='raw'", "type='qcow2'")
    alpha.virsh("define", xml=old)
    start(site, beta, guest("new", file_disk(site.boot.path, kind="qcow2"), lease("new")))
    alpha.unname_images()
    sector = alpha.file("/var/lib/sector")
    sector.write_bytes(site.data.file.read_bytes()[:512])
    for command in ("vol-upload {} " + str(sector), "vol-wipe {}", "vol-wipe {} --algorithm trim",
                    "vol-delete {}", "vol-resize {} 1M --shrink", "snapshot-create-as vm cold"):
        refusal = alpha.refusal(*command.format(site.boot.path).split())
        assert "it has no identity" in refusal
    assert turns(site.boot) == ["beta"]


@with_leases
def test_a_lun_is_rewritten_only_once_its_guest_has_stopped(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    beta.virsh("create", xml=guest("customer", lun.disk(), lease("customer")))
    alpha.shell(f"mkdir /var/lib/luns && ln -s {lun.path} /var/lib/luns/a")
    alpha.virsh("pool-create-as", "luns", "dir", "--target", "/var/lib/luns")
    sector = alpha.file("/var/lib/sector")
    sector.write_bytes(lun.boot_sector)
    upload = "vol-upload", "a", sector, "--pool", "luns"
    before = lun.sectors_written(alpha)
    assert "held by host" in alpha.refusal(*upload)
    for command, *more in (["vol-wipe"], ["vol-wipe", "--algorithm", "trim"], ["vol-delete"],
                           ["vol-resize", "1M", "--shrink"]):
        assert "held by host" in alpha.refusal(command, "a", *more, "--pool", "luns")
    assert lun.read(alpha, 0) == lun.boot_sector and lun.sectors_written(alpha) == before
    beta.virsh("destroy", "customer")
    alpha.virsh("vol-wipe", "a", "--pool", "luns")
    assert not any(lun.read(alpha, 0))
    alpha.virsh(*upload)
    assert lun.read(alpha, 0) == lun.boot_sector
    beta.virsh("create", xml=guest("customer", lun.disk(), lease("customer")))


@with_automatic_leases
def test_a_guest_does_not_start_on_a_volume_that_is_being_uploaded(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    alpha.virsh("pool-create-as", "images", "dir", "--target", "/run/images")
    upload = ["virsh", "-c", alpha.uri, "vol-upload", site.boot.path, "/dev/stdin"]
    with subprocess.Popen(upload, stdin=subprocess.PIPE) as client:
        await_holder(site, alpha, site.vm_lease)
        assert REFUSED in beta.refusal("create", xml=site.vm)
        client.kill()
    await_free(beta, site.vm_lease)


@with_automatic_leases
def test_a_client_that_may_only_read_is_refused_before_any_lease_is_asked_for(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    alpha.virsh("pool-create-as", "images", "dir", "--target", "/run/images")
    start(site, beta)
    assert "read only access" in alpha.refusal("--readonly", "vol-wipe", site.boot.path)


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


@pytest.mark.parametrize("snapshot", ["cold", "warm"])
@pytest.mark.parametrize("fault", ["the daemon dies", "a dump over its image"])
@with_automatic_leases
def test_a_revert_survives_a_fault_between_its_two_qemus(defined_site, snapshot, fault):
    site = defined_site
    alpha = site.hosts[0]
    site.boot.make_qcow2()
    alpha.virsh("create", xml=guest("other"))
    alpha.virsh("define", xml=site.vm.replace("type='raw'", "type='qcow2'"))
    alpha.virsh("snapshot-create-as", "vm", "cold")
    alpha.virsh("start", "vm")
    site.boot.await_writes(alpha)
    alpha.virsh("snapshot-create-as", "vm", "warm")
    alpha.add_hook("wait", '[ "$1 $2" != "vm stopped" ] || { touch /run/waiting\n'
                           "while [ -e /run/waiting ]; do sleep 0.1; done; }")
    with ThreadPoolExecutor() as pool:
        revert = pool.submit(alpha.virsh, "snapshot-revert", "vm", snapshot, "--running")
        wait_until(alpha.file("/run/waiting").exists, "the first QEMU to end")
        try:
            if fault == "the daemon dies":
                site.lab.wait_for("fault", line=site.lab.do("kill_daemon", hosts=[0], for_=4))
            else:
                assert REFUSED in alpha.refusal("dump", "other", site.boot.path)
        finally:
            alpha.file("/run/waiting").unlink()
        revert.result()
    site.boot.await_writes(alpha)
