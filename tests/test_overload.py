"""800 simulated hosts on sick arrays: no reset, and each row's targets for failover and waits."""

import pytest
from simulated import bench_row

# One of each kind, under a mix of queue policies. `scripts/bench --sim sick` has the rest.
# `starved` takes over 5 minutes at 800 hosts, so tests/slow has it at that size.
ROWS = [("narrow", "fifo"), ("one-away", "fair"), ("two-slow", "random"), ("one-narrow", "fifo"),
        ("flapping", "fifo"), ("narrow-restart", "fair"), ("starved/100", "random"),
        ("hot-split", "fifo"), ("standby", "fifo"), ("hot", "two-lane")]


@pytest.mark.parametrize("row, queue", ROWS)
def test_a_row_meets_its_targets(bin_dir, row, queue):
    figures = bench_row(bin_dir, row, queue)
    assert figures.endswith("; 0 resets; met\n"), figures
