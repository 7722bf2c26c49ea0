"""Seeds that show open bugs, or did. A new schedule can hide one, so a pass proves no fix."""

import subprocess

import pytest


@pytest.mark.parametrize("seed", [20179, 21276, 24828, 34616, 301299, 308851, 9304608])
def test_the_seed_passes(bin_dir, seed):
    done = subprocess.run([bin_dir / "tenure-sim", "seed", str(seed)], capture_output=True,
                          text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_disk_that_is_damaged_during_its_repair_is_emptied(bin_dir):
    subprocess.run([bin_dir / "tenure-sim", "seed", "2858", "--luns"], check=True)


def test_a_watch_keeps_a_holder_that_an_older_record_lacks(bin_dir):
    test_the_seed_passes(bin_dir, 13034963)


def assert_is_spared(bin_dir, seed, complaint):
    """Any other complaint fails the test outright."""
    done = subprocess.run([bin_dir / "tenure-sim", "seed", str(seed)], capture_output=True,
                          text=True)
    output = done.stdout + done.stderr
    assert complaint not in output
    if done.returncode != 0:
        pytest.fail(output)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L28")
def test_a_handover_is_prompt_just_after_faults(bin_dir):
    assert_is_spared(bin_dir, 12046150, "a handover has not finished")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L30")
def test_the_judge_lets_a_grant_pass_between_two_kinds_of_cut(bin_dir):
    assert_is_spared(bin_dir, 13041158, "could reach no majority of disks during the call")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="L36")
def test_the_simulator_tells_apart_two_leases_with_one_generation(bin_dir):
    assert_is_spared(bin_dir, 15028525, "which had been released")
