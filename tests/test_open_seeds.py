"""Seeds that show open bugs, or did. A new schedule can hide one, so a pass proves no fix."""

import subprocess

import pytest


@pytest.mark.parametrize("seed", [20179, 21276, 24828, 34616, 301299, 308851])
def test_the_seed_passes(bin_dir, seed):
    done = subprocess.run([bin_dir / "tenure-sim", "seed", str(seed)], capture_output=True,
                          text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L19")
def test_status_on_a_host_with_no_id_shows_an_offer(bin_dir):
    test_the_seed_passes(bin_dir, 9304608)
