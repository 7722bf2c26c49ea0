"""Simulated fleets that are late because their hosts are busy, dense or die in numbers."""

import pytest
from lab import at, generate
from simulated import (assert_fails_over, assert_met, bench_row, fleet, new_names, open_bug,
                       simulate)


def test_leases_move_in_about_a_minute_on_arrays_that_churn_overloads(bin_dir, tmp_path):
    size = ["--hosts", 120, "--settle", 10, "--seed", 1]
    cluster, storm = generate(bin_dir, "storm", "--length", 110, *size)
    _, churn = generate(bin_dir, "churn", "--leases", 0, "--length", 106, "--rate", 150, *size)
    slow = at(10, "slow", disks="all", for_=1000, latency_ms=0.5, jitter_ms=0.2, iops=750,
              mib_s=2.5)
    assert_fails_over(simulate(bin_dir, tmp_path, cluster, [*storm, *churn, slow]), 150, 60)


def test_they_do_so_in_a_fleet_that_has_the_cache(bin_dir, tmp_path):
    size = ["--hosts", 260, "--settle", 6, "--seed", 1]
    cluster, storm = generate(bin_dir, "storm", "--length", 72, *size)
    _, churn = generate(bin_dir, "churn", "--leases", 0, "--length", 68, "--rate", 325, *size)
    slow = at(6, "slow", disks="all", for_=1000, latency_ms=0.5, jitter_ms=0.2, iops=1625, mib_s=11)
    assert_fails_over(simulate(bin_dir, tmp_path, cluster, [*storm, *churn, slow]), 150, 60)


def test_an_acquire_is_as_quick_among_dense_hosts(bin_dir, tmp_path):
    def usual_wait(leases_each):
        hosts = range(100)
        load = [at(host / 10, "acquire", hosts=[host], wait=30,
                   leases=[f"vol-{host}-{number}" for number in range(leases_each)])
                for host in hosts]
        report = simulate(bin_dir, tmp_path, fleet(len(hosts), 30),
                          [*load, *new_names(hosts, 100, 20, 25, "start")])
        return report["tags"]["start"]["wait"]["p50"]

    assert usual_wait(1000) <= 1.5 * usual_wait(75)


@pytest.fixture(scope="module")
def many_deaths(bin_dir, tmp_path_factory):
    """The arrays are narrow, so that 120 hosts will do."""
    workload = generate(bin_dir, "storm", "--hosts", 120, "--victims", 20, "--victim-leases", 1750,
                        "--iops", 2000, "--mib-s", 22, "--length", 56, "--settle", 6, "--seed", 1)
    return simulate(bin_dir, tmp_path_factory.mktemp("storm"), *workload)["failovers"]


def test_the_leases_of_many_dead_hosts_all_move(many_deaths):
    assert sum(each["held_again"] for each in many_deaths["each"]) == 1750
    assert many_deaths["worst"] <= 50.2


@open_bug("K22: the winners' claims slow the drain check")
def test_they_move_within_3_s_of_a_single_failover(many_deaths):
    assert many_deaths["worst"] <= 41.5


def test_leases_move_in_a_minute_when_one_array_is_slow_and_another_goes(bin_dir):
    assert bench_row(bin_dir, "slow-then-away", "fifo").endswith("; 0 resets; met\n")


@open_bug("S401: every judge has gaps in its pulses")
def test_leases_move_on_time_when_one_array_is_away_and_another_is_narrow(bin_dir):
    assert_met(bench_row(bin_dir, "one-away", "fifo"))


@open_bug("S840: leave takes 3 s to ripen")
def test_a_large_fleet_adapts_to_a_slow_array(bin_dir):
    assert bench_row(bin_dir, "fleet-array-slows", "fifo").endswith("; 0 resets; met\n")
