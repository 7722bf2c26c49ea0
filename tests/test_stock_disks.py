"""The main job on storage that is not ours: nbdkit, qemu-nbd and loop devices."""

import json
import os
import signal
import subprocess

import pytest
from lab import LiveCluster, at, cluster_line, wait_until, write_workload

SERVERS = ["nbdkit", "qemu-nbd"]
needs_loop_devices = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK), reason="needs root")
# Each disk has the image of at least one.
LEASES = [f"vm-{number}" for number in range(16)]


def take_and_write(lab, host):
    return lab.do("acquire", hosts=[host], leases=LEASES, wait=120, write_every=0.05)


def await_writes(lab, host):
    """Returns the host's grants, once a write of each has been seen on the disks."""
    def written():
        history = lab.history()
        grants = [grant for grant in history.grants(host=host)
                  if history.all("write", lease=grant.lease, generation=grant.generation)]
        return len(grants) == len(LEASES) and {grant.lease: grant for grant in grants}
    return wait_until(written, f"the writes of host {host}", seconds=120)


def check_takeover(lab, old):
    new = await_writes(lab, 1)
    history = lab.history()
    death = history.one("down", host=0, why="killed")
    assert history.all("down") == [death] and history.all("ended") == []
    assert {write.disk for write in history.all("write")} == {0, 1, 2}
    for lease in LEASES:
        assert death.t < new[lease].t and old[lease].generation < new[lease].generation
        generations = [write.generation for write in history.all("write", lease=lease)]
        assert generations == sorted(generations)


@pytest.mark.parametrize("storage", [
    *SERVERS, *(pytest.param(name, marks=needs_loop_devices) for name in ["loop", "loop-4k"])])
def test_a_writing_holder_dies_and_its_leases_fail_over(bin_dir, tmp_path, storage):
    with LiveCluster(bin_dir, tmp_path, "--storage", storage, timers="fast") as lab:
        for disk in lab.status()["disks"]:
            if storage in SERVERS:
                assert os.readlink(f"/proc/{disk['pid']}/exe").endswith(storage)
            else:
                size = subprocess.check_output(["blockdev", "--getss", disk["address"]])
                assert int(size) == (4096 if storage == "loop-4k" else 512)
        take_and_write(lab, 0)
        old = await_writes(lab, 0)
        take_and_write(lab, 1)
        lab.do("kill_host", hosts=[0])
        check_takeover(lab, old)


@pytest.mark.parametrize("storage", SERVERS)
def test_a_takeover_waits_for_a_stopped_server_that_has_the_old_writes(bin_dir, tmp_path, storage):
    with LiveCluster(bin_dir, tmp_path, "--storage", storage, timers="fast") as lab:
        take_and_write(lab, 0)
        old = await_writes(lab, 0)
        stalled = {write.lease for write in lab.history().all("write", disk=2)}
        lab.do("stall", disks=[2], for_=32)
        take_and_write(lab, 1)
        lab.do("kill_host", hosts=[0])
        check_takeover(lab, old)
        history = lab.history()
        woken = history.one("fault", state="off")
        assert all(history.grant(host=1, lease=lease).t > woken.t for lease in stalled)


@pytest.mark.parametrize("storage", SERVERS)
def test_a_server_that_comes_back_empty_is_repaired(bin_dir, tmp_path, storage):
    def state():
        return json.loads(lab.run(0, "tenure", "status", "--json").stdout)["disks"][1]["state"]

    with LiveCluster(bin_dir, tmp_path, "--storage", storage, timers="fast") as lab:
        lab.do("kill_disk", disks=[1])
        lab.do("start_disk", disks=[1], state="empty")
        wait_until(lambda: state() == "empty", "the empty disk to be noticed")
        assert lab.run(0, "tenure", "disk", "repair", "1").returncode == 0
        wait_until(lambda: state() == "ok", "the disk to catch up", seconds=120)


def test_the_checker_catches_an_old_write_that_lands_late(bin_dir, tmp_path):
    def hold_for_a_while(host):
        take_and_write(lab, host)
        await_writes(lab, host)
        lab.do("release", hosts=[host], leases=LEASES)
        wait_until(lambda: len(lab.history().all("ended", host=host)) == len(LEASES), "the end")

    with LiveCluster(bin_dir, tmp_path, "--storage", "nbdkit", timers="fast") as lab:
        with open(lab.out / "cluster/disk0.img", "r+b", buffering=0) as disk:
            images = disk.seek(-16 << 20, os.SEEK_END)
            hold_for_a_while(0)
            old = disk.read()
            hold_for_a_while(1)
            os.pwrite(disk.fileno(), old, images)
        first = lab.history().all("write", disk=0)[0]
        wait_until(lambda: lab.history().all("write", lease=first.lease)[-1].generation
                   == first.generation, "the old write to be seen")
        lab.process.send_signal(signal.SIGINT)
        assert lab.process.wait() == 1
        assert "landed after one of" in lab.process.stdout.read()


@pytest.mark.parametrize("storage, event", [
    ("nbdkit", at(1, "cut", hosts=[0], disks=[0], for_=1)),
    ("loop", at(1, "stall", disks=[0], for_=1))])
def test_a_fault_that_the_storage_cannot_play_is_refused(bin_dir, tmp_path, storage, event):
    workload = write_workload(tmp_path / "w.jsonl", cluster_line(hosts=1, duration=2), [event])
    refused = subprocess.run([bin_dir / "tenure-lab", "run", workload, "--storage", storage,
                              "--out", tmp_path / "out"], capture_output=True, text=True)
    assert refused.returncode == 2 and f'line 2: "{event["do"]}"' in refused.stderr
    assert not (tmp_path / "out").exists()
