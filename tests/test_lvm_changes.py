"""A group that grows, or is dropped, while its locks are in use."""

import fcntl
from errno import EAGAIN

import pytest
from lvmlockd import FIRST_SLOT
from small_cluster import PATIENCE, eventually
from test_libvirt_library import library_path  # noqa: F401
from test_lvm import LV, OTHER_LV, machines, show_luns, write_metadata  # noqa: F401


def start_command(machine):
    command = machine.host.cluster.start("sleep", "600")
    machine.link(f"proc/{command.pid}/stat", f"/proc/{command.pid}/stat")
    machine.link(f"proc/{command.pid}/exe", "/sbin/lvm")
    return command


def test_a_command_keeps_the_locks_of_a_group_that_is_dropped(machines):  # noqa: F811
    alpha, beta = machines
    assert alpha.stop() == alpha.start() == 0  # It has seen that no command is older than itself.
    command = start_command(alpha)
    assert alpha.lock("VGLK", "ex") == alpha.lock(LV, "ex") == alpha.stop() == 0
    assert alpha.start() == alpha.lock("VGLK", "sh") == alpha.unlock("VGLK") == 0
    assert beta.lock("VGLK", "sh") == beta.lock(LV, "sh") == -EAGAIN
    command.kill()
    eventually(lambda: beta.lock("VGLK", "ex") == 0)
    eventually(lambda: beta.lock(LV, "ex") == 0)


def test_and_one_that_lvmlockd_releases_under_it(machines):  # noqa: F811
    alpha, beta = machines
    command = start_command(alpha)
    alpha.put("run/lock/lvm/V_vg", "")
    with open(alpha.root / "run/lock/lvm/V_vg") as file:
        assert alpha.lock("VGLK", "ex") == 0
        fcntl.flock(file, fcntl.LOCK_EX)
        assert alpha.unlock("VGLK") == alpha.stop() == 0
        assert beta.lock("VGLK", "ex") == -EAGAIN
    command.kill()
    eventually(lambda: beta.lock("VGLK", "ex") == 0)


def test_and_that_of_a_volume_which_it_has_yet_to_activate(machines):  # noqa: F811
    """A607."""
    alpha, beta = machines
    command = start_command(alpha)
    alpha.put("run/lock/lvm/V_vg", "")
    with open(alpha.root / "run/lock/lvm/V_vg") as file:
        assert alpha.lock("VGLK", "sh") == 0
        fcntl.flock(file, fcntl.LOCK_EX)
        assert alpha.lock(LV, "ex") == 0
        assert alpha.unlock("VGLK") == alpha.unlock(LV) == alpha.stop() == 0
        assert beta.lock(LV, "sh") == -EAGAIN
    command.kill()
    eventually(lambda: beta.lock(LV, "ex") == 0)


def test_a_drop_turns_no_exclusive_activation_into_a_share(machines):  # noqa: F811
    """A608."""
    alpha, beta = machines
    alpha.activate("sh")
    assert alpha.unlock(LV) == alpha.stop() == alpha.start() == 0
    command = start_command(alpha)
    alpha.put(f"proc/{command.pid}/cmdline", "lvchange\0-aey\0")
    assert alpha.lock(LV, "ex") == 0
    command.kill()
    command.wait()
    assert alpha.unlock(LV) == alpha.stop() == 0
    assert beta.lock(LV, "sh") == -EAGAIN


def test_an_older_report_keeps_no_volume_locked(machines):  # noqa: F811
    """A615."""
    alpha, beta = machines
    alpha.put(f"proc/{start_command(alpha).pid}/cmdline", "lvs\0")
    alpha.activate("ex")
    alpha.restart()
    assert alpha.start() == alpha.adopt(LV, "ex") == 0
    alpha.remove_device()
    assert alpha.unlock(LV) == 0
    eventually(lambda: beta.lock(LV, "ex") == 0)


def test_an_lvm_shell_keeps_them_only_while_it_runs_a_command(machines):  # noqa: F811
    alpha, beta = machines
    shell = alpha.root / f"proc/{start_command(alpha).pid}"
    (shell / "cmdline").write_text("/sbin/lvm\0")
    (shell / "fd").mkdir()
    for descriptor in "1", "3":
        (shell / "fd" / descriptor).symlink_to("socket:[7]")
    assert alpha.lock(LV, "ex") == 0
    alpha.restart()
    assert alpha.start() == alpha.adopt(LV, "ex") == alpha.unlock(LV) == 0
    assert beta.lock(LV, "ex") == -EAGAIN
    (shell / "fd/3").unlink()
    eventually(lambda: beta.lock(LV, "ex") == 0)


def wholes(machine):
    return {lease["name"] for lease in machine.host.status()["leases"]
            if lease["name"].startswith("__LIBVIRT__IMAGES__/")}


def set_luns(machine, *uuids):
    write_metadata(machine.root / "dev/sdb", uuids)


@pytest.mark.parametrize("mode", ["ex", "sh"])
@pytest.mark.parametrize("step", ["vgextend", "lvextend", "refresh", "another volume"])
def test_a_volumes_lock_comes_to_guard_a_lun_that_is_added(machines, step, mode):  # noqa: F811
    alpha, beta = machines
    show_luns(alpha)
    set_luns(alpha, "pv1")
    alpha.activate(mode)
    before = eventually(lambda: wholes(alpha))
    assert step != "vgextend" or alpha.lock("VGLK", "ex") == 0
    set_luns(alpha, "pv1", "pv2")
    calls = {"lvextend": ("VGLK", "ex"), "refresh": ("VGLK", "sh"),
             "another volume": (OTHER_LV, "ex")}
    assert (alpha.lock(*calls[step]) if step in calls else alpha.unlock("VGLK")) == 0

    assert wholes(alpha) > before
    assert alpha.lease()["image_disks"] == [1, 2]
    assert beta.lock(LV, "ex") == -EAGAIN
    assert beta.lock(LV, "sh") == (0 if mode == "sh" else -EAGAIN)


def test_luns_are_found_though_lvmlockd_has_cut_the_groups_name(machines):  # noqa: F811
    alpha, _ = machines
    show_luns(alpha)
    set_luns(alpha, "pv1")
    lun = alpha.root / "dev/sdb"
    lun.write_bytes(lun.read_bytes().replace(b'vg {\nid = "group"', b'vg-long {\nid = ""'))
    alpha.activate("ex")
    assert wholes(alpha) and alpha.lease()["image_disks"] == [1]


def test_no_volume_is_locked_until_some_lun_shows_the_groups_metadata(machines):  # noqa: F811
    alpha, _ = machines
    show_luns(alpha)
    alpha.put("sys/class/block/vg-lvmlock/dm/uuid", "LVM-" + "g" * 32 + "v" * 32)
    lun = alpha.root / "dev/sdc"
    write_metadata(lun, ["unlinked", "pv1"])
    assert alpha.lock(LV, "ex") < 0  # That is another group's.

    ours = b'"gggggg-' + b"g" * 26 + b'"\n'
    lun.write_bytes(lun.read_bytes().replace(b'"group"\n'.ljust(len(ours)), ours))
    alpha.activate("ex")
    assert wholes(alpha) and alpha.lease()["image_disks"] == [1, 2]


def lease_of_the_new_lun(machine):
    def leases_of(*uuids):
        set_luns(machine, *uuids)
        assert machine.lock(OTHER_LV, "ex") == 0
        leases = eventually(lambda: wholes(machine))
        assert machine.unlock(OTHER_LV) == 0
        eventually(lambda: not wholes(machine))
        return leases

    return min(leases_of("pv1", "pv2") - leases_of("pv1"))


def test_no_volume_grows_while_another_host_writes_to_the_whole_new_lun(machines):  # noqa: F811
    alpha, beta = machines
    show_luns(alpha)
    writer = beta.host.hold(lease_of_the_new_lun(alpha), "--wait", "20")
    alpha.activate("ex")
    set_luns(alpha, "pv1", "pv2")
    assert alpha.lock("VGLK", "ex") == -EAGAIN
    assert beta.lock("VGLK", "ex") == beta.unlock("VGLK") == 0
    writer.stdin.close()
    eventually(lambda: alpha.lock("VGLK", "ex") == 0)


def add_a_lun_beside_a_volume(machines, seen_by):  # noqa: F811
    """Alpha has the volume, and beta adds the LUN. Returns that one's lease."""
    alpha, beta = machines
    for machine in machines:
        show_luns(machine)
        set_luns(machine, "pv1")
    lun = lease_of_the_new_lun(alpha)
    alpha.activate("ex")
    assert beta.lock("VGLK", "ex") == 0
    for machine in seen_by:
        set_luns(machine, "pv1", "pv2")
    assert beta.unlock("VGLK") == 0
    return lun


def sharers(machine, lease):
    return [reader["host_name"] for reader in machine.lease(lease)["readers"]]


def test_a_lun_that_a_host_with_no_volume_adds_is_guarded_at_once(machines):  # noqa: F811
    alpha, beta = machines
    lun = add_a_lun_beside_a_volume(machines, seen_by=machines)
    assert not beta.host.gets(lun, wait=5)

    eventually(lambda: sharers(beta, lun) == ["alpha"])
    alpha.remove_device()
    assert alpha.unlock(LV) == 0
    assert beta.host.gets(lun, wait=PATIENCE)


def test_and_until_the_others_see_it_even_if_they_are_cordoned(machines):  # noqa: F811
    alpha, beta = machines
    lun = add_a_lun_beside_a_volume(machines, seen_by=[beta])
    assert alpha.host.tenure("cordon", "alpha").returncode == 0
    assert not beta.host.gets(lun, wait=7)
    set_luns(alpha, "pv1", "pv2")
    assert beta.stop() == 0
    eventually(lambda: sharers(beta, lun) == ["alpha"])
    assert alpha.lease()["image_disks"] == [1, 2]


def test_and_though_its_adder_stops_the_group_before_they_do(machines):  # noqa: F811
    alpha, beta = machines
    lun = add_a_lun_beside_a_volume(machines, seen_by=[beta])
    (alpha.root / "dev/sdc").unlink()
    set_luns(alpha, "pv1", "pv2")
    beta.stop()
    assert not beta.host.gets(lun, wait=PATIENCE)


def test_or_dies_before_the_others_have_a_path_to_it(machines):  # noqa: F811
    alpha, beta = machines
    lun = add_a_lun_beside_a_volume(machines, seen_by=[beta])
    (alpha.root / "dev/sdc").unlink()
    set_luns(alpha, "pv1", "pv2")
    beta.lvmlockd.kill()
    beta.host.daemon.kill()
    eventually(lambda: "alpha" in sharers(alpha, lun))
    assert alpha.lease()["image_disks"] == [1, 2]


def add_a_lun_and_stop(machines):  # noqa: F811
    """Alpha has a volume and no lvmlockd. Returns the LUN's lease."""
    alpha, beta = machines
    for machine in machines:
        show_luns(machine)
        set_luns(machine, "pv1")
    lun = lease_of_the_new_lun(alpha)
    alpha.activate("ex")
    alpha.lvmlockd.kill()
    assert beta.lock("VGLK", "ex") == 0
    set_luns(beta, "pv1", "pv2")
    assert beta.unlock("VGLK") == beta.stop() == 0
    return lun


def test_and_even_if_the_others_run_no_lvmlockd(machines):  # noqa: F811
    alpha, beta = machines
    lun = add_a_lun_and_stop(machines)
    assert not beta.host.gets(lun, wait=PATIENCE)

    set_luns(alpha, "pv1", "pv2")
    alpha.restart()
    assert alpha.start() == alpha.adopt(LV, "ex") == 0
    eventually(lambda: sharers(beta, lun) == ["alpha"])
    eventually(lambda: beta.host.tenure("leave").returncode == 0)


def test_a_cordoned_host_can_change_an_inactive_volume(machines):  # noqa: F811
    def run(*words):
        (alpha.root / f"proc/{start_command(alpha).pid}/cmdline").write_text("\0".join(words))

    alpha, beta = machines
    assert beta.write(FIRST_SLOT, LV) == alpha.host.tenure("cordon", "alpha").returncode == 0
    assert alpha.lock("VGLK", "ex") == 0
    for words in ["/sbin/lvextend", "vg/lv"], ["lvm", "lvremove", "vg/lv"], ["vgs"]:
        run(*words)
        assert alpha.lock(LV, "ex") == alpha.unlock(LV) == 0
    run("lvcreate", "--snapshot", "vg/lv")
    assert alpha.lock(LV, "ex") < 0


@pytest.mark.parametrize("commands, granted", [
    ({"lvextend": "vg", "lvchange --refresh": "other"}, True),
    ({"lvextend": "other", "lvcreate --snapshot": "vg"}, False),
    pytest.param({"lvm": "vg"}, True, marks=pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception, reason="R823"))],
    ids=["beside", "another group's", "shell"])
def test_also_beside_another_command_or_in_the_shell(machines, commands, granted):  # noqa: F811
    alpha, beta = machines
    assert beta.write(FIRST_SLOT, LV) == alpha.host.tenure("cordon", "alpha").returncode == 0
    assert alpha.lock("VGLK", "ex") == 0
    for command, group in commands.items():
        process = f"proc/{start_command(alpha).pid}"
        (alpha.root / process / "cmdline").write_text(command.replace(" ", "\0") + "\0")
        (alpha.root / process / "fd").mkdir()
        (alpha.root / process / "fd/3").symlink_to("socket:[7]")
        (alpha.root / process / "fd/4").symlink_to(f"/run/lock/lvm/V_{group}")
    if (alpha.lock(LV, "ex") == 0) != granted:
        pytest.fail("the lock was refused" if granted else "the lock was granted")
