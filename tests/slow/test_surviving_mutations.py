"""Mutations that their own tests do not notice. Each takes a build."""

import subprocess
from pathlib import Path

import pytest

from simulated import open_bug

MUTATE = Path(__file__).resolve().parents[2] / "scripts/mutate"
SURVIVORS = ["area-older-needs-every-disk"]


@open_bug("K125: its test passes without the defence")
@pytest.mark.parametrize("name", SURVIVORS)
def test_the_loss_of_a_defence_is_noticed(name):
    ran = subprocess.run([MUTATE, "--seeds", "1", name], stdout=subprocess.PIPE, text=True)
    assert "SURVIVED" not in ran.stdout
    ran.check_returncode()  # A mutation that cannot be judged is no expected failure.
