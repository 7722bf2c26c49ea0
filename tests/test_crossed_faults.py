"""A fixed sample of the sweep of crossed faults: every call and join ends when it is due."""

import pytest
from simulated import open_bug

from crossed_faults.run import Run
from crossed_faults.sweep import failures_of, generate, judge, simulate

RUNS = 100
# The runs that show U20, and how each fails. Any other kind of failure in them still counts.
U20 = {134: ["late"], 407: ["refused"], 674: ["late"], 677: ["late"]}
# In these it is every daemon that was away, and not the arrays.
U20 |= {2: ["refused", "late"], 81: ["refused"], 307: ["late"],
        431: ["refused", "late"], 506: ["late"], 591: ["refused"], 445: ["late"]}
# Here a host is rebooted 0.1 s into its leave, which follows such an absence.
U20 |= {269: ["refused", "late"]}
# In these the arrays are back within 5 s.
U20 |= {333: ["refused"], 533: ["late"], 762: ["refused", "late"]}
# In these the daemons are back at once, or two arrays restart 2 s apart.
U20 |= {406: ["refused"], 456: ["refused"], 737: ["refused"], 569: ["refused"]}
# Whether this one shows R202 depends on its timing, so a story does.
R202 = {593: ["late"]}
S402 = {474: ["late"], 652: ["refused"]}


def delays_of(index, bin_dir, folder):
    """No open bug here excuses a broken promise, a reset or a crash."""
    failures = failures_of(1, index, bin_dir / "tenure-sim", folder)
    if any(line.split()[1] in ("promise", "reset", "abort") for line in failures):
        raise RuntimeError(failures)
    return failures


@pytest.mark.parametrize("first", range(0, 8 * RUNS, RUNS))
def test_crossed_faults_cost_no_more_than_the_manual_says(bin_dir, tmp_path, first):
    assert not [line for index in range(first, first + RUNS)
                for line in failures_of(1, index, bin_dir / "tenure-sim", tmp_path)
                if line.split()[1] not in (U20 | R202 | S402).get(index, [])]


@open_bug("U20: hosts wait for a dead host's check-in")
@pytest.mark.parametrize("index", U20)
def test_a_death_near_a_restart_of_every_array_delays_no_other_lease(bin_dir, tmp_path, index):
    assert not delays_of(index, bin_dir, tmp_path)


@open_bug("U20: an array stalls before it has drained for the hosts that lost power")
@pytest.mark.parametrize("index", [5, 187, 630])
def test_no_run_needs_the_excuse_that_a_drain_is_owed(bin_dir, tmp_path, monkeypatch, index):
    monkeypatch.setattr(Run, "owes_a_drain", lambda *_: False)
    assert not delays_of(index, bin_dir, tmp_path)


@pytest.mark.parametrize("index", U20)
def test_nothing_but_check_ins_delays_them(bin_dir, tmp_path, monkeypatch, index):
    monkeypatch.setenv("TENURE_SIM_WITHOUT", "hosts-check-in")
    assert not delays_of(index, bin_dir, tmp_path)


@pytest.mark.parametrize("index", [index for index in U20 if "late" in U20[index]])
def test_they_are_late_only_by_a_fence_time_after_the_break(bin_dir, tmp_path, monkeypatch, index):
    due = Run.due
    monkeypatch.setattr(Run, "due", lambda run, host, asked, before, _: due(
        run, host, asked, before, waits_for_deaths=True))
    failures = failures_of(1, index, bin_dir / "tenure-sim", tmp_path)
    assert not [line for line in failures if line.split()[1] == "late"]


@open_bug("S402: a host that lacks a disk fears that a silent host was granted a lease unseen")
@pytest.mark.parametrize("index", S402)
def test_a_gap_in_a_hosts_pulses_holds_up_no_other_lease(bin_dir, tmp_path, index):
    assert not delays_of(index, bin_dir, tmp_path)


def test_waiters_take_prompt_turns_while_an_array_holds_writes(bin_dir):
    """S162. After a power loss, three hosts each want one lease for a second."""
    workload, _ = generate(1, 535, bin_dir / "tenure-sim")
    for seed in range(1, 21):
        workload[0]["seed"] = seed
        *_, history = simulate(workload, bin_dir / "tenure-sim")
        turns = [r["t"] for r in history if r["ev"] == "result" and r["lease"] == "a"
                 and r["outcome"] == "granted" and r["t"] > 60]
        assert len(turns) == 3 and turns[-1] - turns[0] < 10, seed


def test_a_flapping_array_delays_no_failover_on_other_seeds(bin_dir):
    workload, _ = generate(1, 600, bin_dir / "tenure-sim")
    for seed in range(1, 150):
        workload[0]["seed"] = seed
        assert not judge(workload, *simulate(workload, bin_dir / "tenure-sim"))
