"""The rows of docs/dev/sick-arrays.md that tests/test_overload.py has no time for, at 800 hosts."""

import functools

import pytest
from simulated import assert_met, bench_row, open_bug

figures = functools.cache(bench_row)


def test_starved_arrays_reset_nobody(bin_dir):
    assert "; 0 resets;" in figures(bin_dir, "starved", "random")


@open_bug("O7: restarted daemons all compare the disks at once")
def test_starved_arrays_meet_their_targets(bin_dir):
    assert figures(bin_dir, "starved", "random").endswith("; met\n")


@open_bug("O5: a takeover that meets a bout of errors loses up to 15 s")
def test_every_failover_on_failing_arrays_meets_its_target(bin_dir):
    for row in "two-slow", "one-away", "slow-then-away", "flapping":
        for queue in "two-lane", "random", "fair", "fifo":
            assert figures(bin_dir, row, queue).endswith("; met\n")


@pytest.mark.parametrize("row, queue", [
    ("narrow", "fifo"), pytest.param("flapping", "fifo", marks=open_bug("S401")),
    ("narrow-restart", "fair"), ("starved/100", "random"), ("standby", "fifo"),
    pytest.param("one-away", "fair", marks=open_bug("S401")), ("two-slow", "random")])
def test_a_row_meets_its_targets_on_luns(bin_dir, row, queue):
    assert_met(figures(bin_dir, row, queue, "--luns"))
