"""A row of a benchmark, and what one run of it leaves."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]
MIB = 1 << 20
SETTLE = 6


@dataclass
class Run:
    report: Json
    workload: list[Json]
    start: float  # When the action began.
    daemons: str  # What the idle daemons cost.
    log: str = ""  # What the lab said.

    def tag(self, name: str) -> Json:
        found: Json = self.report["tags"][name]
        return found

    def mib_since(self, start: float, counter: str = "read_bytes") -> float:
        return self.count_since(start, counter) / MIB

    def count_since(self, start: float, counter: str) -> float:
        """On the busiest disk."""
        all_series = [disk["series"] for disk in self.report["io"]]
        return float(max(sum(count for t, count in zip(series["t"], series[counter]) if t > start)
                         for series in all_series))


@dataclass
class Row:
    generators: list[str]  # Their events are merged.
    show: Callable[[Run], str]
    edit: Callable[[list[Json]], None] = lambda lines: None
    # How the run fell short, for a row that has targets.
    misses: Callable[[Run], list[str]] | None = None
