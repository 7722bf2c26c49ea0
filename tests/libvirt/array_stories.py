"""Which arrays a takeover waits for."""

import time

import pytest
from hypervisors import disk, guest, lease, network_disk
from lab import wait_until
from steps import automatic_key, await_holder, migration, reboot, set_map, start


def test_a_stalled_array_holds_up_only_the_images_on_it(site):
    alpha, beta, _ = site.hosts
    set_map(site, boot=0, data=1)
    elsewhere = guest("elsewhere", disk(site.data), lease("elsewhere", image_disk=1))
    start(site, alpha)
    alpha.virsh("create", xml=elsewhere)
    site.lab.do("stall", disks=[0], for_=25)
    stall_ends = time.monotonic() + 25
    # QEMU's last writes could be in that array's queue, though libvirt has said that it stopped.
    alpha.virsh("suspend", "vm")
    alpha.virsh("destroy", "vm")
    alpha.virsh("destroy", "elsewhere")

    beta.virsh("create", xml=elsewhere)
    assert time.monotonic() < stall_ends
    wait_until(lambda: beta.attempt("create", xml=site.vm).returncode == 0, "the array to drain")
    assert time.monotonic() > stall_ends


def test_a_link_names_an_automatic_leases_image_disk(automatic_site):
    site = automatic_site
    alpha, _, _ = site.hosts
    folder = alpha.file("/var/lib/libvirt/sanlock")
    (folder / "image-disk-4").touch()
    (folder / automatic_key(site.boot.path)).symlink_to("image-disk-4")
    assert "no such image disk" in alpha.refusal("create", xml=site.vm)


@pytest.fixture
def settings(tmp_path, monkeypatch):
    """Every daemon's tenure.toml. Ask for it before the site."""
    settings = tmp_path / "tenure.toml"
    settings.write_text('[image_disks]\n"/run/images/bo*" = [0]\n"guests/v*" = [0]\n')
    monkeypatch.setenv("TENURE_LAB_CONFIG", str(settings))
    return settings


def test_the_map_lets_a_guest_fail_over_while_another_array_is_lost(settings, either_site):
    site = either_site
    alpha, beta, gamma = site.hosts
    site.vm = site.vm.replace("/image-disk-0", "")
    start(site, alpha)
    alpha.virsh(*migration(beta))
    site.boot.await_writes(beta)
    assert gamma.lease(site.vm_lease)["image_disks"] == [0]

    site.lab.do("stall", disks=[2], for_=600)
    site.lab.do("freeze_host", hosts=[1], only="daemon", for_=600)
    wait_until(lambda: gamma.attempt("create", xml=site.vm).returncode == 0, "the failover", 120)
    site.boot.await_writes(gamma)
    assert site.boot.writers() == ["alpha", "beta", "gamma"]


def test_a_new_map_spares_a_reboot_and_counts_from_the_next_resume(settings, defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha, site.vm.replace("/image-disk-0", ""))
    settings.write_text(settings.read_text().replace("[0]", "[0, 1]"))
    alpha.configure_tenure(settings.read_text())
    wait_until(lambda: alpha.tenure("restart").returncode == 0, "the new settings")
    reboot(site, alpha)
    assert beta.lease(site.vm_lease)["image_disks"] == [0]

    alpha.virsh("suspend", "vm")
    alpha.virsh("resume", "vm")
    wait_until(lambda: beta.lease(site.vm_lease)["image_disks"] == [0, 1], "the new grant")


def test_a_guest_that_arrived_paused_is_drained_for_on_its_own_disk_alone(either_site):
    site = either_site
    alpha, beta, gamma = site.hosts
    key = automatic_key(site.boot.path)
    for host in site.hosts:
        folder = host.file("/var/lib/libvirt/sanlock")
        (folder / "image-disk-0").touch()
        (folder / key).symlink_to("image-disk-0")
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    alpha.virsh(*migration(beta))
    await_holder(site, beta, site.vm_lease)
    beta.virsh("resume", "vm")
    site.boot.await_writes(beta)

    site.lab.do("stall", disks=[1], for_=600)
    beta.virsh("destroy", "vm")
    wait_until(lambda: gamma.attempt("create", xml=site.vm).returncode == 0, "disk 0 to drain")


def test_a_guest_starts_only_on_an_array_that_a_takeover_would_drain(either_site):
    site = either_site
    alpha, _, _ = site.hosts
    locks = [site.lun(f"lock{n}", target=f"iqn.array{n}").path for n in range(3)]
    near, far = site.lun("near", target="iqn.array1"), site.lun("far", target="iqn.array3")
    unmapped = lease("vm").replace("/image-disk-0", "")

    def outcome(lun, the_map=""):
        settings = f"disks = {locks}\n[image_disks]\n{the_map}"
        alpha.configure_tenure(settings)
        started = alpha.attempt("create", xml=guest("vm", lun.disk(), unmapped))
        alpha.attempt("destroy", "vm")
        return started.stderr.strip() or "started"

    assert "is on iqn.array3, which has none of the disks" in outcome(far)
    assert outcome(far, '"/dev/mapper/far" = [2]') == "started"
    assert "nothing shows which array" in outcome(site.lun("direct"))
    assert outcome(near) == "started"
    assert "on the array of Tenure's disk 1, but" in outcome(near, '"/dev/mapper/*" = [0]')
    assert outcome(near, '"/dev/mapper/*" = [1]') == "started"


def test_with_no_map_a_guest_fails_over_while_another_array_is_lost(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    locks = [site.lun(f"lock{n}", target=f"iqn.array{n}").path for n in range(3)]
    xml = guest("vm", site.lun("a", target="iqn.array1").disk(),
                lease("vm").replace("/image-disk-0", ""))
    for host in alpha, beta:
        host.configure_tenure(f"disks = {locks}")
    alpha.virsh("create", xml=xml)
    site.lab.do("stall", disks=[2], for_=600)
    site.lab.do("freeze_host", hosts=[0], only="daemon", for_=600)
    wait_until(lambda: beta.attempt("create", xml=xml).returncode == 0, "the failover", 120)
    assert site.lab.history().all("down", host=0, why="reset")


def test_a_disk_on_an_array_that_nothing_drains_cannot_be_plugged_in(automatic_site):
    site = automatic_site
    alpha, _, _ = site.hosts
    far = site.lun("far", target="iqn.array3")
    alpha.configure_tenure('[image_disks]\n"/run/images/*" = [0]\n')
    start(site, alpha)
    assert "has none of the disks" in alpha.refusal("attach-device", "vm", xml=far.disk("vdb"))


def test_a_guest_does_not_start_on_a_server_that_nothing_vouches_for(site):
    alpha, _, _ = site.hosts
    alpha.configure_tenure("")
    for device in disk(site.boot), network_disk(site.boot):
        xml = guest("vm", device, lease("vm").replace("/image-disk-0", ""))
        assert "has none of the disks" in alpha.refusal("create", xml=xml)
    assert site.boot.writers() == []
