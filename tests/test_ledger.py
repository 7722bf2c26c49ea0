"""scripts/ledger, on a made-up project."""

import subprocess
from pathlib import Path

import pytest

LEDGER = Path(__file__).resolve().parent.parent / "scripts/ledger"
PAGE = "<!-- scripts/ledger writes this. -->\n\n<!-- End of the list. -->\n"
FIXED = """# A1. It is late

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_late` in `test.py`
- **Found by:** a seed

## How it showed

By a second.

## Cause

A sleep.

## Fix

No sleep.
"""


def run_ledger(root, bug):
    pages = dict.fromkeys(["README.md", "docs/known-issues.md", "journal/bugs/README.md"], PAGE)
    for name, text in {**pages, "journal/bugs/A1.md": bug, "test.py": "xfail test_late"}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    return subprocess.run([LEDGER, root], capture_output=True, text=True)


def test_the_readme_lists_every_open_bug_and_no_other(tmp_path):
    still_open = FIXED.replace("fixed", "open\n- **Known issue:** Wait.")
    for bug in FIXED, still_open:
        assert run_ledger(tmp_path, bug).returncode == 0
        assert ("- It is late" in (tmp_path / "README.md").read_text()) == (bug == still_open)


@pytest.mark.parametrize("missing, said", [("- **Found by:** a seed", "its finder"),
                                           ("By a second.", "How it showed"),
                                           ("## Cause", "Cause"), ("No sleep.", "Fix")])
def test_a_bugs_file_must_tell_its_whole_story(tmp_path, missing, said):
    done = run_ledger(tmp_path, FIXED.replace(missing, ""))
    assert done.returncode == 1 and said in done.stderr
