"""Mutations that their own tests do not notice. Each takes a build."""

import subprocess
from pathlib import Path

import pytest

from simulated import open_bug

MUTATE = Path(__file__).resolve().parents[2] / "scripts/mutate"
SURVIVORS = [
    "first-auditors-await-a-large-table",
    "joiner-compares-every-pulse",
    "large-read-gets-time-to-cross",
    "large-read-is-not-hedged-in-vain",
    "last-slot-is-freed-urgently",
    "resends-close-in-near-the-expiry",
    "restart-awaits-the-first-write",
    "share-deaths-cost-one-turn",
    "share-looks-for-verdicts",
    "storm-verdicts-are-staggered",
    "voucher-restarts-a-read",
]


@open_bug("K125: its test passes without the defence")
@pytest.mark.parametrize("name", SURVIVORS)
def test_the_loss_of_a_defence_is_noticed(name):
    ran = subprocess.run([MUTATE, "--seeds", "1", name], stdout=subprocess.PIPE, text=True)
    assert "SURVIVED" not in ran.stdout
    ran.check_returncode()  # A mutation that cannot be judged is no expected failure.
