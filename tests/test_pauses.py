"""Which run of a test counts, with a made-up wall clock."""

import os
import subprocess
import sys

import pytest
from conftest import ROOT

SUITE = """
import time
import pauses
import pytest

pauses.RECOVERY = 0
runs = {runs}

@pytest.fixture
def fresh():
    return []

def test_before():
    assert {before}

def test_it(fresh):
    fresh.append(open("runs", "a").write("x"))
    pause, passes = runs.pop(0)
    time.time = lambda earlier=time.time: earlier() + pause
    assert passes and len(fresh) == 1, "its own complaint"
"""


@pytest.fixture(params=["0", "1"], ids=["alone", "in a worker"])
def play(tmp_path, request):
    """Takes each run's pause and outcome. Returns whether all passed, the runs and the output."""
    def play(*runs, before=True):
        (tmp_path / "test_suite.py").write_text(SUITE.format(runs=list(runs), before=before))
        done = subprocess.run([sys.executable, "-m", "pytest", "-p", "pauses", "-n", request.param],
                              cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(ROOT / "tests")},
                              capture_output=True, text=True)
        assert done.returncode in (0, 1), done.stdout + done.stderr
        return done.returncode == 0, len((tmp_path / "runs").read_text()), done.stdout

    return play


@pytest.mark.parametrize("passes", [True, False])
def test_a_run_without_a_pause_is_the_only_one(play, passes):
    assert play((0, passes), (0, not passes))[:2] == (passes, 1)


@pytest.mark.parametrize("passes", [True, False])
def test_a_paused_run_counts_neither_as_passed_nor_as_failed(play, passes):
    passed, runs, output = play((50, passes), (0, not passes))
    assert (passed, runs) == (not passes, 2)
    assert "was paused for 50 s" in output and "its own complaint" in output


def test_the_second_run_is_final(play):
    assert play((50, True), (50, False), (0, True))[:2] == (False, 2)


def test_a_pause_pardons_no_other_test(play):
    assert play((50, True), (0, True), before=False)[:2] == (False, 2)


def test_the_suites_have_it(request):
    assert request.config.pluginmanager.has_plugin("pauses")
