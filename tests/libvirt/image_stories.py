"""One image under two names, images that guests only read, and the page cache."""

import os
import subprocess

import pytest
from hypervisors import disk, file_disk, guest, lease, network_disk
from lab import wait_until
from steps import (FAULTS, REFUSED, add_load, always_starting, link, migrating, migration, snapshot,
                   start, turns, with_automatic_leases, with_leases)

SCSI = "<controller type='scsi' model='virtio-scsi'/>"


def test_two_paths_to_one_lun_keep_each_other_out(either_site):
    site = either_site
    alpha, beta, gamma = site.hosts
    lun = site.lun("a")
    alpha.virsh("create", xml=guest("vm", lun.disk(), lease("vm")))
    site.vm = guest("vm", lun.disk(path=lun.other_path), lease("another-key"))
    assert f'It guards "{lun.other_path}"' in beta.refusal("create", xml=site.vm)

    with always_starting(site, gamma):
        alpha.virsh("suspend", "vm")
        alpha.virsh("resume", "vm")
        alpha.virsh(*migration(beta))
        beta.virsh("suspend", "vm")
        beta.virsh(*migration(alpha))
        wait_until(lambda: alpha.guest_problems() == [], "the hook to take the leases")
        alpha.virsh("resume", "vm")
    alpha.virsh("destroy", "vm")
    gamma.virsh("create", xml=site.vm)


def test_a_lun_and_a_base_stay_guarded_under_load_while_the_disks_fail(automatic_site):
    site = automatic_site
    alpha, beta, gamma = site.hosts
    lun, base = site.lun("a"), site.lun("base")
    disks = disk(site.boot), lun.disk("vdb"), base.disk("vdc", "<readonly/>")
    start(site, alpha, guest("vm", *disks))
    add_load(site)
    source, destination = alpha, beta
    for (fault, fields), wanted in zip(FAULTS, [lun, base] * 3):
        site.vm = guest("vm", wanted.disk(path=wanted.other_path))
        with always_starting(site, gamma):
            line = site.lab.do(fault, for_=4, **fields)
            source.virsh(*migration(destination))
            site.boot.await_writes(destination)
            site.lab.wait_for("fault", line=line, state="off")
        source, destination = destination, source
    assert site.boot.writers() == ["alpha"] + ["beta", "alpha"] * 3


def test_a_lun_cannot_be_plugged_in_by_a_second_path(automatic_site):
    site = automatic_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    by_other_path = lun.disk("sda", path=lun.other_path)
    owner = guest("owner", lun.disk())
    start(site, alpha, guest("vm", disk(site.boot), SCSI))
    beta.virsh("create", xml=owner)
    assert REFUSED in alpha.refusal("attach-device", "vm", xml=by_other_path)

    beta.virsh("destroy", "owner")
    alpha.virsh("attach-device", "vm", xml=by_other_path)
    assert REFUSED in beta.refusal("create", xml=owner)
    alpha.virsh("detach-device", "vm", xml=by_other_path)
    beta.virsh("create", xml=owner)


def test_an_unplug_frees_only_its_own_lun_though_a_link_has_moved(either_site):
    site = either_site
    alpha, beta, _ = site.hosts
    kept, gone = site.lun("kept"), site.lun("gone")
    alpha.virsh("create", xml=guest("vm", kept.disk(), gone.disk("sda"), SCSI, lease("vm")))
    kept.reach_by_a_new_device(alpha)
    alpha.virsh("detach-device", "vm", xml=gone.disk("sda"))
    beta.virsh("create", xml=guest("heir", gone.disk(), lease("heir")))
    rival = guest("rival", kept.disk(path=kept.other_path), lease("rival"))
    assert REFUSED in beta.refusal("create", xml=rival)


def test_a_link_to_a_file_is_the_same_image(automatic_site):
    site = automatic_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    beta.shell(f"ln -s {site.boot.path} /run/images/link")
    by_link = site.vm.replace(site.boot.path, "/run/images/link")
    assert REFUSED in beta.refusal("create", xml=by_link)
    assert site.boot.writers() == ["alpha"]


@pytest.mark.parametrize("mode", ["", "<readonly/>"], ids=["writable", "read-only"])
def test_a_guest_that_returns_reads_what_another_host_wrote(site, mode):
    """This host's cache has a boot sector that would power off the guest at once."""
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    power_off = bytes.fromhex("ba0406 b80020 ef ebfe")
    xml = guest("vm", lun.disk(extra=mode, cache=""), lease("vm"))
    lun.outdate(alpha, beta, 0, power_off, lun.boot_sector)

    alpha.virsh("create", xml=xml)
    assert lun.read(alpha, 0) == lun.boot_sector
    wait_until(lambda: mode or any(lun.read(alpha, 512)), "the guest to write")


@pytest.mark.parametrize("mode", ["", "<readonly/>"], ids=["writable", "read-only"])
def test_so_does_one_that_has_the_disk_plugged_in(automatic_site, mode):
    site = automatic_site
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    start(site, alpha, guest("vm", disk(site.boot), SCSI))
    lun.outdate(alpha, beta, 1 << 20, b"old", b"new")
    alpha.virsh("attach-device", "vm", xml=lun.disk("sda", mode, cache=""))
    assert lun.read(alpha, 1 << 20).startswith(b"new")


def test_so_does_one_that_migrates(site):
    """QEMU sees to that. The page is cached late, since the hosts share a kernel, and any daemon on
    it drops the pages of every device when one of its holders ends."""
    alpha, beta, _ = site.hosts
    lun = site.lun("a")
    alpha.virsh("create", xml=guest("vm", lun.disk(cache=""), lease("vm")))
    with migrating(alpha, beta):
        lun.outdate(beta, alpha, 1 << 20, b"old", b"new")
    assert beta.state("vm") == "running"
    assert lun.read(beta, 1 << 20).startswith(b"new")


def clone(host, base, name, target="vda"):
    """A disk whose backing file only the image names, and not the XML."""
    overlay = f"/var/lib/{name}.qcow2"
    subprocess.run(["qemu-img", "create", "-qu", "-f", "qcow2", "-F", "raw", "-b", base.path,
                    host.file(overlay), "16M"], check=True)
    host.file(overlay).chmod(0o666)
    return ("<disk type='file'><driver name='qemu' type='qcow2'/>"
            f"<source file='{overlay}'/><target dev='{target}'/></disk>")


@pytest.mark.parametrize("use", ["read-only", "backing"])
def test_an_image_has_many_readers_or_one_writer(either_site, use):
    site = either_site
    alpha, beta, gamma = site.hosts
    base = site.lun("base")

    def reader(host):
        if use == "backing":
            return guest(host.name, clone(host, base, host.name), lease(host.name))
        return guest(host.name, base.disk(extra="<readonly/>"), lease(host.name))

    writer = guest("writer", base.disk(), lease("writer"))
    for host in alpha, beta:
        host.virsh("create", xml=reader(host))
    alpha.virsh("destroy", "alpha")
    beta.virsh("suspend", "beta")
    assert REFUSED in gamma.refusal("create", xml=writer)

    beta.virsh("resume", "beta")
    beta.virsh("destroy", "beta")
    gamma.virsh("create", xml=writer)
    assert REFUSED in alpha.refusal("create", xml=reader(alpha))


@pytest.mark.parametrize("use", ["read-only", "backing"])
def test_a_reader_that_is_plugged_in_keeps_writers_out_until_it_is_unplugged(automatic_site, use):
    site = automatic_site
    alpha, beta, _ = site.hosts
    base = site.lun("base")
    device = clone(alpha, base, "a", "sda") if use == "backing" else base.disk("sda", "<readonly/>")
    writer = guest("writer", base.disk())
    start(site, alpha, guest("vm", disk(site.boot), SCSI))
    alpha.virsh("attach-device", "vm", xml=device)
    wait_until(lambda: alpha.guest_problems() == [], "the hook to take the shares")
    assert REFUSED in beta.refusal("create", xml=writer)
    alpha.virsh("detach-device", "vm", xml=device)
    beta.virsh("create", xml=writer)


def test_a_guest_commits_into_its_base_only_when_nobody_else_reads_it(automatic_site):
    site = automatic_site
    alpha, beta, gamma = site.hosts
    backup = guest("backup", disk(site.boot, extra="<readonly/>"))
    commit = "blockcommit", "vm", "vda", "--active", "--pivot"
    start(site, alpha)
    with always_starting(site, gamma):
        snapshot(site, alpha)
    beta.virsh("create", xml=backup)
    assert REFUSED in alpha.refusal(*commit)
    beta.virsh("destroy", "backup")
    assert REFUSED in gamma.refusal("create", xml=site.vm)

    alpha.virsh(*commit)
    site.boot.await_writes(alpha)
    assert REFUSED in beta.refusal("create", xml=backup)
    assert site.boot.writers() == ["alpha"]


def test_a_guest_that_had_a_snapshot_while_paused_resumes_and_migrates(automatic_site):
    """Its old image's leases were on offer then, so they have stayed exclusive."""
    site = automatic_site
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    overlay = "/run/images/data"
    subprocess.run(["qemu-img", "create", "-qu", "-f", "qcow2", "-F", "raw", "-b", site.boot.path,
                    site.data.file.with_suffix(".new"), "16M"], check=True)
    with open(site.data.file, "r+b") as file:
        file.write(site.data.file.with_suffix(".new").read_bytes())
    alpha.virsh("snapshot-create-as", "vm", "--disk-only", "--no-metadata", "--reuse-external",
                "--diskspec", f"vda,file={overlay}")
    with always_starting(site, gamma):
        alpha.virsh("resume", "vm")
        alpha.virsh(*migration(beta))
    assert beta.state("vm") == "running" and beta.guest_problems() == []


@pytest.mark.parametrize("path", ["/var/lib/by-id", "/run/images//boot"])
@with_automatic_leases
def test_two_paths_to_one_image_keep_each_other_out(defined_site, path):
    site = defined_site
    alpha, beta, _ = site.hosts
    link(site, "/var/lib/by-id", site.boot)
    start(site, alpha)
    assert REFUSED in beta.refusal("create", xml=guest("vm", file_disk(path)))
    assert turns(site.boot) == ["alpha"]


@with_automatic_leases
def test_a_transient_disk_is_not_opened_for_writing_without_its_lease(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.boot.make_qcow2()
    start(site, alpha, guest("vm", file_disk(site.boot.path, kind="qcow2")))
    trial = guest("trial", file_disk(site.boot.path, kind="qcow2", extra="<transient/>"))
    assert REFUSED in beta.refusal("create", xml=trial)
    assert turns(site.boot) == ["alpha"]


def test_a_lun_has_one_writer_or_the_users_of_its_volumes(defined_site):
    site = defined_site
    alpha, beta, gamma = site.hosts
    lun = site.lun("a")
    whole = guest("whole", lun.disk(), lease("whole"))
    with lun.add_volume(site.hosts, "one") as one, lun.add_volume(site.hosts, "two") as two:
        alpha.virsh("create", xml=guest("vm", one.disk(), lease("vm")))
        beta.virsh("create", xml=guest("two", two.disk(), lease("two")))
        beta.virsh("destroy", "two")
        alpha.virsh(*migration(beta))
        assert REFUSED in gamma.refusal("create", xml=whole)
        beta.virsh("destroy", "vm")
        gamma.virsh("create", xml=whole)
        assert REFUSED in alpha.refusal("create", xml=guest("vm", one.disk(), lease("vm")))


@pytest.mark.parametrize("order", [1, -1], ids=["part first", "whole first"])
def test_a_shareable_lun_and_a_volume_on_it_keep_each_other_out(defined_site, order):
    site = defined_site
    alpha, beta, gamma = site.hosts
    lun = site.lun("a")
    volume = lun.add_volume(site.hosts, "lv")
    first, second = [volume.disk(), lun.disk(extra="<shareable/>")][::order]
    alpha.virsh("create", xml=guest("vm", first, lease("vm")))
    rival = guest("rival", second, lease("rival"))
    assert REFUSED in beta.refusal("create", xml=rival)
    alpha.virsh(*migration(gamma))
    assert REFUSED in beta.refusal("create", xml=rival)
    gamma.virsh("destroy", "vm")
    beta.virsh("create", xml=rival)


@with_leases
def test_a_guest_resumes_and_migrates_after_a_copy_of_its_shareable_disk(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.data.let_anybody_connect()
    shareable = site.lun("a").disk("vdb", "<shareable/>")
    start(site, alpha, guest("vm", disk(site.boot), shareable, lease("vm")))
    target = alpha.file("/var/lib/target.xml")
    target.write_text(network_disk(site.data))
    alpha.virsh("blockcopy", "vm", "vdb", "--xml", target, "--reuse-external", "--transient-job",
                "--pivot")
    alpha.virsh("suspend", "vm")
    alpha.virsh("resume", "vm")
    alpha.virsh(*migration(beta))
    site.boot.await_writes(beta)
    assert beta.guest_problems() == []


@with_leases
def test_a_raw_copy_ignores_what_its_target_was(defined_site):
    """LUN b has been an overlay, and its header still names LUN a."""
    site = defined_site
    alpha, beta, _ = site.hosts
    a, b = site.lun("a"), site.lun("b")
    beta.virsh("create", xml=guest("owner", a.disk(), lease("owner")))
    beta.shell(f"qemu-img create -q -f qcow2 -u -b {a.path} -F raw {b.path} 16M; sync {b.path}")
    os.posix_fadvise(b.descriptor(alpha), 0, 0, os.POSIX_FADV_DONTNEED)
    start(site, alpha)
    alpha.virsh("undefine", "vm")
    alpha.virsh(*f"blockcopy vm vda {b.path} --blockdev --raw --reuse-external --finish".split())


def test_nothing_is_pulled_into_a_read_only_disk(defined_site):
    site = defined_site
    alpha, _, _ = site.hosts
    a, b = site.lun("a"), site.lun("b")
    start(site, alpha, guest("vm", disk(site.boot), a.disk("vdb", "<readonly/>"), lease("vm")))
    for base in [], ["--base", b.path]:
        assert "a pull writes its disk" in alpha.refusal("blockpull", "vm", "vdb", *base)
    alpha.virsh("blockpull", "vm", "vda", "--wait")


def test_a_read_only_disk_is_shared_after_its_pivot(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    a, b = site.lun("a"), site.lun("b")
    start(site, alpha, guest("vm", disk(site.boot), a.disk("vdb", "<readonly/>"), lease("vm")))
    alpha.virsh("blockcopy", "vm", "vdb", b.path, "--blockdev", "--raw", "--reuse-external",
                "--transient-job", "--pivot")
    beta.virsh("create", xml=guest("reader", b.disk(extra="<readonly/>")))
    beta.virsh("destroy", "reader")
    assert REFUSED in beta.refusal("create", xml=guest("writer", b.disk(), lease("writer")))
