"""800 real hosts that start among the cgroups which an earlier lab has left."""

import os
import re
import subprocess

from conftest import ROOT


def test_a_second_cold_start_meets_its_target(bin_dir):
    for _ in range(2):
        figures = subprocess.check_output([ROOT / "scripts/bench", "cold-start"], text=True,
                                          env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)})
    assert float(re.search(r"60000 of 60000 granted, the last after (\S+) s", figures)[1]) <= 3
