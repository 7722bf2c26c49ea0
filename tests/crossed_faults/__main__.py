"""Usage: PYTHONPATH=tests python3 -m crossed_faults SEED COUNT FOLDER

Prints a line for each run that fails, and saves its workload in the folder.
"""

import argparse
import multiprocessing
import sys
from pathlib import Path

from .sweep import failures_of


def one(job):
    return failures_of(*job)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seed", type=int)
parser.add_argument("count", type=int)
parser.add_argument("folder", type=Path)
parser.add_argument("--simulator", default="build/bin/tenure-sim")
parser.add_argument("--jobs", type=int)
options = parser.parse_args()
options.folder.mkdir(parents=True, exist_ok=True)
jobs = [(options.seed, index, options.simulator, options.folder) for index in range(options.count)]
failed = 0
with multiprocessing.Pool(options.jobs) as pool:
    for lines in pool.imap_unordered(one, jobs, 8):
        failed += bool(lines)
        print(*lines, sep="\n", end="\n" * bool(lines), flush=True)
print(f"{options.count} runs, {failed} failed")
sys.exit(failed > 0)
