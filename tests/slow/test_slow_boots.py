"""500 of 800 simulated hosts boot at once on slow arrays."""

from simulated import bench_row, open_bug


@open_bug("R221: claims that collide use up the free IDs")
def test_a_fleet_boots_on_slow_arrays_within_two_minutes(bin_dir):
    figures = bench_row(bin_dir, "slow-boot", "fifo")
    assert figures.endswith("; 0 resets; met\n"), figures
