"""Seeds that show open bugs. A change of schedule can hide one, so a pass is no proof of a fix."""

import subprocess

import pytest
from simulated import open_bug


@pytest.mark.parametrize("seed", [
    pytest.param(seed, marks=open_bug(bug, strict=False))
    for seed, bug in [(34616, "H17")]])
def test_the_seed_passes(bin_dir, seed):
    done = subprocess.run([bin_dir / "tenure-sim", "seed", str(seed)], capture_output=True,
                          text=True)
    assert done.returncode == 0, done.stdout + done.stderr
