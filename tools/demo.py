"""Breaks two lease holders on a real cluster, and shows what became of them."""

import itertools
import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
OUT = ROOT / "build" / "demo"

INTRODUCTION = """
Three disks and four hosts, all real processes. To be quick, the fence time is 10 s.
Host 0 writes the image "web", and loses power. Host 2 wants that image.
Host 1 writes the image "db", and is cut off from two of the disks. Host 3 wants that image.
"""

WRITING = {"do": "acquire", "wait": 30, "write_every": 0.25}
WORKLOAD: list[dict[str, Any]] = [
    {"hosts": 4, "disks": 3, "seed": 1, "duration": 20, "timers": {"renew": 1, "fence": 10},
     "disk": {"latency_ms": 0.5, "jitter_ms": 0.2}},
    {"at": 0, "hosts": [0], "leases": ["web"], "tag": "start", **WRITING},
    {"at": 0, "hosts": [1], "leases": ["db"], "tag": "start", **WRITING},
    {"at": 1, "do": "acquire", "hosts": [2], "leases": ["web"], "tag": "too early"},
    {"at": 2, "do": "kill_host", "hosts": [0]},
    {"at": 2, "hosts": [2], "leases": ["web"], "tag": "takeover", **WRITING},
    # The image of "db" is on disk 0, which the host can still reach.
    {"at": 4, "do": "cut", "hosts": [1], "disks": [1, 2], "for": 60},
    {"at": 4, "hosts": [3], "leases": ["db"], "tag": "takeover", **WRITING},
]

Record = dict[str, Any]


def timeline(records: list[Record]) -> Iterator[tuple[float, str]]:
    for record in records:
        t, host = record["t"], f"host {record.get('host')}"
        if record["ev"] == "result" and record["outcome"] == "granted":
            yield t, f"{host} gets \"{record['lease']}\", with generation {record['generation']}"
        elif record["ev"] == "result":
            yield t, f"{host} is refused: {record['reason']}"
        elif record["ev"] == "down":
            how = "is reset by its watchdog" if record["why"] == "reset" else "loses power"
            yield t, f"{host} {how}"
        elif record["ev"] == "fault" and WORKLOAD[record["line"] - 1]["do"] == "cut":
            yield t, "host 1 is cut off, and cannot renew"


def image_writes(records: list[Record]) -> Iterator[str]:
    """One line for each unbroken run of a generation, in the order that the disk applied them."""
    writes = sorted((record for record in records if record["ev"] == "write"),
                    key=lambda write: (write["lease"], write["t"]))
    for (lease, generation), run in itertools.groupby(
            writes, lambda write: (write["lease"], write["generation"])):
        times = [write["t"] for write in run]
        yield (f"{lease:>7}  generation {generation}: {len(times)} writes, "
               f"from {times[0]:.1f} s to {times[-1]:.1f} s")


def main() -> int:
    OUT.mkdir(exist_ok=True)
    workload = OUT / "workload.jsonl"
    workload.write_text("".join(json.dumps(line) + "\n" for line in WORKLOAD))

    print(INTRODUCTION, flush=True)
    lab = subprocess.run([ROOT / "build" / "bin" / "tenure-lab", "run", workload, "--out", OUT],
                         stdout=subprocess.PIPE, text=True)
    if lab.returncode not in (0, 1):
        return lab.returncode

    records = [json.loads(line) for line in (OUT / "history.jsonl").read_text().splitlines()]
    print("\nWhat happened:")
    for t, what in sorted(timeline(records)):
        print(f"{t:7.1f} s  {what}")
    print("\nWhat the disks wrote to the images:", *image_writes(records), sep="\n")
    print(f"\nThe report and the checker's verdict, from {OUT}:\n{lab.stdout}", end="")
    print(f"\nTo see it as a timeline, open {OUT / 'timeline.svg'}")
    return lab.returncode


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(2)
