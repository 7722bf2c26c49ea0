"""Mutations that no test is known to notice. Each takes a build."""

import subprocess
from pathlib import Path

from simulated import open_bug

MUTATE = Path(__file__).resolve().parents[2] / "scripts/mutate"


@open_bug("K125: in its story, the host reads the marks for another reason")
def test_a_claim_that_hears_of_no_replacement_is_noticed():
    assert subprocess.run([MUTATE, "replacement-voids-a-claim"]).returncode == 0
