"""Claims ripen while a host lacks a disk, so that a silent rollback hides no grant (R524)."""

import itertools
import json
import random
import time

from lab import LiveCluster, wait_until
from small_cluster import Host
from test_disks_that_forget import FOR_GOOD, HOLDER, RIVAL, TIMERS, VM, A, B, C
from test_image_paths import pool  # noqa: F401
from test_users import paused

# flake8: noqa: F811

TIME_TO_RIPEN = 3
# The pulses, the records and the first hosts' areas all lie within this.
FRONT = 16 << 20


def lacks(lab, host, disk):
    status = json.loads(lab.run(host, "tenure", "status", "--json").stdout)
    return status["disks"][disk]["state"] == "unreachable"


def test_a_grant_outlives_a_rollback_of_the_only_shared_disk(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2, timers=TIMERS) as lab:
        for host, disk in [(HOLDER, C), (RIVAL, B)]:
            lab.wait_for_vote(host)
            lab.do("cut", hosts=[host], disks=[disk], for_=FOR_GOOD)
        wait_until(lambda: lacks(lab, HOLDER, C) and lacks(lab, RIVAL, B), "the cuts to show")
        with open(lab.out / f"cluster/disk{A}.img", "r+b", buffering=0) as disk:
            old = disk.read(FRONT)
            assert lab.acquire(HOLDER, VM, wait=60).outcome == "granted"
            # The holder cannot write its claim again, and rides that out.
            lab.do("cut", hosts=[HOLDER], disks=[A], for_=6)
            disk.seek(0)
            disk.write(old)
        assert lab.acquire(RIVAL, VM, wait=0).outcome != "granted"


def test_grants_go_on_while_a_disk_is_down_and_soon_stop_ripening(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2, timers=TIMERS) as lab:
        for host in (HOLDER, RIVAL):
            lab.wait_for_vote(host)
        lab.do("kill_disk", disks=[C])
        names = (f"job-{number}" for number in itertools.count())

        def is_granted_unripe():
            result = lab.acquire(HOLDER, next(names), wait=30)
            assert result.outcome == "granted"
            return result.t - result.asked < TIME_TO_RIPEN

        wait_until(lambda: lacks(lab, HOLDER, C), "the loss to show")
        wait_until(lambda: all(is_granted_unripe() for _ in range(10)), "grants that do not wait")


def test_waiters_for_one_image_take_turns_though_every_claim_ripens(cluster, pool):
    """S320. An image has several leases, and each waiter may win another."""
    assert cluster.tenure("format", *cluster.disks, "--hosts", "8", "--ids", "12").returncode == 0
    (cluster.folder / "tenure.toml").write_text(f'[image_names]\n"{pool}" = "pool"\n')
    late, *hosts = everybody = [Host(cluster, name) for name in ("late", *"abcde")]
    for host in everybody:
        host.start_daemon("--config", cluster.folder / "tenure.toml")
    for host in everybody:
        host.await_event()
    cluster.stop_disk(2)
    waiters = []
    for turn, host in enumerate(hosts):
        for number in range(16):
            (image := pool / f"image-{number}").touch()
            delay = random.Random(5 * number + turn).uniform(0, 8) if turn else 0
            waiters.append(cluster.start(
                "sh", "-c", f'sleep {delay}; exec "$@"', "sh", cluster.bin_dir / "tenure", "run",
                "--image", image, "--image-disk", "0", "--wait", "120", "--", "true",
                env=host.environment))
    # While a host keeps renewing late, nobody has leave to do without the disk.
    while any(waiter.poll() is None for waiter in waiters):
        with paused(late.daemon):
            time.sleep(4)
        time.sleep(0.5)
    assert [waiter.returncode for waiter in waiters] == [0] * len(waiters)
