"""tenure-sim's command line."""

import json
import subprocess

import pytest
from lab import at
from simulated import fleet, simulate

WORKLOAD = """{"hosts": 3, "duration": 60}
{"at": 0, "do": "acquire", "hosts": [0], "leases": ["vm"], "write_every": 0.5}
{"at": 1, "do": "cut", "hosts": [0], "disks": "all", "for": 55}
{"at": 1, "do": "acquire", "hosts": [1], "leases": ["vm"], "wait": 58, "tag": "failover"}
"""


def run(program, *args):
    return subprocess.run([program, *map(str, args)], capture_output=True, text=True, timeout=120)


def test_a_seed_has_the_same_trace_in_every_process(bin_dir):
    first, second = (run(bin_dir / "tenure-sim", "seed", 5, "--trace-io") for _ in range(2))
    assert "joins with ID" in first.stdout
    assert first.stdout == second.stdout


def test_the_lab_can_judge_a_replayed_history(bin_dir, tmp_path):
    (tmp_path / "w.jsonl").write_text(WORKLOAD)
    out = tmp_path / "new" / "folder"
    assert run(bin_dir / "tenure-sim", "run", tmp_path / "w.jsonl", "--out", out).returncode == 0

    checked = run(bin_dir / "tenure-lab", "check", out / "history.jsonl")
    assert "Every promise held" in checked.stdout
    records = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
    assert [r["host"] for r in records if r.get("outcome") == "granted"] == [0, 1]
    assert [r["why"] for r in records if r["ev"] == "down"] == ["reset"]
    assert "failover" in (out / "report.json").read_text()


@pytest.mark.parametrize("seed", range(1, 6))
def test_a_claim_that_waited_in_a_stall_is_no_breach_when_writes_are_then_cut(
        bin_dir, tmp_path, seed):
    """The claim comes at once, or a routine read could get stuck first and hold half of it back."""
    report = simulate(bin_dir, tmp_path, fleet(3, 130, disk={"latency_ms": 0.5}, seed=seed), [
        at(100, "stall", disks="all", for_=1),
        at(100.001, "acquire", hosts=[0], leases=["vm"], wait=5),
        at(100.5, "cut", hosts=[0], disks="all", only="writes", for_=5)])
    assert report["verdict"]["held"] and 101 <= report["tags"][""]["last_grant"] < 101.1


def test_a_malformed_workload_is_refused_by_line(bin_dir, tmp_path):
    (tmp_path / "w.jsonl").write_text(WORKLOAD + "{nonsense\n")
    refused = run(bin_dir / "tenure-sim", "run", tmp_path / "w.jsonl", "--out", tmp_path / "out")
    assert refused.returncode == 2
    assert "line 5" in refused.stderr
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize(
    "args", [[], ["seed"], ["seed", "-1"], ["seeds", "--count", "0"], ["seeds", "--jobs", "0"]]
)
def test_bad_arguments_are_refused(bin_dir, args):
    assert run(bin_dir / "tenure-sim", *args).returncode == 2
