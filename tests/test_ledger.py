"""scripts/ledger, on a made-up project."""

import re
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


@pytest.mark.parametrize("rank", [1, 2, 3, 4, 5])
@pytest.mark.parametrize("status", ["fixed", "open", "no fix possible"])
def test_the_readme_lists_lost_data_and_wrong_answers_and_links_the_rest(tmp_path, rank, status):
    is_open = status != "fixed"
    bug = FIXED.replace("Rank:** 4", f"Rank:** {rank}")
    bug = bug.replace("fixed", status + "\n- **Known issue:** Wait." * is_open)
    assert run_ledger(tmp_path, bug).returncode == 0

    readme = (tmp_path / "README.md").read_text()
    known_issues = (tmp_path / "docs/known-issues.md").read_text()
    assert ("- Wait." in known_issues) == is_open
    assert ("- It is late" in readme) == (is_open and rank <= 3)
    linked = re.findall(r"^- \[(.+)\]\(docs/known-issues.md#.+\): 1$", readme, re.M)
    assert linked == (re.findall(r"^## (.+)", known_issues, re.M) if rank > 3 else [])


@pytest.mark.parametrize("missing, said", [("- **Found by:** a seed", "its finder"),
                                           ("By a second.", "How it showed"),
                                           ("## Cause", "Cause"), ("No sleep.", "Fix")])
def test_a_bugs_file_must_tell_its_whole_story(tmp_path, missing, said):
    done = run_ledger(tmp_path, FIXED.replace(missing, ""))
    assert done.returncode == 1 and said in done.stderr
