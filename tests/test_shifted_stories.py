"""Stories on the other seeds on which `scripts/test-shifted` has found a breach of safety."""

import os
import subprocess


def test_a_far_array_is_read_after_a_short_freeze_whatever_the_draw(bin_dir):
    story = "Runs/FarArray.IsReadOnceAPeerHasLostAnotherWhileFrozen/0"
    ran = subprocess.run([bin_dir.parent / "tests/story_test", f"--gtest_filter={story}"],
                         env=os.environ | {"TENURE_SEED_SHIFT": "900"}, capture_output=True)
    assert b"[  PASSED  ] 1 test." in ran.stdout
