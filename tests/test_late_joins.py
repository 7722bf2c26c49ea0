"""A host starts while the arrays are slow, in the simulator."""

from math import inf

import pytest
from lab import at
from simulated import fleet, simulate


def time_to_join(bin_dir, folder, ids, latency_ms, *faults, seed=1):
    """Three hosts run, on disks that were formatted for `ids` hosts."""
    cluster = fleet(ids, 1200, seed=seed, down=list(range(3, ids)))
    return simulate(bin_dir, folder, cluster, [
        at(1, "slow", disks="all", for_=1200, latency_ms=latency_ms),
        at(10, "start_host", hosts=[3]), *faults])["joins"]["worst"] or inf


@pytest.mark.parametrize("ids, latency_ms", [(4, 1900), (800, 1500), (3000, 1000)])
def test_a_host_joins_on_slow_arrays(bin_dir, tmp_path, ids, latency_ms):
    assert time_to_join(bin_dir, tmp_path, ids, latency_ms) < 600


def test_a_second_of_errors_each_minute_does_not_double_a_join(bin_dir, tmp_path):
    errors = [at(start, "cut", hosts="all", disks=[0, 1], for_=1, mode="error")
              for start in range(30, 1200, 61)]
    for seed in range(1, 6):
        unbroken = time_to_join(bin_dir, tmp_path, 800, 1300, seed=seed)
        assert time_to_join(bin_dir, tmp_path, 800, 1300, *errors, seed=seed) < 2 * unbroken
