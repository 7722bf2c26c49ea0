"""Where the time goes in one run of real processes: its phases, and what its processes did."""

import contextlib
import json
import re
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from .row import MIB, Json

SAMPLE_EVERY = 5.0


@dataclass
class Thread:
    program: str
    running: int  # Nanoseconds on a processor so far.
    queued: int  # The same, ready to run and waiting for one.


@dataclass
class Sample:
    t: float  # From the workload's time 0.
    threads: dict[str, Thread]


def sample(lab: int, began: float) -> Sample:
    """Of the lab and its children. A thread that ends loses its time since the last sample."""
    found = Sample(time.monotonic() - began, {})
    children = Path(f"/proc/{lab}/task").glob("*/children")
    for pid in [str(lab), *(pid for path in children for pid in path.read_text().split())]:
        with contextlib.suppress(OSError):
            program = Path(f"/proc/{pid}/exe").readlink().name
            for task in Path(f"/proc/{pid}/task").iterdir():
                running, queued, _ = map(int, (task / "schedstat").read_text().split())
                found.threads[task.name] = Thread(program, running, queued)
    return found


def cores_used(before: Sample, after: Sample) -> str:
    running: Counter[str] = Counter()
    queued: Counter[str] = Counter()
    for name, thread in after.threads.items():
        earlier = before.threads.get(name, Thread(thread.program, 0, 0))
        running[thread.program] += max(thread.running - earlier.running, 0)
        queued[thread.program] += max(thread.queued - earlier.queued, 0)
    span = (after.t - before.t) * 1e9
    return ", ".join(f"{program} {running[program] / span:.1f}+{queued[program] / span:.1f}"
                     for program in sorted(running))


def take_samples(lab: subprocess.Popen[bytes], log: Path) -> list[Sample]:
    while lab.poll() is None and "hosts have joined" not in log.read_text():
        time.sleep(0.05)
    began, samples = time.monotonic(), []
    while lab.poll() is None and "the run is over" not in log.read_text():
        samples.append(sample(lab.pid, began))
        time.sleep(SAMPLE_EVERY - (time.monotonic() - began) % SAMPLE_EVERY)
    return samples


def shares(values: list[float], unit: float = 1) -> str:
    ordered = sorted(value * unit for value in values)
    return ", ".join(f"{name} {ordered[round(share * (len(ordered) - 1))]:.3f}" for name, share in
                     [("first", 0), ("half", 0.5), ("90%", 0.9), ("99%", 0.99), ("last", 1)])


def logged_at(log: Path, pattern: str) -> list[float]:
    stamps = re.findall(rf"^(\S+ \S+) .*{pattern}", log.read_text(), re.MULTILINE)
    return [datetime.fromisoformat(stamp).timestamp() for stamp in stamps]


def verdicts(folder: Path, victim: int) -> list[float]:
    """From the victim's last renewal. Only a host that dies `after_renewal` logs those."""
    renewals = logged_at(folder / f"cluster/host{victim}/tenured.log", r"renewal \d+ acknowledged")
    return [at - renewals[-1] for log in folder.glob("cluster/host*/tenured.log") if renewals
            for at in logged_at(log, f'verdict: host "host-{victim}"')]


def phases(folder: Path, report: Json, grants: dict[str, list[Json]]) -> list[str]:
    lines = [f"{tag}: {len(results)} grants, waits in ms: "
             f"{shares([result['t'] - result['asked'] for result in results], 1000)}"
             for tag, results in grants.items() if tag != "failover"]
    if "failover" in grants:
        death = min(report["failovers"]["each"], key=lambda each: float(each["began"]))
        if judged := verdicts(folder, death["host"]):
            lines.append(f"{len(judged)} verdicts, in s from the last renewal: {shares(judged)}")
        taken = [result["t"] - death["began"] for result in grants["failover"]]
        lines.append(f"{len(taken)} takeovers, in s from the death: {shares(taken)}")
    return lines


def describe(before: Sample, after: Sample, report: Json, grants: dict[str, list[Json]]) -> str:
    seconds = after.t - before.t

    def busiest(*counters: str) -> float:
        return float(max(sum(count for counter in counters
                             for t, count in zip(disk["series"]["t"], disk["series"][counter])
                             if before.t < round(t) <= after.t) for disk in report["io"])) / seconds

    waits = [result["t"] - result["asked"] for tag, results in grants.items() if tag != "failover"
             for result in results if before.t <= result["asked"] < after.t]
    return (f"{before.t:.0f} to {after.t:.0f} s: cores running+queued: "
            f"{cores_used(before, after)}; {len(after.threads)} threads; "
            f"an array: {busiest('reads', 'writes'):.0f} IOPS, "
            f"{busiest('read_bytes', 'written_bytes') / MIB:.0f} MiB/s"
            + (f"; waits in ms: {shares(waits, 1000)}" if waits else ""))


def grants_by_tag(folder: Path) -> dict[str, list[Json]]:
    with open(folder / "workload.jsonl") as workload:
        tags = [json.loads(line).get("tag", "") for line in workload]
    grants: dict[str, list[Json]] = {}
    with open(folder / "history.jsonl") as history:
        for result in (json.loads(line) for line in history if '"outcome":"granted"' in line):
            grants.setdefault(tags[result["line"] - 1], []).append(result)
    return grants


def profile(lab: subprocess.Popen[bytes], folder: Path) -> list[str]:
    """Returns once the lab has ended."""
    samples = take_samples(lab, folder / "lab.log")
    if lab.wait() not in (0, 1):
        return []
    report, grants = json.loads((folder / "report.json").read_text()), grants_by_tag(folder)
    return phases(folder, report, grants) + [
        describe(before, after, report, grants) for before, after in zip(samples, samples[1:])]
