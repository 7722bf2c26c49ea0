"""Mutations that their own tests do not notice. Each takes a build."""

import subprocess
from pathlib import Path

import pytest

from simulated import open_bug

MUTATE = Path(__file__).resolve().parents[2] / "scripts/mutate"
SURVIVORS = [
    "a-host-that-renews-seldom-needs-its-disks",
    "claim-in-session-of-its-look",
    "claims-stand-aside-for-a-silent-disk",
    "drain-for-hidden-record",
    "drain-outlasts-its-slowest-round",
    "gone-waiver-is-not-inherited",
    "join-reads-predecessor",
    "offer-is-read-last",
    "renewal-late-revives-nothing",
    "upgrade-believes-the-old-header",
    "upgrade-reads-the-old-records",
    "verdict-hears-a-disk-with-the-renewal",
]


@open_bug("K125: its test passes without the defence")
@pytest.mark.parametrize("name", SURVIVORS)
def test_the_loss_of_a_defence_is_noticed(name):
    ran = subprocess.run([MUTATE, "--seeds", "1", name], stdout=subprocess.PIPE, text=True)
    assert "SURVIVED" not in ran.stdout
    ran.check_returncode()  # A mutation that cannot be judged is no expected failure.
