"""Workloads in the simulator. One that cannot run, or that breaks a promise, is an error and no
failed assertion, so a test that shows an open bug cannot hide it.
"""

import json
import os
import random
import re
import subprocess
import zlib

import pytest
from conftest import ROOT
from lab import ARRAY, at, cluster_line, write_workload


def open_bug(reason, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=reason)


def fleet(hosts, duration, queue="fifo", **fields):
    return cluster_line(**{"hosts": hosts, "duration": duration, "timers": "default",
                           "disk": {**ARRAY, "queue": queue}, **fields})


def play(program, folder, cluster, events):
    """Returns the report. The events may come in any order."""
    due = sorted((item for item in events if item["at"] < cluster["duration"]),
                 key=lambda item: item["at"])
    workload = write_workload(folder / "workload.jsonl", cluster, due)
    subprocess.run([program, "run", workload, "--out", folder / "out"], check=True)
    return json.loads((folder / "out/report.json").read_text())


def simulate(bin_dir, folder, cluster, events):
    return play(bin_dir / "tenure-sim", folder, cluster, events)


def images_on(disk, count):
    names = (f"v-{number}" for number in range(10 * count + 10))
    return [name for name in names if zlib.crc32(name.encode()) % 3 == disk][:count]


def new_names(hosts, rate, start, end, tag, seed=1):
    dice, now, events = random.Random(seed), start, []
    while (now := now + dice.expovariate(rate)) < end:
        events.append(at(round(now, 4), "acquire", hosts=[dice.choice(hosts)],
                         leases=[f"{tag}-{len(events)}"], wait=30, hold=0.01, tag=tag))
    return events


def names_beside_array_2(hosts, rate, start, end, tag, wait=30):
    """The same, with each image on array 0 or 1, and held for a few seconds."""
    events = new_names(hosts, rate, start, end, tag, seed=start)
    for event in events:
        while zlib.crc32(event["leases"][0].encode()) % 3 == 2:
            event["leases"][0] += "x"
        event.update(wait=wait, hold=3)
    return events


def least_capacity(hosts, disks, length, times=1, latency_ms=0.5):
    """So many times the least that docs/dev/safety.md allows."""
    return at(1, "slow", disks=disks, for_=length, latency_ms=latency_ms, iops=2 * hosts * times,
              mib_s=hosts / 64 * times)


def one_death(names, when, wait):
    """Host 0 dies with those leases, and host 1 waits for them."""
    return [at(0, "acquire", hosts=[0], leases=names, write_every=5),
            at(when, "kill_host", hosts=[0]),
            at(when, "acquire", hosts=[1], leases=names, wait=wait, tag="failover")]


def assert_fails_over(report, leases, seconds):
    failovers = report["failovers"]
    assert [each["held_again"] for each in failovers["each"]] == [leases], failovers
    assert failovers["worst"] <= seconds, failovers
    assert not report["resets"], report["resets"]


def count_failovers_in_time(reports, leases, seconds):
    """For a failover that an open bug makes late on some seeds. None may reset a host."""
    assert not any(report["resets"] for report in reports)
    return sum([each["held_again"] for each in report["failovers"]["each"]] == [leases]
               and report["failovers"]["worst"] <= seconds for report in reports)


def bench_row(bin_dir, row, queue, *options):
    """The line of figures that `scripts/bench --sim` prints for the row."""
    bench = subprocess.run([ROOT / "scripts/bench", "--sim", "--queue", queue, *options, row],
                           env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)},
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not re.search(r" resets; (met|MISSED [^;]*)\n$", bench.stdout):
        raise RuntimeError(bench.stdout)
    return bench.stdout


def assert_met(figures):
    """A reset fails even a test that is expected to miss its target."""
    if "; 0 resets;" not in figures:
        raise RuntimeError(f"no open bug excuses a reset: {figures}")
    assert figures.endswith("; met\n"), figures
