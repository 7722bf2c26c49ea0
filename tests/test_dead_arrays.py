"""Simulated fleets beside one dead array, whose others are slow but sound."""

import pytest
from lab import at
from simulated import (assert_fails_over, fleet, images_on, names_beside_array_2, one_death,
                       open_bug, simulate)


def twelve_hosts(bin_dir, folder, events, **speed):
    """Array 2 dies, and host 0 does 24 s later."""
    return simulate(bin_dir, folder, fleet(12, 130), [
        at(3, "slow", disks=[0, 1], for_=1000, **speed), at(6, "kill_disk", disks=[2]),
        *one_death(images_on(0, 5), 30, 95), *events])


@pytest.mark.parametrize("latency_ms", [
    40, pytest.param(120, marks=open_bug("K812: a pulse overtakes the last one's read-back"))])
def test_free_leases_are_granted_while_a_host_is_dead(bin_dir, tmp_path, latency_ms):
    asks = [*names_beside_array_2(range(1, 12), 5, 3, 35, "before", wait=10),
            *names_beside_array_2(range(1, 12), 5, 35, 58, "after", wait=10)]
    report = twelve_hosts(bin_dir, tmp_path, asks, latency_ms=latency_ms, jitter_ms=0)
    assert report["tags"]["after"]["granted"] == sum(ask["tag"] == "after" for ask in asks)


@pytest.mark.parametrize("jitter_ms", [
    40, pytest.param(200, marks=open_bug("K813: a judge with such a gap waits a second time"))])
def test_a_failover_takes_a_minute_at_most(bin_dir, tmp_path, jitter_ms):
    report = twelve_hosts(bin_dir, tmp_path, [], latency_ms=20, jitter_ms=jitter_ms)
    assert_fails_over(report, 5, 60)
