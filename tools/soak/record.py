"""What a run of the lab left in its folder."""

import json
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from blackbox.timers import PROFILES, Timers

from .plan import Json

Verdict = tuple[list[str], list[str]]  # The figures, and the failures.

REQUESTS = ("acquire", "release", "handover", "campaign")


@dataclass
class Record:
    cluster: Json
    faults: dict[int, Json]  # The workload's other events than requests, by line.
    history: dict[str, list[Json]]  # By kind, and in order of time.
    report: Json
    log: list[str]

    @property
    def timers(self) -> Timers:
        return PROFILES[self.cluster["timers"]]

    def resets(self) -> list[tuple[int, float]]:
        """From the log, because a host that is reset as it leaves is already `down`."""
        found = [(int(match[2]), float(match[1])) for line in self.log
                 if (match := re.match(r" *([\d.]+) s +host (\d+) is reset", line))]
        if len(found) < len(self.report["resets"]):
            raise ValueError("lab.log lacks some of the report's resets")
        return found


def read_record(folder: Path) -> Record:
    with open(folder / "workload.jsonl") as lines:
        cluster = json.loads(next(lines))
        events = enumerate(map(json.loads, lines), start=2)
        faults = {line: event for line, event in events if event["do"] not in REQUESTS}
    if cluster.setdefault("timers", "default") not in list(PROFILES):
        raise ValueError(f"only these timers have documented ride-outs: {', '.join(PROFILES)}")
    return Record(cluster, faults, _read_history(folder / "history.jsonl"),
                  json.loads((folder / "report.json").read_text()),
                  (folder / "lab.log").read_text().splitlines())


def _read_history(path: Path) -> dict[str, list[Json]]:
    """Of the millions of records about leases, keeps the grants and ends of the hosts' own."""
    history = defaultdict(list)
    with path.open() as lines:
        for line in lines:
            if '"lease"' in line and ('"vm-' not in line or '"generation"' not in line):
                continue
            record = json.loads(line)
            if record["ev"] not in ("write", "io"):
                history[record["ev"]].append(record)
    for records in history.values():
        records.sort(key=lambda record: float(record["t"]))
    return history
