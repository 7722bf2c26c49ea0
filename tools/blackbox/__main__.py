"""Breaks a real cluster under load, and checks the record against each promise.

Exits with 0 if every promise was tested and held, 1 if not, and 2 if it could not run.
"""

import argparse
import asyncio
import sys
import tempfile
import traceback
from pathlib import Path

from .checks.promises import judge, report
from .play.run import run
from .record import read_events
from .timers import PROFILES


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="test-blackbox", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="of the jobs and faults (1)")
    parser.add_argument("--hosts", type=int, default=12, help="6 or more (12)")
    parser.add_argument("--disks", type=int, default=3, choices=[3, 5])
    parser.add_argument("--timers", default="short", choices=["short", *PROFILES])
    parser.add_argument("--length", type=float, default=120,
                        help="seconds of outages, and half as many of sick disks (120)")
    parser.add_argument("--no-traps", action="store_true", help="leave out the slowest drills")
    parser.add_argument("--out", type=Path, help="a new folder for the record and the logs")
    parser.add_argument("--build", type=Path, required=True, help="the build folder to test")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="only judge this record")
    options = parser.parse_args()
    if options.hosts < 6:
        parser.error("the drills need at least 6 hosts")
    if options.out and options.out.exists():
        parser.error(f"{options.out} exists")
    return options


def make_record(options: argparse.Namespace) -> Path:
    out = Path(options.out or tempfile.mkdtemp(prefix="blackbox-")).resolve()
    out.mkdir(parents=True, exist_ok=True)
    print(f"blackbox: the record and logs go to {out}", file=sys.stderr)
    asyncio.run(run(options.build.resolve(), out, options.seed, options.hosts, options.disks,
                    options.timers, options.length, not options.no_traps))
    return out / "record.jsonl"


def main() -> int:
    options = parse_options()
    try:
        return 0 if report(judge(read_events(options.check or make_record(options)))) else 1
    except (OSError, ValueError) as error:
        print(f"blackbox: {error}", file=sys.stderr)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
    return 2


sys.exit(main())
