"""Draws, runs and judges one workload."""

from .oracle import judge
from .replay import save, simulate
from .workloads import generate


def failures_of(seed, index, simulator, folder):
    """One line for each kind of failure. If there are any, the workload is saved in the folder."""
    workload, title = generate(seed, index, simulator)
    failures = judge(workload, *simulate(workload, simulator))
    worst = {kind: what for kind, what, _ in sorted(failures, key=lambda failure: failure[2])}
    if worst:
        save(workload, folder / f"{seed}-{index}.jsonl")
    return [f"{seed}-{index} {kind} [{title}] {what}" for kind, what in worst.items()]
