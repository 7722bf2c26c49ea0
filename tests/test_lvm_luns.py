"""Which LUNs a group's locks guard, and from whom."""

from errno import EAGAIN

import pytest
from small_cluster import PATIENCE, eventually
from test_libvirt_library import library_path
from test_lvm import LV, OTHER_LV, machines, show_luns, write_metadata
from test_lvm_changes import lease_of_the_new_lun, set_luns, start_command, wholes

# flake8: noqa: F401, F811


def show_snapshot(machine, uuids):
    """It is on array 0, and udev's link goes to it."""
    write_metadata(machine.root / "dev/sda", uuids)
    link = f"dev/disk/by-id/lvm-pv-uuid-{uuids[0]}"
    (machine.root / link).unlink()
    machine.link(link, "dev/sda")


def test_a_snapshot_does_not_pass_for_the_first_lun(machines):
    alpha, _ = machines
    show_luns(alpha)
    set_luns(alpha, "pv1")
    show_snapshot(alpha, ["pv1"])
    alpha.activate("ex")
    assert alpha.lease()["image_disks"] == [1]


def test_nor_hide_another_that_lvm_uses(machines):
    alpha, _ = machines
    show_luns(alpha)
    set_luns(alpha, "pv1", "pv2")
    write_metadata(alpha.root / "dev/sdc", ["pv2", "pv1"])
    show_snapshot(alpha, ["pv2", "pv1"])
    command = start_command(alpha)
    alpha.link(f"proc/{command.pid}/fd/4", "/dev/sdc")
    alpha.activate("ex")
    command.kill()
    (alpha.root / f"proc/{command.pid}/fd/4").unlink()
    assert alpha.lock(OTHER_LV, "ex") == 0
    for volume in LV, OTHER_LV:
        assert alpha.lease(f"lvm/vg/{volume}")["image_disks"] == [1, 2]


def test_a_lun_that_leaves_the_group_is_freed(machines):
    alpha, beta = machines
    show_luns(alpha)
    lun = lease_of_the_new_lun(alpha)
    set_luns(alpha, "pv1", "pv2")
    alpha.activate("ex")
    assert not beta.host.gets(lun)
    set_luns(alpha, "pv1")
    assert beta.host.gets(lun, wait=PATIENCE)
    assert wholes(alpha)


@pytest.mark.parametrize("restarts", [False, True])
def test_but_not_while_an_active_volume_lies_on_it(machines, restarts):
    """`vgcfgrestore` and `vgreduce --force` take no volume's lock, and change no host's devices."""
    alpha, beta = machines
    show_luns(alpha)
    lun = lease_of_the_new_lun(alpha)
    set_luns(alpha, "pv1", "pv2")
    alpha.activate("ex")
    for name in "sdb", "sdc":
        alpha.link(f"sys/block/dm-7/slaves/{name}", f"sys/class/block/{name}")
    set_luns(alpha, "pv1")
    if restarts:
        alpha.restart()
        assert alpha.start() == alpha.adopt(LV, "ex") == 0
    assert alpha.lock("VGLK", "ex") == alpha.unlock("VGLK") == 0
    assert not beta.host.gets(lun, wait=12)
    (alpha.root / "sys/block/dm-7/slaves/sdc").unlink()
    assert beta.host.gets(lun, wait=PATIENCE)


def take_a_lun_out(machine):
    show_luns(machine)
    set_luns(machine, "pv1", "pv2")
    assert machine.lock("VGLK", "ex") == 0
    set_luns(machine, "pv1")
    assert machine.unlock("VGLK") == 0


@pytest.mark.parametrize("is_listed", [True, False])
def test_and_so_is_one_that_leaves_while_lvmlockd_is_down(machines, is_listed):
    alpha, beta = machines
    show_luns(alpha)
    lun = lease_of_the_new_lun(alpha)
    set_luns(alpha, "pv1", "pv2")
    alpha.activate("ex")
    alpha.lvmlockd.kill()
    if is_listed:
        take_a_lun_out(beta)
    set_luns(alpha, "pv1")
    alpha.restart()
    assert alpha.start() == alpha.adopt(LV, "ex") == 0
    assert alpha.lock("VGLK", "sh") == alpha.unlock("VGLK") == 0
    if not beta.host.gets(lun, wait=PATIENCE):
        pytest.fail("the LUN is still shared")
    assert wholes(alpha)


def test_or_that_a_restore_of_the_metadata_takes_out(machines):
    alpha, beta = machines
    show_luns(alpha)
    lun = lease_of_the_new_lun(alpha)
    set_luns(alpha, "pv1", "pv2")
    alpha.activate("ex")
    assert alpha.lock("VGLK", "ex") == alpha.unlock("VGLK") == 0
    set_luns(alpha, "pv1")
    assert beta.host.gets(lun, wait=PATIENCE)
    beta.host.hold(lun, "--wait", str(PATIENCE))
    assert alpha.lock(OTHER_LV, "ex") == 0


def test_or_whose_group_has_no_metadata_under_its_lock_volume(machines):
    alpha, beta = machines
    show_luns(alpha)
    lun = lease_of_the_new_lun(alpha)
    set_luns(alpha, "pv1", "pv2")
    alpha.activate("ex")
    alpha.put("dev/sdb", "")
    assert alpha.lock("VGLK", "sh") == alpha.unlock("VGLK") == 0
    assert not beta.host.gets(lun)
    take_a_lun_out(beta)
    assert beta.host.gets(lun, wait=PATIENCE)
    assert wholes(alpha)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="R564")
def test_or_both_at_once(machines):
    alpha, beta = machines
    show_luns(alpha)
    lun = lease_of_the_new_lun(alpha)
    set_luns(alpha, "pv1", "pv2")
    alpha.activate("ex")
    alpha.put("sys/class/block/vg-lvmlock/dm/uuid", "LVM-" + "g" * 32 + "v" * 32)
    other = alpha.root / "dev/sda"
    write_metadata(other, ["unlinked", "pv1"])
    ours = b'"gggggg-' + b"g" * 26 + b'"\n'
    other.write_bytes(other.read_bytes().replace(b'"group"\n'.ljust(len(ours)), ours))
    alpha.put("dev/sdb", "")
    assert alpha.lock("VGLK", "sh") == alpha.unlock("VGLK") == 0
    if not beta.host.gets(lun, wait=12):
        pytest.fail("the LUN is still shared")


@pytest.mark.parametrize("mode", ["ex", "sh"])
def test_a_volume_and_a_sharer_of_its_whole_lun_keep_each_other_out(machines, mode):
    alpha, beta = machines
    show_luns(alpha)
    lun = lease_of_the_new_lun(alpha)
    set_luns(alpha, "pv1", "pv2")
    sharer = beta.host.hold("--shared", lun, f"{lun}-sharers", "--wait", str(PATIENCE))
    assert alpha.lock(LV, mode) == alpha.lock(LV, mode) == -EAGAIN
    sharer.stdin.close()
    eventually(lambda: alpha.lock(LV, mode) == 0)
    assert not beta.host.gets(f"{lun}-parts")


@pytest.mark.parametrize("name, keeps", [("vg1-lv", False), ("vg-lv", True)])
def test_an_active_clone_keeps_no_lock(machines, name, keeps):
    alpha, beta = machines
    show_luns(alpha)
    set_luns(alpha, "pv1")
    alpha.put("sys/class/block/vg-lvmlock/dm/uuid", "LVM-" + "o" * 32 + "v" * 32)
    assert alpha.stop() == alpha.start() == 0
    alpha.activate("ex")
    alpha.put("sys/block/dm-7/dm/name", name)
    assert alpha.unlock(LV) == 0
    assert beta.host.gets(f"lvm/vg/{LV}", wait=3 if keeps else PATIENCE) != keeps


@pytest.mark.parametrize("stops", [True, False], ids=["stopped", "started"])
def test_an_adder_awaits_no_host_that_shares_a_lun_but_has_no_volume(machines, stops):
    """It may have another partition, and would never share the new LUN."""
    alpha, beta = machines
    for machine in machines:
        show_luns(machine)
        set_luns(machine, "pv1")
    new = lease_of_the_new_lun(alpha)
    alpha.activate("ex")
    others = eventually(lambda: wholes(alpha)) - {new}
    alpha.host.hold(*(word for lease in others for word in ("--shared", lease)), "--wait", "30")
    alpha.remove_device()
    assert alpha.unlock(LV) == 0
    set_luns(beta, "pv1")
    assert beta.lock("VGLK", "ex") == 0
    set_luns(beta, "pv1", "pv2")
    assert beta.unlock("VGLK") == 0
    if stops:
        assert beta.stop() == 0
        eventually(lambda: beta.host.tenure("leave").returncode == 0, 4 * PATIENCE)
    eventually(lambda: alpha.host.gets(new, wait=5), 4 * PATIENCE)
