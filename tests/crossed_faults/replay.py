"""Runs a workload in the simulator."""

import json
import subprocess
import tempfile
import zlib
from pathlib import Path

INF = float("inf")
GOOD = 100000  # A length that means for good.
# Renew, fence, and what is ridden out: a stall or cut, a crash of disks, a hang, a dead daemon.
TIMERS = {"default": dict(R=1, F=36, limit=57, cut=30, crash=28, hang=10, daemon=30),
          "fast": dict(R=1, F=22, limit=43, cut=15, crash=14, hang=6, daemon=15)}


def image_disk(lease, disks):
    return zlib.crc32(lease.encode()) % disks


def save(workload, path):
    path.write_text("".join(json.dumps(line) + "\n" for line in workload))


def simulate(workload, simulator):
    """Returns the exit code, the output and the history, without its writes."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        save(workload, folder / "w.jsonl")
        ran = subprocess.run([simulator, "run", folder / "w.jsonl", "--out", folder],
                             capture_output=True, text=True)
        file = folder / "history.jsonl"
        lines = file.read_text().splitlines() if file.exists() else []
    history = [json.loads(line) for line in lines if '"io"' not in line and '"write"' not in line]
    return ran.returncode, ran.stdout + ran.stderr, history
