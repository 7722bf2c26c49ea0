"""A fixed sample of the sweep of crossed faults: every call and join ends when it is due."""

import pytest

from crossed_faults.sweep import failures_of

RUNS = 100


@pytest.mark.parametrize("first", range(0, 8 * RUNS, RUNS))
def test_crossed_faults_cost_no_more_than_the_manual_says(bin_dir, tmp_path, first):
    assert not [line for index in range(first, first + RUNS)
                for line in failures_of(1, index, bin_dir / "tenure-sim", tmp_path)]
