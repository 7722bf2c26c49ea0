import os
import subprocess

import pytest
from conftest import ROOT


@pytest.mark.skipif(os.geteuid() != 0, reason="sanlock's daemon needs root")
def test_a_tiny_run_measures_every_system(bin_dir, tmp_path):
    done = subprocess.run(
        [ROOT / "scripts/bench-peers", "--hosts", "2", "--disks", "3", "--clients", "3", "--leases",
         "4", "--seconds", "0.2", "--repeats", "1", "--folder", tmp_path],
        env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)}, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    header, _, *rows = [[cell.strip() for cell in line.split("|")[1:-1]]
                        for line in done.stdout.splitlines()]
    measured = {row[0]: [system for system, cell in zip(header[3:], row[3:]) if cell]
                for row in rows}
    assert measured["lone acquire p50, ms"] == measured["4 leases, ms"] == ["tenure", "sanlock"]
    assert measured["pairs a second"] == ["tenure", "sanlock", "etcd"]
    assert not list(tmp_path.iterdir())
