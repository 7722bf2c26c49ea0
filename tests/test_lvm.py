"""lvmlockd's calls, against real daemons. scripts/test-qemu runs the real LVM."""

import os
import random
import shutil
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from errno import EAGAIN, EMSGSIZE, ENOENT, EUCLEAN

import pytest
from lvmlockd import FIRST_SLOT, MIB, Lvmlockd
from small_cluster import WRONG_RELEASE_SHOWS, RawClient, eventually
from test_libvirt_library import library, library_path  # noqa: F401
from test_restart import crash_and_resume, kill_daemon

LV = "Volume-0000-1111-2222-3333-4444-first1"
OTHER_LV = "Volume-0000-1111-2222-3333-4444-second"
LEASE = f"lvm/vg/{LV}"
SLOT_COUNT = 70
BAD_MAGIC = -223


class Machine:
    """A host with an lvmlockd, to which it passes any other call."""

    def __init__(self, host, path):
        self.host, self.library, self.root = host, path, host.folder / "root"
        host.environment["TENURE_LIBVIRT_ROOT"] = str(self.root)
        self.put("sys/block/vda/size", "1")
        self.put("proc/uptime", "1")
        for group in "vg", "other":
            self.link(f"dev/mapper/{group}-lvmlock", host.cluster.folder / f"{group}-lvmlock")
        self.lvmlockd = Lvmlockd(host, path)

    def __getattr__(self, call):
        return getattr(self.lvmlockd, call)

    def put(self, path, text):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_text(text + "\n")

    def link(self, path, target):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).symlink_to(self.root / target)

    def restart(self):
        self.lvmlockd.kill()
        self.lvmlockd = Lvmlockd(self.host, self.library)

    def activate(self, mode, layer=""):
        assert self.lock(LV, mode) == 0
        self.put("sys/block/dm-7/dm/name", "vg-lv")
        self.put("sys/block/dm-7/dm/uuid", "LVM-" + "g" * 32 + LV.replace("-", "") + layer)

    def remove_device(self):
        shutil.rmtree(self.root / "sys/block/dm-7")

    def sweep(self):
        return subprocess.run([self.host.cluster.bin_dir / "tenure-lvm-sweep"], text=True,
                              env=self.host.environment, capture_output=True)

    def lease(self, name=LEASE):
        return self.host.status(name)["leases"][0]

    def on_account(self, action, *leases):
        """Does a part of a call, as an lvmlockd that is then killed. Each lease is (name, mode)."""
        client = RawClient(self.host.socket)
        client.send("for process", 1, os.getpid(), 0, {"hold": 1, "give back": 8}[action],
                    [[name, None, 0, mode == "sh"] for name, mode in leases], 10**7, [], "lvm/vg")
        assert client.receive() == ["done", 1, None]
        client.close()


def set_up(cluster, path, *names):
    cluster.format()
    for group in "vg", "other":
        with open(cluster.folder / f"{group}-lvmlock", "wb") as volume:
            volume.truncate(SLOT_COUNT * MIB)
    machines = [Machine(host, path) for host in cluster.join(*names)]
    assert machines[0].create() == 0
    assert [machine.start() for machine in machines] == [0] * len(names)
    return machines


@pytest.fixture
def machines(cluster, library_path):  # noqa: F811
    return set_up(cluster, library_path, "alpha", "beta")


def test_slots_keep_their_names_and_end_with_the_volume(machines):
    alpha, beta = machines
    assert beta.read(FIRST_SLOT) == BAD_MAGIC
    assert alpha.write(FIRST_SLOT, LV) == alpha.write(SLOT_COUNT - 1, "x" * 48) == 0
    assert [beta.read(FIRST_SLOT), beta.read(SLOT_COUNT - 1)] == [LV, "x" * 48]
    assert alpha.write(SLOT_COUNT, LV) == alpha.read(SLOT_COUNT) == -EMSGSIZE
    assert alpha.lock(LV, "ex", SLOT_COUNT) == -EMSGSIZE
    assert alpha.lock("VGLK", "ex") == alpha.unlock("VGLK", "invalid_removed") == 0
    assert beta.read(66) == "invalid_removed"


def test_a_volume_keeps_its_own_lock_when_its_slot_goes_to_another(machines):
    alpha, beta = machines
    alpha.activate("ex")
    assert beta.write(FIRST_SLOT, OTHER_LV) == beta.lock(OTHER_LV, "ex") == 0
    assert beta.lock(LV, "ex", FIRST_SLOT + 1) == -EAGAIN


@pytest.mark.parametrize("name", [LV, "GLLK", "VGLK"])
def test_a_conversion_keeps_the_old_mode_if_it_fails(machines, name):
    alpha, beta = machines
    assert alpha.lock(name, "sh") == beta.lock(name, "sh") == 0
    assert alpha.convert(name, "ex") == beta.convert(name, "ex") == -EAGAIN
    assert beta.unlock(name) == beta.lock(name, "sh") == beta.unlock(name) == 0
    assert alpha.convert(name, "ex") == 0
    assert beta.lock(name, "sh") == -EAGAIN
    assert alpha.convert(name, "sh") == beta.lock(name, "sh") == 0
    assert beta.convert(name, "ex") == -EAGAIN
    assert alpha.unlock(name) == beta.convert(name, "ex") == 0


def test_nobody_gets_a_lock_in_the_middle_of_a_conversion(cluster, library_path):  # noqa: F811
    alpha, *rivals = set_up(cluster, library_path, "alpha", "beta", "gamma")
    assert alpha.lock(LV, "ex") == 0
    alpha.on_account("give back", (LEASE, "ex"))
    assert rivals[0].lock(LV, "ex") == rivals[1].lock(LV, "sh") == -EAGAIN
    assert alpha.convert(LV, "sh") == rivals[1].lock(LV, "sh") == 0


def test_racing_hosts_never_have_a_lock_in_modes_that_conflict(cluster, library_path):  # noqa: F811
    machines = set_up(cluster, library_path, "alpha", "beta", "gamma")
    modes, done, guard = {}, set(), threading.Lock()
    end = time.monotonic() + 5

    def note(machine, mode):
        with guard:
            modes[machine] = mode
            held = [mode for mode in modes.values() if mode]
            assert "ex" not in held or len(held) == 1

    def race(machine):
        mode = None
        while len(done) < 6 or time.monotonic() < end:
            assert time.monotonic() < end + 120, f"only {done} succeeded"
            wanted = random.choice([other for other in (None, "sh", "ex") if other != mode])
            if mode == "ex" or wanted is None:
                note(machine, wanted)
            change = machine.convert if mode else machine.lock
            result = change(LV, wanted) if wanted else machine.unlock(LV)
            assert result == 0 or (result == -EAGAIN and wanted and mode != "ex")
            if result == 0:
                done.add((mode, wanted))
                note(machine, mode := wanted)

    with ThreadPoolExecutor() as pool:
        list(pool.map(race, machines))


@pytest.mark.parametrize("mode, other", [("ex", "sh"), ("sh", "ex")])
def test_a_lock_outlives_both_daemons_and_is_adopted(machines, mode, other):
    alpha, beta = machines
    alpha.activate(mode)
    alpha.restart()
    crash_and_resume(alpha.host)
    assert alpha.host.tenure("restart").returncode == 0
    assert alpha.host.tenure("leave").returncode != 0
    assert (alpha.started(), alpha.start()) == (["lvm_vg"], 0)
    time.sleep(WRONG_RELEASE_SHOWS)
    assert beta.lock(LV, other) == -EAGAIN
    assert [alpha.adopt("VGLK", "sh"), alpha.adopt(LV, other)] == [-ENOENT, -EUCLEAN]
    assert alpha.adopt(LV, mode) == 0
    alpha.remove_device()
    assert alpha.unlock(LV) == beta.lock(LV, "ex") == 0
    assert alpha.stop() == alpha.host.tenure("leave").returncode == 0


@pytest.mark.parametrize("layer", ["", "-tpool"])
def test_a_lock_that_lvmlockd_drops_lasts_as_long_as_its_device(machines, layer):
    alpha, beta = machines
    alpha.activate("ex", layer)
    assert alpha.unlock(LV) == alpha.stop() == 0
    time.sleep(WRONG_RELEASE_SHOWS)
    assert (beta.lock(LV, "sh"), beta.others()) == (-EAGAIN, 1)
    alpha.remove_device()
    eventually(lambda: beta.lock(LV, "ex") == 0)
    eventually(lambda: beta.others() == 0)


def test_a_command_leaves_a_share_that_was_not_adopted_as_it_was(machines):
    alpha, beta = machines
    alpha.activate("sh")
    alpha.restart()
    assert alpha.start() == alpha.lock(LV, "ex") == alpha.unlock(LV) == 0
    assert [beta.lock(LV, "ex"), beta.lock(LV, "sh")] == [-EAGAIN, 0]


def test_a_command_keeps_the_locks_that_a_killed_lvmlockd_gave_it(machines, cluster):
    alpha, beta = machines
    # Other tests' lvmlockds would wait for it too, so only this host's made-up /proc shows it.
    command = cluster.start("sleep", "600")
    alpha.link(f"proc/{command.pid}/stat", f"/proc/{command.pid}/stat")
    alpha.link(f"proc/{command.pid}/exe", "/sbin/lvm")
    assert alpha.lock("VGLK", "ex") == alpha.lock(LV, "ex") == 0
    alpha.restart()
    assert alpha.start() == alpha.adopt("VGLK", "ex") == alpha.unlock("VGLK") == 0
    assert alpha.lock("VGLK", "sh") == alpha.unlock("VGLK") == 0
    assert beta.lock("VGLK", "sh") == beta.lock(LV, "sh") == -EAGAIN
    command.kill()
    eventually(lambda: beta.lock("VGLK", "ex") == 0)
    eventually(lambda: beta.lock(LV, "ex") == 0)


def test_a_host_can_leave_with_no_lvmlockd_once_its_volumes_are_inactive(machines):
    alpha, beta = machines
    alpha.activate("ex")
    assert alpha.lock("VGLK", "ex") == 0
    assert "a running lvmlockd" in alpha.sweep().stderr
    alpha.kill()
    assert alpha.sweep().stdout == "/dev/mapper/vg-lv\n"
    assert [beta.lock("VGLK", "ex"), beta.lock(LV, "ex")] == [0, -EAGAIN]
    alpha.remove_device()
    assert alpha.sweep().returncode == alpha.host.tenure("leave").returncode == 0


def test_hosts_that_disagree_on_the_group_with_the_global_lock_keep_each_other_out(machines):
    alpha, beta = machines
    assert beta.create(group="other") == beta.start(group="other") == alpha.lock("GLLK", "ex") == 0
    assert alpha.lock("VGLK", "ex") == beta.lock("VGLK", "ex", group="other") == 0
    assert beta.lock("GLLK", "ex", group="other") == -EAGAIN


def test_a_host_is_alone_in_a_group_only_if_the_disks_say_so(machines):
    alpha, beta = machines
    assert [alpha.others(), beta.stop(), alpha.others(), beta.started()] == [1, 0, 0, []]
    kill_daemon(alpha.host)
    assert alpha.others() == 1 and alpha.version() < beta.version() == 0


def test_a_group_of_sanlocks_or_of_another_cluster_is_not_started(cluster, capfd, machines):
    alpha, _ = machines
    alpha.restart()  # With this test's stderr.
    volume = cluster.folder / "other-lvmlock"
    volume.write_bytes(struct.pack("<I4092x", 0x12212010))
    assert alpha.start(group="other") == BAD_MAGIC
    assert alpha.create(group="other") == 0
    own = alpha.host.status()["cluster"].encode()
    volume.write_bytes(volume.read_bytes().replace(own, b"f" * len(own)))
    assert alpha.start(group="other") < 0 and alpha.lock(LV, "ex", group="other") < 0
    said = capfd.readouterr().err
    assert "not made under Tenure" in said and "its locks are in cluster ffff" in said
    eventually(lambda: "lvm_other" not in alpha.started())


def test_a_cordoned_host_runs_commands_and_keeps_its_volumes_modes(machines):
    alpha, beta = machines
    alpha.activate("sh")
    assert alpha.host.tenure("cordon", "alpha").returncode == 0
    assert alpha.lock("VGLK", "ex") == 0
    assert alpha.lock(OTHER_LV, "ex") < 0 and alpha.convert(LV, "ex") < 0
    assert [beta.lock(LV, "ex"), beta.lock(LV, "sh")] == [-EAGAIN, 0]


def write_metadata(path, uuids):
    """A label, and a ring of text that wraps round."""
    area, size, first = 4096, 8192, 512
    volumes = "".join(f'\npv{n} {{\nid = "{uuid}"\ndevice = "/dev/sda"\n}}\n'
                      for n, uuid in enumerate(uuids))
    own = uuids[0].encode()
    text = (f'vg {{\nid = "group"\n{" " * (first - 45)}\nphysical_volumes {{\n{volumes}}}\n'
            '\nlogical_volumes {\n\nlvmlock {\nid = "volume"\n}\n}\n}\n').encode()
    with open(path, "wb") as device:
        for offset, part in [
                (512, b"LABELONE" + struct.pack("<24x40s6Q", own, MIB, 0, 0, 0, area, size)),
                (area, struct.pack("<24x4Q", area, size, size - first, len(text))),
                (area + size - first, text[:first]), (area + 512, text[first:])]:
            os.pwrite(device.fileno(), part, offset)


def show_luns(machine):
    """The group can have a LUN on the array of each of Tenure's disks."""
    machine.put("etc/tenure/tenure.toml",
                'disks = ["nbd://array0/lock", "nbd://array1/lock", "nbd://array2/lock"]')
    for n, name in enumerate(["sda", "sdb", "sdc"]):
        session = f"sys/devices/platform/host{n}/session{n}"
        lun = f"{session}/target{n}:0:0/{n}:0:0:1"
        machine.put(f"{session}/iscsi_session/session{n}/targetname", f"array{n}")
        machine.put(f"{lun}/state", "running")
        machine.put(f"{lun}/wwid", f"naa.600140{n}")
        machine.link(f"{lun}/block/{name}/device", lun)
        machine.link(f"sys/class/block/{name}", f"{lun}/block/{name}")
        machine.put(f"dev/{name}", "")
        machine.link(f"dev/disk/by-id/lvm-pv-uuid-pv{n}", f"dev/{name}")
    machine.link("sys/class/block/vg-lvmlock/slaves/sdb", "sys/class/block/sdb")


@pytest.mark.parametrize("in_a_command", [False, True])
def test_a_lock_has_the_disks_of_the_arrays_that_its_group_is_on_by_now(machines, in_a_command):
    alpha, _ = machines
    show_luns(alpha)
    assert not in_a_command or alpha.lock("VGLK", "sh") == 0
    write_metadata(alpha.root / "dev/sda", ["hinted"])
    for uuids, disks in [(["pv1"], [1]), (["pv1", "pv2"], [1, 2]), (["pv1", "lost"], [0, 1, 2]),
                         (["unlinked", "hinted"], [0, 1])]:
        write_metadata(alpha.root / "dev/sdb", uuids)
        name = "-".join(uuids)
        assert alpha.lock(name, "ex") == 0
        assert alpha.lease(f"lvm/vg/{name}")["image_disks"] == disks


def test_a_host_shares_its_groups_luns_while_it_has_a_volume(machines):
    def shares():
        return [lease["state"] for lease in alpha.host.status()["leases"]
                if lease["name"].startswith("__LIBVIRT__IMAGES__/")]

    alpha, _ = machines
    show_luns(alpha)
    write_metadata(alpha.root / "dev/sdb", ["pv1"])
    assert alpha.lock(LV, "ex") == alpha.lock(OTHER_LV, "sh") == alpha.unlock(LV) == 0
    assert shares() == ["shared"] * 4  # By its WWID and as a network disk, each with a mark.
    assert alpha.unlock(OTHER_LV) == 0
    eventually(lambda: shares() == [])


def test_locks_are_taken_and_converted_without_one_of_the_disks(machines, cluster):
    alpha, beta = machines
    for machine in machines:
        show_luns(machine)
        write_metadata(machine.root / "dev/sdb", ["pv1"])
    assert alpha.lock(LV, "ex") == 0
    cluster.stop_disk(0)
    assert alpha.convert(LV, "sh") == beta.lock(LV, "sh") == alpha.unlock(LV) == 0
    for machine in machines:
        for name in "GLLK", "VGLK":
            assert machine.lock(name, "ex") == machine.unlock(name) == 0


def test_a_release_drains_only_if_a_write_has_failed(machines, cluster):
    alpha, beta = machines
    show_luns(alpha)
    write_metadata(alpha.root / "dev/sdb", ["pv1"])
    for count in "ioerr_cnt", "iotmo_cnt":
        alpha.put(f"sys/class/block/sdb/device/{count}", "0x0")
    assert alpha.lock(LV, "ex") == alpha.lock(OTHER_LV, "ex") == 0
    cluster.stop_disk(1)
    assert alpha.unlock(OTHER_LV) == 0
    alpha.put("sys/class/block/sdb/device/iotmo_cnt", "0x1")
    alpha.send("unlock", LV)
    eventually(lambda: beta.lease().get("undrained") == [1])


def test_another_programs_calls_fail_with_a_line_that_names_them(library, capfd):  # noqa: F811
    for call in ["request", "read_resource_owners", "reg_event", "write_resource", "get_hosts",
                 "convert", "get_lvb", "set_lvb", "set_config", "rem_lockspace"]:
        assert getattr(library, f"sanlock_{call}")(None, None, None, None, None) < 0
        assert f"sanlock_{call} is not supported" in capfd.readouterr().err
