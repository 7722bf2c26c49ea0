"""For each host, the faults that kept it from renewing, as the lab recorded them."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from .plan import Json
from .record import Record

STOP_THE_DAEMON = ("freeze_host", "freeze_host, only daemon", "kill_daemon")
# In seconds, once a disk is back.
TIME_TO_RECONNECT = 2
# A replacement counts "a little over a fence time" after its repair.
FENCES_TO_ADMIT = 1.5


@dataclass(frozen=True)
class Span:
    start: float
    end: float


@dataclass(frozen=True)
class Fault(Span):
    kind: str
    line: int
    disk: int | None = None  # None if it stops the daemon.

    def __str__(self) -> str:
        where = "" if self.disk is None else f", disk {self.disk}"
        return f"{self.kind}{where} from {self.start:.2f} to {self.end:.2f}"


def return_after(kind: str) -> float:
    return TIME_TO_RECONNECT if kind == "kill_disk" else 0


def merged(spans: Iterable[Span], gap: float) -> list[Span]:
    whole: list[Span] = []
    for span in sorted(spans, key=lambda span: span.start):
        if whole and span.start - whole[-1].end <= gap:
            last = whole.pop()
            span = Span(last.start, max(last.end, span.end))
        whole.append(span)
    return whole


def _kind(event: Json) -> str:
    if event["do"] == "cut":
        return f"cut, {event.get('mode', 'silent')}"
    return str(event["do"]) + (f", only {event['only']}" if "only" in event else "")


class Troubles:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.of_disks: list[Fault] = []
        self.of_host: dict[int, list[Fault]] = defaultdict(list)
        self.skipped = {(skip["line"], skip.get("host")) for skip in record.history["skipped"]}
        self.lives: dict[int, list[Json]] = defaultdict(list)
        for change in sorted(record.history["joined"] + record.history["down"],
                             key=lambda change: float(change["t"])):
            self.lives[change["host"]].append(change)
        for on in (fault for fault in record.history["fault"] if fault["state"] == "on"):
            event = record.faults[on["line"]]
            if _kind(event) in STOP_THE_DAEMON:
                self._add_stop(on, event)
            for disk in on.get("disks", []):
                self._add_outage(on, _kind(event), disk)

    def faults(self, host: int) -> list[Fault]:
        return self.of_disks + self.of_host[host]

    def blocked(self, faults: list[Fault]) -> Iterator[Span]:
        """When those faults stop the daemon, or leave it no majority."""
        moments = sorted({moment for fault in faults for moment in (fault.start, fault.end)})
        for start, end in zip(moments, moments[1:]):
            out = {fault.disk for fault in faults if fault.start <= start < fault.end}
            if None in out or len(out) > self.record.cluster["disks"] // 2:
                yield Span(start, end)

    def is_joined(self, host: int, start: float, end: float) -> bool:
        """Throughout that time."""
        so_far = [change for change in self.lives[host] if change["t"] <= end]
        return bool(so_far) and "why" not in so_far[-1] and so_far[-1]["t"] <= start

    def _lifted(self, on: Json, disk: int | None = None) -> float:
        return float(next((off["t"] for off in self.record.history["fault"]
                           if off["line"] == on["line"] and off["state"] == "off"
                           and disk in off.get("disks", [disk])), math.inf))

    def _add_stop(self, on: Json, event: Json) -> None:
        """Unlike a cut, it does not outlast the boot. A host that has `stopped` still runs."""
        lifted, everyone = self._lifted(on), range(self.record.cluster["hosts"])
        for host in everyone if event["hosts"] == "all" else event["hosts"]:
            if (on["line"], host) not in self.skipped:
                end = min([lifted, *(change["t"] for change in self.lives[host]
                                     if change["t"] > on["t"] and change.get("why") != "stopped")])
                self.of_host[host].append(Fault(on["t"], end, _kind(event), on["line"]))

    def _add_outage(self, on: Json, kind: str, disk: int) -> None:
        end = self._lifted(on, disk) + return_after(kind)
        if kind == "kill_disk":
            end = max(end, self._admitted(on["line"], disk))
        for faults in [self.of_host[host] for host in on.get("hosts", [])] or [self.of_disks]:
            faults.append(Fault(on["t"], end, kind, on["line"], disk))

    def _admitted(self, killed_by: int, disk: int) -> float:
        """When writes to the disk count again, if it came back empty or was voted out."""
        later = [event for line, event in self.record.faults.items()
                 if line > killed_by and (event.get("disks") == "all"
                                          or disk in event.get("disks", []))]
        start: Json = next((event for event in later if event["do"] == "start_disk"), {})
        is_voted_out = bool(later) and later[0]["do"] == "remove_disk"
        if start.get("state") != "empty" and not is_voted_out:
            return 0
        remedy = "add_disk" if is_voted_out else "repair_disk"
        mended = next((event["at"] for event in later if event["do"] == remedy), math.inf)
        return float(mended) + FENCES_TO_ADMIT * self.record.timers.fence
