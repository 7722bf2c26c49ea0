"""Real processes on arrays that are full. Each test wants four idle cores."""

from lab import at, generate
from simulated import assert_fails_over, play


def test_leases_move_when_every_peer_races_and_churn_fills_the_arrays(bin_dir, tmp_path):
    size = ["--hosts", 300, "--settle", 10]
    cluster, storm = generate(bin_dir, "storm", "--length", 110, *size)
    _, churn = generate(bin_dir, "churn", "--leases", 0, "--length", 106, "--rate", 375, *size)
    slow = at(10, "slow", disks="all", for_=1000, latency_ms=0.5, jitter_ms=0.2, iops=1875,
              mib_s=14)
    report = play(bin_dir / "tenure-lab", tmp_path, cluster, [*storm, *churn, slow])
    assert_fails_over(report, 150, 75)


def test_hosts_that_write_images_are_not_reset_on_a_narrow_fair_array(bin_dir, tmp_path):
    workload = generate(bin_dir, "sick-failover", "--trouble", "one-away", "--rate", 25, "--hosts",
                        100, "--queue", "fair", "--settle", 6)
    assert not play(bin_dir / "tenure-lab", tmp_path, *workload)["resets"]
