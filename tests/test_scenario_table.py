"""docs/dev/scenarios.md names only tests that exist."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def all_tests():
    for path in ROOT.glob("tests/**/test_*.py"):
        yield from re.findall(r"^def (test_\w+)", path.read_text(), re.M)
    for path in [*ROOT.glob("src/**/*_test.cc"), *ROOT.glob("tools/**/*_test.cc")]:
        for names in re.findall(r"^TEST(?:_[FP])?\((\w+),\s+(\w+)\)", path.read_text(), re.M):
            yield ".".join(names)


def test_each_known_failure_has_a_test_that_exists_or_a_reason():
    lines = (ROOT / "docs" / "dev" / "scenarios.md").read_text().splitlines()
    rows = [line.split(" | ") for line in lines if line.startswith("| ")][2:]
    tests = set(all_tests())

    assert rows
    for failure, _, cover in rows:
        named = set(re.findall(r"`(test_\w+|[A-Z]\w+\.\w+)`", cover))
        assert named or cover.startswith(("Does not apply:", "Not yet:")), failure
        assert named - tests == set(), failure
