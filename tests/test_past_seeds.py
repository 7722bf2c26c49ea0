"""Seeds that once showed bugs. Any change can shift what a seed does, so an open bug needs a story
in tools/sim/open_bugs."""

import os
import subprocess

import pytest


@pytest.mark.parametrize("seed", [4774, 20179, 21276, 24828, 34616, 301299, 308851, 710675,
                                  9304608, 12046150, 13041158, 15028525, 31019553])
def test_the_seed_passes(bin_dir, seed):
    done = subprocess.run([bin_dir / "tenure-sim", "seed", str(seed)], capture_output=True,
                          text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_a_disk_that_is_damaged_during_its_repair_is_emptied(bin_dir):
    subprocess.run([bin_dir / "tenure-sim", "seed", "2858", "--luns"], check=True)


def test_a_watch_keeps_a_holder_that_an_older_record_lacks(bin_dir):
    test_the_seed_passes(bin_dir, 13034963)


def test_a_definition_that_comes_to_light_during_a_rescue_is_copied_afresh(bin_dir):
    test_the_seed_passes(bin_dir, 2135)


def test_the_last_checks_wait_for_a_guest_that_is_about_to_move(bin_dir):
    test_the_seed_passes(bin_dir, 13326)


def test_copies_of_a_pulse_leave_room_for_the_next(bin_dir):
    test_the_seed_passes(bin_dir, 11057)


def test_a_crash_spends_no_slot_whose_copies_have_ended(bin_dir):
    test_the_seed_passes(bin_dir, 1550)


def test_a_daemon_may_not_know_of_the_last_ones_last_extension(bin_dir):
    test_the_seed_passes(bin_dir, 8043)


def test_a_call_for_all_or_none_is_confirmed_or_refused_in_time(bin_dir):
    test_the_seed_passes(bin_dir, 9032)


def test_hosts_join_after_a_frozen_maintenance_has_woken_and_ended(bin_dir):
    test_the_seed_passes(bin_dir, 12407)


@pytest.mark.parametrize("seed", [12825, 714324])
def test_every_request_is_answered_soon_after_its_wait(bin_dir, seed):
    test_the_seed_passes(bin_dir, seed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="R911: about one draw in 60 is late")
def test_guests_restart_in_time_on_overloaded_arrays_whatever_the_draw(bin_dir):
    for shift in range(1000):
        done = subprocess.run([bin_dir.parent / "tests/mass_restart_test",
                               "--gtest_filter=MassRestarts.OneHostDiesOnOverloadedArrays"],
                              env=os.environ | {"TENURE_SEED_SHIFT": str(shift)},
                              capture_output=True, text=True)
        only_late = done.stdout.count(": Failure") == 1 and "- died" in done.stdout
        assert not only_late, done.stdout
        done.check_returncode()  # Any other failure is not expected.


def test_a_read_does_not_spin_once_a_disk_that_answered_stops_counting(bin_dir):
    subprocess.run([bin_dir / "tenure-sim", "seed", "9000161"], check=True, timeout=600)
