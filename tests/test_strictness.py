"""Where the tests are still looser than they should be."""

import os
import re
import subprocess
from pathlib import Path

from simulated import open_bug

ROOT = Path(__file__).parent.parent


@open_bug("K124: the cache makes these late")
def test_stories_of_slow_arrays_pass_with_the_cache_too(bin_dir):
    left_out = (ROOT / "tools/sim/stories/table_only.txt").read_text()
    stories = ":".join(left_out.partition("journal/bugs/K124.md.")[2].split())
    done = subprocess.run(
        [bin_dir.parent / "tests/story_test", "--gtest_fail_fast", f"--gtest_filter={stories}"],
        env={**os.environ, "TENURE_SIM_CACHE": "1"})
    assert done.returncode == 0


@open_bug("K126: some open bugs show only now and then")
def test_every_expected_failure_is_strict():
    assert not [path for path in Path(__file__).parent.rglob("*.py")
                if re.search(r"strict=(False)", path.read_text())]
