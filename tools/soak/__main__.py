"""Runs a cluster for an hour under random faults, and judges it as docs/dev/soak.md says.

Exits 0 if every check passed, 1 if one failed, and 2 if it could not run.
"""

import argparse
import json
import sys
from pathlib import Path

from blackbox.timers import PROFILES

from .checks import judge
from .plan import Plan
from .record import Verdict, read_record
from .repairs import judge_repairs
from .resets import judge_resets
from .run import run

LEAST_HOSTS = 16
MOST_FAILURES_SHOWN = 20


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/soak", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    play = commands.add_parser("run", help="run a soak in a folder, and judge it")
    again = commands.add_parser("judge", help="judge a soak's folder again")
    resets = commands.add_parser("resets", help="judge only the resets and repairs, of any run")
    for command in (play, again, resets):
        command.add_argument("folder", type=Path)
    play.add_argument("--hosts", type=int, default=Plan.hosts)
    play.add_argument("--rounds", type=int, default=Plan.rounds, help="of 6.75 fence times each")
    play.add_argument("--seed", type=int, default=Plan.seed)
    play.add_argument("--timers", choices=PROFILES, default=Plan.profile)
    play.add_argument("--changes", action="store_true",
                      help="add, remove or replace disks after each storm")
    play.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    arguments = parser.parse_args()
    if arguments.command == "run" and (arguments.hosts < LEAST_HOSTS or arguments.rounds < 1):
        parser.error(f"a soak needs at least {LEAST_HOSTS} hosts and one round")
    return arguments


def verdicts(arguments: argparse.Namespace) -> dict[str, Verdict]:
    folder = arguments.folder
    if arguments.command == "resets":
        record = read_record(folder)
        return {"resets": judge_resets(record), "repairs": judge_repairs(record)}
    if arguments.command == "run":
        run(Plan(arguments.hosts, arguments.rounds, arguments.seed, arguments.timers,
                 arguments.changes),
            arguments.build / "bin/tenure-lab", folder)
    with open(folder / "samples.jsonl") as lines:
        samples = [json.loads(line) for line in lines]
    return judge(Plan(**json.loads((folder / "plan.json").read_text())), read_record(folder),
                 samples)


def main() -> int:
    try:
        found = verdicts(parse())
    except (OSError, ValueError) as error:
        print(f"soak: {error}", file=sys.stderr)
        return 2
    for name, (figures, failures) in found.items():
        print(f"{name}: {f'FAILED, {len(failures)} times' if failures else 'passed'}")
        for line in figures + [f"! {failure}" for failure in failures[:MOST_FAILURES_SHOWN]]:
            print(f"  {line}")
    return 1 if any(failures for _, failures in found.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
