"""Which run of a command scripts/unpaused counts."""

import runpy
import time

import pytest
from conftest import ROOT


@pytest.fixture
def play(tmp_path, monkeypatch):
    """Takes each run's pause and exit status. Returns the outcome, and the number of runs."""
    def play(*runs):
        log = tmp_path / "runs"
        log.touch()
        statuses = " ".join(str(status) for _, status in runs)
        command = ["bash", "-c", f"all=({statuses}); n=$(wc -l <$0); echo >>$0; exit ${{all[n]}}"]

        def wall_clock():
            return time.monotonic() + sum(pause for pause, _ in runs[:log.stat().st_size])

        main = runpy.run_path(str(ROOT / "scripts/unpaused"))["main"]
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", wall_clock)
            return main([*command, log]), log.stat().st_size

    return play


@pytest.mark.parametrize("status", [0, 1])
def test_a_run_without_a_pause_is_the_only_one(play, status):
    assert play((0, status), (0, 1 - status)) == (status, 1)


@pytest.mark.parametrize("status", [0, 1])
def test_a_paused_run_counts_neither_as_passed_nor_as_failed(play, status):
    assert play((50, status), (0, 1 - status)) == (1 - status, 2)


def test_a_machine_that_is_always_paused_passes_nothing(play):
    assert play(*[(50, 0)] * 4) == ("unpaused: the machine was paused in each of 3 runs", 3)
