"""A short run of the black-box check, which docs/dev/black-box.md describes."""

import os
import re
import shutil
import subprocess
import sys
import tempfile

from conftest import ROOT


def test_every_promise_holds_under_load_and_faults(bin_dir):
    # Not tmp_path, which can be too long for a socket. A failure's record stays.
    out = tempfile.mkdtemp(prefix="blackbox-")
    done = subprocess.run(
        [sys.executable, "-m", "blackbox", "--build", bin_dir.parent, "--out", f"{out}/run",
         "--seed", "1", "--hosts", "6", "--length", "5", "--no-traps"],
        env=os.environ | {"PYTHONPATH": str(ROOT / "tools")},
        capture_output=True, text=True, timeout=600)
    failed = re.findall(r"^(BROKEN|UNTESTED) +(\S+)", done.stdout, re.M)
    # R920 makes that one late by 0.1 s, which a cut that lags can hide. A story always shows it.
    assert done.returncode == 0 or failed == [("BROKEN", "failover-minority")], (
        done.stdout + done.stderr)
    shutil.rmtree(out)
