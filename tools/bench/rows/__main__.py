"""Measures the rows of docs/reference/performance.md, one line for each run.

    scripts/bench                    the usual rows; about 40 minutes on 32 cores
    scripts/bench storm lone         those rows
    scripts/bench churn@2000         churn at 2,000 acquires a second
    scripts/bench lone/100           a row on 100 hosts
    scripts/bench --sim fleet-starts 2,000 hosts with 300,000 leases
    scripts/bench --profile storm    also where the time goes
    scripts/bench --from OLD/bin upgrade
                                     hosts start on that release, and reload into this one
    scripts/bench sick               the rows on sick arrays, each against its targets
    scripts/bench --sim --queue all --jobs 8 sick

Exits 1 if a promise broke or a target was missed.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import changes, crowds, faults, fleet, outages, sick, usual
from .daemons import measure_daemons
from .profile import profile
from .row import SETTLE, Json, Row, Run

BIN = Path(os.environ.get("TENURE_BUILD", Path(__file__).resolve().parents[3] / "build")) / "bin"
ROWS = (usual.ROWS | outages.ROWS | sick.ROWS | fleet.ROWS | crowds.ROWS | faults.ROWS
        | changes.ROWS)
QUEUES = ["fifo", "fair", "random", "two-lane"]
USUAL_HOSTS = 800


def generate(generator: str, extra: list[str]) -> list[Json]:
    words = generator.split()
    settle = [] if "--settle" in words or words[0] == "cold-start" else ["--settle", str(SETTLE)]
    # What the command line gives replaces the row's own.
    for option in set(extra[::2]) & set(words):
        del words[words.index(option):words.index(option) + 2]
    words += settle + extra
    hosts = int(words[words.index("--hosts") + 1]) if "--hosts" in words else USUAL_HOSTS
    words = [word.format(hosts=hosts) for word in words]
    if "--leases-each" in words:
        place = words.index("--leases-each")
        words[place:place + 2] = ["--leases", str(hosts * int(words[place + 1]))]
    text = subprocess.check_output([BIN / "tenure-lab", "generate", *words])
    return [json.loads(line) for line in text.splitlines()]


def row_named(name: str) -> tuple[Row, list[str]]:
    """With the options that its name adds to its generators'."""
    name, _, rate = name.partition("@")
    name, _, hosts = name.partition("/")
    if name not in ROWS:
        sys.exit(f"no row is named {name}: choose from {', '.join(ROWS)}")
    return ROWS[name], (["--rate", rate] if rate else []) + (["--hosts", hosts] if hosts else [])


def make_workload(row: Row, extra: list[str]) -> list[Json]:
    lines = generate(row.generators[0], extra)
    for generator in row.generators[1:]:
        lines += generate(generator, extra)[1:]
    row.edit(lines)
    lines[1:] = sorted(lines[1:], key=lambda line: float(line["at"]))
    return lines


def resets(run: Run) -> str:
    found = run.report["resets"]
    first = ", ".join(f"host {each['host']} at {each['t']:.1f} s" for each in found[:3])
    return f"{len(found)} resets" + (f" ({first})" if found else "")


def measure(program: Path, options: list[str], name: str, queue: str, seed: int,
            out: Path, profiles: bool) -> bool:
    row, extra = row_named(name)
    label = name if queue == "fifo" else f"{name} ({queue})"
    folder = out / (name if queue == "fifo" else f"{name}-{queue}").replace("/", "-")
    folder.mkdir(parents=True, exist_ok=True)
    workload = make_workload(row, [*extra, "--queue", queue, "--seed", str(seed)])
    (folder / "workload.jsonl").write_text("".join(json.dumps(line) + "\n" for line in workload))
    with open(folder / "lab.log", "w") as log:
        process = subprocess.Popen(
            [program, "run", folder / "workload.jsonl", "--out", folder, *options],
            stdout=log, stderr=log)
        has_daemons = row.show is usual.idle and program.name != "tenure-sim"
        daemons = measure_daemons(folder) if has_daemons else "no real daemons"
        profiled = profile(process, folder) if profiles else []
        status = process.wait()
    said = (folder / "lab.log").read_text()
    if status not in (0, 1):
        print(f"{label}: could not run: {said[-300:]}", flush=True)
        return False
    # The simulator stops at a failed check, which leaves no figures worth showing.
    if failed := [line for line in said.splitlines() if line.startswith("FAILED ")]:
        print(f"{label}: {failed[0]}", flush=True)
        return False
    run = Run(json.loads((folder / "report.json").read_text()), workload, SETTLE, daemons, said)
    parts = [row.show(run), resets(run)]
    misses = row.misses(run) if row.misses else []
    if row.misses:
        parts.append(f"MISSED {', '.join(misses)}" if misses else "met")
    if status != 0:
        parts.append("A PROMISE BROKE")
    lines = [f"{label}: {'; '.join(parts)}", *(f"  {line}" for line in profiled)]
    print("".join(line + "\n" for line in lines), end="", flush=True)
    return status == 0 and not misses


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/bench", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", default=list(usual.ROWS))
    parser.add_argument("--out", type=Path, help="keep the workloads, histories and reports here")
    player = parser.add_mutually_exclusive_group()
    player.add_argument("--lab", type=Path, default=BIN / "tenure-lab",
                        help="replay this build's workloads with another build's tenure-lab")
    player.add_argument("--sim", action="store_true", help="replay them in the simulator")
    parser.add_argument("--queue", choices=[*QUEUES, "all"], default="fifo",
                        help="the order in which the arrays serve requests (default: fifo)")
    parser.add_argument("--luns", action="store_true", help="on block devices, with --sim")
    parser.add_argument("--profile", action="store_true",
                        help="say where the time goes, on real processes")
    parser.add_argument("--from", dest="first", type=Path, metavar="FOLDER",
                        help="the programs of the release on which the hosts start")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="runs at once, with --sim")
    arguments = parser.parse_args()
    if arguments.jobs < 1 or (arguments.jobs > 1 and not arguments.sim):
        parser.error("--jobs must be 1, or more with --sim: real runs would slow each other")
    if arguments.luns and not arguments.sim:
        parser.error("--luns needs --sim")
    if arguments.profile and arguments.sim:
        parser.error("--profile needs real processes")
    upgrades = [row.startswith("upgrade") for row in arguments.rows]
    if any(upgrades) != bool(arguments.first) or any(upgrades) != all(upgrades):
        parser.error("the row upgrade needs --from, and no other row goes with that")
    if arguments.first:
        os.environ["TENURE_LAB_FIRST_PROGRAMS"] = str(arguments.first.resolve())
    return arguments


def main() -> int:
    arguments = parse_arguments()
    program = (BIN / "tenure-sim" if arguments.sim else arguments.lab).resolve()
    names: list[str] = []
    for name in arguments.rows:
        group, slash, hosts = name.partition("/")
        names += [row + slash + hosts for row in sick.ROWS] if group == "sick" else [name]
    for name in names:
        row_named(name)
    queues = QUEUES if arguments.queue == "all" else [arguments.queue]
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(arguments.jobs) as pool:
        out = (arguments.out or Path(scratch)).resolve()
        runs = [(name, queue) for name in names for queue in queues]
        options = ["--luns"] if arguments.luns else []
        passed = list(pool.map(
            lambda run: measure(program, options, run[0], run[1], arguments.seed, out,
                                arguments.profile), runs))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
