"""The times of docs/reference/ha.md at 800 hosts. It needs a machine of its own."""

import os
import re
import subprocess

import pytest
from conftest import ROOT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K108")
def test_a_fleet_that_loses_power_runs_its_guests_in_time_three_times(bin_dir, tmp_path):
    for run in "123":
        done = subprocess.run([ROOT / "scripts/guests", "power-loss", "--out", tmp_path / run],
                              env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)},
                              stdout=subprocess.PIPE, text=True)
        assert not re.search(r"(resets|MiB)(; MISSED [^;]*)+$", done.stdout), done.stdout
        done.check_returncode()  # Any other failure is not expected.
