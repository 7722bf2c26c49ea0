"""The size and the timetable of a soak, and the workload that is being written to it."""

import json
import random
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from blackbox.timers import PROFILES

Json = dict[str, Any]

DISKS = [0, 1, 2]
LEASES_PER_HOST = 75

# In fence times. A round is a storm, a recovery and a calm.
SET_UP = 0.5
STORM = 3.75
RECOVERY = 1.75
CALM = 1.25
# A change of disks waits for the verdicts on a storm's dead, and for a new disk to catch up.
CHANGE = 2.75


@dataclass(frozen=True)
class Plan:
    hosts: int = 800
    rounds: int = 12
    seed: int = 1
    profile: str = "default"
    changes: bool = False  # Whether the disks change as each storm ends.

    @property
    def fence(self) -> float:
        return PROFILES[self.profile].fence

    @property
    def calms(self) -> list[tuple[float, float]]:
        """One before the first storm, and one after each."""
        length = CALM + STORM + RECOVERY + (CHANGE if self.changes else 0)
        starts = [SET_UP + length * i for i in range(self.rounds + 1)]
        return [(start * self.fence, (start + CALM) * self.fence) for start in starts]

    @property
    def storms(self) -> list[tuple[float, float]]:
        return [(end, end + STORM * self.fence) for _, end in self.calms[:-1]]

    @property
    def end(self) -> float:
        return self.calms[-1][1]

    @property
    def veterans(self) -> range:
        """Hosts that get only faults which their processes must outlive."""
        return range(self.hosts // 2)

    @property
    def busy(self) -> range:
        """The veterans that make half of all requests, so that a small leak shows."""
        return range(max(1, self.hosts // 50))


def own_leases(host: int) -> list[str]:
    return [f"vm-{host}-{i}" for i in range(LEASES_PER_HOST)]


def calm_tag(index: int) -> str:
    return f"calm-{index}"


class Script:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.timers = PROFILES[plan.profile]
        self.random = random.Random(plan.seed)
        self.events: list[Json] = []

    def add(self, at: float, do: str, **fields: Any) -> None:
        """A field that is a Python keyword is passed with a trailing underscore."""
        self.events.append({"at": round(at, 6), "do": do} | {
            name.rstrip("_"): round(value, 6) if isinstance(value, float) else value
            for name, value in fields.items() if value is not None})

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def host(self) -> int:
        return self.random.randrange(self.plan.hosts)

    def arrivals(self, start: float, end: float, rate: float) -> Iterator[float]:
        while (start := start + self.random.expovariate(rate)) < end:
            yield start

    def write(self, path: Path) -> None:
        # The last requests have time to be answered.
        cluster = {"hosts": self.plan.hosts, "disks": len(DISKS), "seed": self.plan.seed,
                   "duration": self.plan.end + 3, "timers": self.plan.profile,
                   "disk": {"latency_ms": 0.5, "jitter_ms": 0.2, "iops": 50000, "mib_s": 1000}}
        if self.plan.changes:
            cluster |= {"spare_disks": 2, "spare_luns": True}
        with path.open("w") as out:
            for line in [cluster, *sorted(self.events, key=lambda event: float(event["at"]))]:
                print(json.dumps(line, separators=(",", ":")), file=out)
