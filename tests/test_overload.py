"""800 simulated hosts on sick arrays: no reset, and each row's targets for failover and waits."""

import os
import subprocess

import pytest
from conftest import ROOT

# One of each kind, under a mix of queue policies. `scripts/bench --sim sick` has the rest.
# `starved` gives each host the same capacity at any size, and takes over 5 minutes at 800.
ROWS = [("narrow", "fifo"), ("one-away", "fair"), ("two-slow", "random"), ("one-narrow", "fifo"),
        ("flapping", "fifo"), ("narrow-restart", "fair"), ("starved/100", "random"),
        ("hot-split", "fifo"), ("standby", "fifo"), ("hot", "two-lane")]


@pytest.mark.parametrize("row, queue", ROWS)
def test_a_row_meets_its_targets(bin_dir, row, queue):
    bench = subprocess.run([ROOT / "scripts/bench", "--sim", "--queue", queue, row],
                           env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)},
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert bench.returncode == 0 and bench.stdout.endswith("; 0 resets; met\n"), bench.stdout
