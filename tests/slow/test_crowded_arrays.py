"""Hundreds of simulated hosts on arrays that are slow, narrow or full."""

import random

import pytest
from lab import ARRAY, at, generate
from simulated import assert_fails_over, fleet, least_capacity, new_names, open_bug, simulate

ALL = [0, 1, 2]


def generated(bin_dir, words):
    return generate(bin_dir, *words.split(), "--settle", 6, "--seed", 1)


@pytest.mark.parametrize("hosts", [240, 800])
def test_a_pulse_does_not_wait_behind_its_hosts_own_work(bin_dir, tmp_path, hosts):
    workload = generated(bin_dir, f"starved --starved-ms 0.5 --hosts {hosts} --queue two-lane")
    assert not simulate(bin_dir, tmp_path, *workload)["resets"]


def test_a_first_read_of_the_table_resets_nobody_on_fair_arrays(bin_dir, tmp_path):
    for seed in range(1, 13):
        events = [least_capacity(800, ALL, 52), *new_names(range(800), 400, 10, 50, "load", seed)]
        assert not simulate(bin_dir, tmp_path, fleet(800, 52, "fair", seed=seed), events)["resets"]


def test_leases_move_in_a_minute_when_every_peer_races_on_full_arrays(bin_dir, tmp_path):
    cluster, storm = generated(bin_dir, "storm --hosts 200 --length 90")
    _, churn = generated(bin_dir, "churn --hosts 200 --leases 0 --rate 250 --length 88")
    slow = at(6, "slow", disks=ALL, for_=100, latency_ms=0.5, iops=1250, mib_s=10)
    assert_fails_over(simulate(bin_dir, tmp_path, cluster, [*storm, *churn, slow]), 150, 60)


def test_hosts_join_though_errors_break_into_their_long_reads(bin_dir, tmp_path):
    cluster, events = generated(bin_dir, "boot --trouble two-slow --length 130")
    assert simulate(bin_dir, tmp_path, cluster | {"duration": 107}, events)["joins"]["count"] >= 450


@open_bug("O7: every host audits, judges and mends at once")
def test_the_fleet_leaves_room_on_arrays_that_have_just_restarted(bin_dir, tmp_path):
    """Three hosts in ten have left an ID behind whose record is on one disk."""
    hosts = range(200)
    gone = random.Random(1).sample(hosts, 60)
    cluster = fleet(200, 125, timers="fast", disk=ARRAY | {"iops": 12500, "mib_s": 62})
    after = simulate(bin_dir, tmp_path, cluster, [
        at(0, "snapshot_disk", disks=[2]),
        at(0.5, "cut", hosts=gone, disks=[1], for_=6, mode="error"),
        *[at(2, "acquire", hosts=[host], leases=[f"vm-{host}"]) for host in hosts],
        at(4, "kill_host", hosts=gone), at(7, "start_host", hosts=gone),
        at(34, "kill_disk", disks=[2]), at(35, "start_disk", disks=[2], state="snapshot"),
        at(83, "kill_disk", disks=ALL), at(87, "start_disk", disks=ALL),
        *new_names(hosts, 50, 97, 117, "after")])["tags"]["after"]
    assert after["granted"] == after["requests"] and after["answer_wait"]["p99"] < 0.1


def test_a_takeover_does_not_give_way_to_itself(bin_dir, tmp_path):
    workload = generated(bin_dir, "sick-failover --trouble slow-restarts")
    assert_fails_over(simulate(bin_dir, tmp_path, *workload), 75, 65)


@open_bug("O9: a few requests for hot leases are not granted on full arrays")
def test_hot_leases_keep_moving_on_full_arrays(bin_dir, tmp_path):
    workload = generated(bin_dir, "hot --hosts 200 --names 50 --rate 250 --length 25 --iops 12500 "
                                  "--mib-s 62")
    hot = simulate(bin_dir, tmp_path, *workload)["tags"]["hot"]
    assert hot["granted"] == hot["requests"]


def test_one_death_on_slow_but_idle_arrays_holds_up_no_start_or_migration(bin_dir, tmp_path):
    """A guest's start waits 6 s for its leases."""
    victim, standby, dice = 399, 398, random.Random(1)
    placed = [[f"image-{host}-{number}" for number in range(450 if host == victim else 75)]
              for host in range(400)]
    report = simulate(bin_dir, tmp_path, fleet(400, 170, disk=ARRAY | {"jitter_ms": 0}), [
        *[at(0, "acquire", hosts=[host], leases=names, wait=20)
          for host, names in enumerate(placed)],
        at(25, "slow", disks="all", for_=130, latency_ms=190, jitter_ms=20),
        at(40, "kill_host", hosts=[victim]),
        at(42, "acquire", hosts=[standby], leases=placed[victim], wait=110, tag="failover"),
        *[at(round(45 + number / 30, 3), "acquire", hosts=[int(standby * dice.random() ** 2)],
             leases=[f"new-{number}"], wait=40, hold=3, tag="new") for number in range(2400)],
        *[at(45 + host, "handover", from_=host, to=host + 198, leases=placed[host][:2],
             tag="handover") for host in range(80)]])
    assert_fails_over(report, 450, 60)
    for tag, asked in ("new", 2400), ("handover", 160):
        assert report["tags"][tag]["granted"] == asked
        assert report["tags"][tag]["wait"]["worst"] <= 6
