"""Where the tests are still looser than they should be."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from simulated import open_bug

ROOT = Path(__file__).parent.parent
TABLE_ONLY = (ROOT / "tools/sim/stories/table_only.txt").read_text()
K124 = TABLE_ONLY.partition("journal/bugs/K124.md.")[2].partition("#")[0].split()


@open_bug("K124: the cache makes these late")
@pytest.mark.parametrize("story", K124)
def test_stories_of_slow_arrays_pass_with_the_cache_too(bin_dir, story):
    done = subprocess.run([bin_dir.parent / "tests/story_test", f"--gtest_filter={story}"],
                          env={**os.environ, "TENURE_SIM_CACHE": "1"}, stdout=subprocess.PIPE,
                          text=True)
    if "breach of safety" in done.stdout or done.returncode not in (0, 1):
        raise RuntimeError(done.stdout)
    assert done.returncode == 0, done.stdout


@open_bug("K126: some open bugs show only now and then")
def test_every_expected_failure_is_strict():
    assert not [path for path in Path(__file__).parent.rglob("*.py")
                if re.search(r"strict=(False)", path.read_text())]
