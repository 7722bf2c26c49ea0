"""A death beside other faults, in the simulator: the failover keeps to docs/dev/safety.md."""

import pytest
from lab import at
from simulated import (assert_fails_over, count_failovers_in_time, fleet, images_on,
                       least_capacity, new_names, one_death, open_bug, simulate)

FENCE = 36
TIME_TO_RIPEN = 3
SLACK = 4


@pytest.mark.parametrize("latency", [0.9, 1.9])
def test_a_bystander_that_lacks_the_slow_image_disk_does_not_delay_the_failover(
        bin_dir, tmp_path, latency):
    """Which host gives the verdict depends on the seed."""
    events = [at(0, "acquire", hosts=[0], leases=["vm-8"], wait=5),
              at(60, "slow", disks=[0], latency_ms=1000 * latency, for_=600),
              at(60, "cut", hosts=[2], disks=[0], for_=600),
              at(100, "kill_host", hosts=[0]),
              at(100, "acquire", hosts=[1], leases=["vm-8"], wait=600, hold=1, tag="failover")]
    for seed in range(1, 21):
        cluster = fleet(3, 600, seed=seed, disk={"latency_ms": 0.5})
        assert_fails_over(simulate(bin_dir, tmp_path, cluster, events), 1, FENCE + 5 + 25 * latency)


@pytest.mark.parametrize("array", [1, 0])
def test_a_failover_is_on_time_when_each_host_lacks_one_array(bin_dir, tmp_path, array):
    names = images_on(array, 3)
    events = [*[at(1, "cut", hosts=[host], disks=[(host + 2) % 3], for_=100) for host in range(6)],
              at(0, "acquire", hosts=[0], leases=names, write_every=5),
              at(20, "kill_host", hosts=[0], after_renewal=True),
              at(20, "acquire", hosts=[1], leases=names, wait=80, tag="failover")]
    for seed in range(1, 21):
        report = simulate(bin_dir, tmp_path, fleet(6, 100, seed=seed), events)
        assert_fails_over(report, 3, FENCE + 3 + SLACK + TIME_TO_RIPEN)


def restart_of_a_second_array(bin_dir, folder):
    """Array 0 is down for good. Array 1 restarts, intact, just before a death's verdict."""
    return simulate(bin_dir, folder, fleet(8, 200), [
        at(5, "kill_disk", disks=[0]), *one_death(images_on(2, 3), 20, 170),
        at(47, "kill_disk", disks=[1]), at(47.5, "start_disk", disks=[1]),
        at(48, "acquire", hosts=[2], leases=images_on(2, 4)[3:], wait=120, tag="free")])


@open_bug("P5: a new connection votes only after a fence time while another array is down")
def test_grants_go_on_when_a_second_array_restarts(bin_dir, tmp_path):
    free = restart_of_a_second_array(bin_dir, tmp_path)["tags"]["free"]
    assert free["granted"] == 1 and free["wait"]["worst"] < 5


@open_bug("P5: a new connection counts for a verdict only once it is a fence time old")
def test_a_failover_is_on_time_when_a_second_array_restarts(bin_dir, tmp_path):
    assert_fails_over(restart_of_a_second_array(bin_dir, tmp_path), 3, 60)


@open_bug("O5: each restart begins the wait for blind trust again")
def test_leases_move_while_one_array_is_down_and_a_slow_one_restarts_each_minute(bin_dir, tmp_path):
    events = [at(1, "kill_disk", disks=[2]), least_capacity(20, [0, 1], 300, 8, 1900),
              *one_death(images_on(1, 75), 20, 300)]
    for restart in range(15, 300, 61):
        events += [at(restart, "kill_disk", disks=[1]), at(restart + 2, "start_disk", disks=[1])]
    assert_fails_over(simulate(bin_dir, tmp_path, fleet(20, 300), events), 75, 97)


@pytest.fixture(scope="module")
def on_the_least_capacity(bin_dir, tmp_path_factory):
    events = [at(1, "stall", disks=[2], for_=200), least_capacity(100, [0, 1], 200),
              *one_death(images_on(1, 75), 20, 200), *new_names(range(1, 100), 25, 3, 195, "load")]
    return [simulate(bin_dir, tmp_path_factory.mktemp("least"), fleet(100, 200, seed=seed), events)
            for seed in range(1, 5)]


@pytest.mark.parametrize("limit, seeds", [
    pytest.param(60, 1, marks=open_bug("S401")), pytest.param(140, 4, marks=open_bug("S401")),
    (140, 1), (170, 4)])
def test_leases_move_in_a_minute_on_arrays_with_the_least_capacity(on_the_least_capacity, limit,
                                                                   seeds):
    assert count_failovers_in_time(on_the_least_capacity, 75, limit) >= seeds
