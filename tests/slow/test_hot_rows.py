"""The `hot` row at 800 hosts, on arrays that serve small requests first. Each takes 5 minutes."""

import functools

import pytest
from simulated import bench_row

pytestmark = pytest.mark.parametrize("options", [(), ("--luns",)], ids=["nbd", "luns"])
figures = functools.cache(bench_row)


def test_hot_leases_reset_nobody(bin_dir, options):
    assert "; 0 resets;" in figures(bin_dir, "hot", "two-lane", *options)


def test_no_wait_for_a_hot_lease_times_out(bin_dir, options):
    assert figures(bin_dir, "hot", "two-lane", *options).endswith("; 0 resets; met\n")
