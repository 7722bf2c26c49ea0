"""Keeps daemons and later tests out of the cgroup that pytest's process gets as a holder.

A holder's ledger has every block device that its cgroup has opened, and a daemon opens them all at
each grant. From inside, it would make any other test's mount keep this holder's lease.
"""

from pathlib import Path

import pytest


def current():
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    return next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), "")


HOME = current()


def is_away():
    return current() != HOME


def go_home():
    unified = Path("/sys/fs/cgroup/unified")
    ((unified if unified.exists() else unified.parent) / HOME / "cgroup.procs").write_text("0")


@pytest.fixture(autouse=True)
def start_at_home():
    if is_away():
        go_home()
