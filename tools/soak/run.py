"""Writes the workload, runs the lab on it, and samples the daemons and feeders meanwhile."""

import dataclasses
import json
import re
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import TextIO

from .disk_faults import add_change, add_disk_faults
from .host_faults import Storm
from .load import add_load
from .plan import Json, Plan, Script

SAMPLES_PER_FENCE = 5
PROGRAMS = {"tenured": "daemon", "tenure-watchdog": "feeder"}


def write_workload(plan: Plan, path: Path) -> None:
    script = Script(plan)
    for index in range(plan.rounds):
        Storm(script, index, add_disk_faults(script, index)).add()
        if plan.changes:
            add_change(script, index)
    add_load(script)
    script.write(path)


def sample(lab: int) -> list[Json]:
    """Each daemon and feeder of that lab. Memory that files back is shared, and is left out."""
    found = []
    for children in Path(f"/proc/{lab}/task").glob("*/children"):
        for pid in _read(children).split():
            folder = Path("/proc", pid)
            status, words = _read(folder / "status"), _read(folder / "cmdline").split("\0")
            kib = re.findall(r"^Rss(?:Anon|Shmem):\s+(\d+)", status, re.MULTILINE)
            host = re.search(r"\bhost(\d+)/", " ".join(words))
            program = PROGRAMS.get(Path(words[0]).name)
            if program and host and kib:
                found.append({"program": program, "host": int(host[1]), "pid": int(pid),
                              "kib": sum(map(int, kib)), "files": len(list(folder.glob("fd/*")))})
    return found


def _read(path: Path) -> str:
    """A process may end at any moment."""
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def _keep_sampling(lab: int, every: float, out: TextIO, over: threading.Event) -> None:
    zero = time.monotonic()
    while not over.wait(every):
        print(json.dumps({"t": round(time.monotonic() - zero, 1), "processes": sample(lab)}),
              file=out, flush=True)


def run(plan: Plan, lab: Path, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "plan.json").write_text(json.dumps(dataclasses.asdict(plan)))
    write_workload(plan, folder / "workload.jsonl")
    over = threading.Event()
    with (open(folder / "lab.log", "w", buffering=1) as log,
          open(folder / "samples.jsonl", "w") as samples,
          subprocess.Popen([lab, "run", folder / "workload.jsonl", "--out", folder], text=True,
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process):
        sampler = threading.Thread(target=_keep_sampling, daemon=True, args=(
            process.pid, plan.fence / SAMPLES_PER_FENCE, samples, over))
        for line in process.stdout or []:
            log.write(line)
            if line.endswith("hosts have joined\n"):
                sampler.start()
            if "events issued" in line:
                sys.stderr.write(line)
        over.set()
        if sampler.is_alive():
            sampler.join()
    if process.returncode not in (0, 1):
        raise ValueError(f"the lab could not run: see {folder / 'lab.log'}")
