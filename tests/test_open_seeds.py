"""Seeds that show open bugs, or did. A new schedule can hide one, so a pass proves no fix."""

import subprocess

import pytest


@pytest.mark.parametrize("seed", [20179, 21276, 24828, 34616, 301299, 308851, 9304608,
                                  12046150, 13041158, 15028525, 31019553])
def test_the_seed_passes(bin_dir, seed):
    done = subprocess.run([bin_dir / "tenure-sim", "seed", str(seed)], capture_output=True,
                          text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_disk_that_is_damaged_during_its_repair_is_emptied(bin_dir):
    subprocess.run([bin_dir / "tenure-sim", "seed", "2858", "--luns"], check=True)


def test_a_watch_keeps_a_holder_that_an_older_record_lacks(bin_dir):
    test_the_seed_passes(bin_dir, 13034963)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H60")
def test_a_daemon_that_resumes_on_two_narrow_disks_is_not_reset(bin_dir):
    """Any other complaint fails the test outright."""
    done = subprocess.run([bin_dir / "tenure-sim", "seed", "71016965"], capture_output=True,
                          text=True)
    output = done.stdout + done.stderr
    assert "was reset by faults that it must ride out" not in output
    if done.returncode != 0:
        pytest.fail(output)
