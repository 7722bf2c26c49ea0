"""800 simulated hosts on sick arrays: no reset, and each row's targets for failover and waits."""

import json
import re
import subprocess

import pytest
from simulated import assert_met, bench_row, count_failovers_in_time, open_bug, simulate

TIME_TO_RIPEN = 3

# One of each kind, under a mix of queue policies. `scripts/bench --sim sick` has the rest.
# `starved` takes over 5 minutes at 800 hosts, so tests/slow has it at that size.
# So it has `hot` under `two-lane`.
ROWS = [("narrow", "fifo"), ("one-narrow", "fifo"),
        pytest.param("flapping", "fifo", marks=open_bug("S401")),
        ("narrow-restart", "fair"), ("starved/100", "random"),
        pytest.param("hot-split", "fifo", marks=open_bug("O11")), ("standby", "fifo"),
        ("hot", "fifo"), pytest.param("one-away", "fair", marks=open_bug("S401")),
        pytest.param("two-slow", "random", marks=open_bug("S401", strict=False))]


@pytest.mark.parametrize("row, queue", ROWS)
def test_a_row_meets_its_targets(bin_dir, row, queue):
    assert_met(bench_row(bin_dir, row, queue))


def test_so_does_one_on_luns(bin_dir):
    """tests/slow has the others."""
    figures = bench_row(bin_dir, "one-narrow", "fifo", "--luns")
    assert figures.endswith("; 0 resets; met\n"), figures


def test_ripening_beside_a_flapping_array_costs_at_most_a_fence_time(bin_dir):
    figures = bench_row(bin_dir, "flapping/100", "fifo")
    assert float(re.search(r"failover ([0-9.]+) s", figures)[1]) <= 60 + 36, figures
    assert "; 0 resets;" in figures, figures


def test_two_rows_that_miss_their_failover_meet_the_rest_on_a_smaller_fleet(bin_dir):
    # One takeover in six meets a bout of errors, and loses up to 15 s: O5.
    runs = [bench_row(bin_dir, "two-slow/100", "random", "--seed", seed) for seed in "12345"]
    assert sum(run.endswith("; 0 resets; met\n") for run in runs) >= 3, runs
    for run in runs:
        assert "; 0 resets; " in run, run
        assert float(re.search(r"p99 after ([0-9.]+) s", run)[1]) < TIME_TO_RIPEN, run
        took, target = re.search(r"failover ([0-9.]+) s \(at most ([0-9.]+)", run).groups()
        assert float(took) <= float(target) + 15, run
    figures = bench_row(bin_dir, "one-away/100", "fair")
    assert re.search("; 0 resets; (met|MISSED failover)$", figures), figures


@open_bug("O5: a takeover that meets a bout of errors loses up to 15 s")
def test_two_slow_arrays_delay_no_failover_whatever_the_draw(bin_dir):
    for seed in range(1, 60):
        assert_met(bench_row(bin_dir, "two-slow/100", "random", "--seed", str(seed)))


@pytest.fixture(scope="module")
def one_stays_away(bin_dir, tmp_path_factory):
    """Four seeds. The row's own trouble ends 82 s after the death, which may end its failover."""
    lines = subprocess.check_output(
        [bin_dir / "tenure-lab", "generate", "sick-failover", "--trouble", "one-away",
         "--rate", "25", "--hosts", "100", "--queue", "fair", "--length", "260"], text=True)
    cluster, *events = map(json.loads, lines.splitlines())
    return [simulate(bin_dir, tmp_path_factory.mktemp("away"), {**cluster, "seed": seed}, events)
            for seed in range(1, 5)]


@pytest.mark.parametrize("seeds", [2, pytest.param(4, marks=open_bug("S401"))])
def test_leases_move_while_one_array_stays_away_and_another_keeps_failing(one_stays_away, seeds):
    assert count_failovers_in_time(one_stays_away, 75, 240) >= seeds


def test_a_hot_lease_is_slow_in_a_split_only_until_each_host_has_noticed(bin_dir, tmp_path):
    """The row's own workload and limit, from two renewals after the cut."""
    assert "; 0 resets; " in bench_row(bin_dir, "hot-split", "fifo", "--out", tmp_path)
    history, workload = ([json.loads(line) for line in (tmp_path / "hot-split" / name).open()]
                         for name in ("history.jsonl", "workload.jsonl"))
    cut = min(line["at"] for line in workload if line.get("do") == "cut")
    calls = [line for line in history if line["ev"] == "result" and line["asked"] >= cut]
    calls.sort(key=lambda call: call["t"])
    assert len(calls) == sum(line.get("tag") == "hot" for line in workload)
    assert {call["outcome"] for call in calls} == {"granted"}
    # Each claim ripens, and the next can begin only after it.
    last_grants = [cut] + [call["t"] for call in calls]
    delays = [(call["asked"], call["t"] - max(call["asked"], last) - TIME_TO_RIPEN)
              for call, last in zip(calls, last_grants)]
    assert max(delay for _, delay in delays) < 2.5
    assert max(delay for asked, delay in delays if asked > cut + 20) <= 0.5
