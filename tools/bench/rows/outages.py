"""The rows in which arrays stop or hosts restart under load. None may reset a host."""

from collections.abc import Callable

from . import usual
from .row import Json, Row, Run
from .usual import HELD, START

Edit = Callable[[list[Json]], None]
ALL = [0, 1, 2]
RECOVERY = 15
# A new host's first deadline is 24 s after it claimed its ID, whatever its timers.
FIRST_OUTAGE = 26


def outages(disks: list[int], length: float) -> list[Json]:
    """A stall, a silent cut and errors."""
    cut = {"do": "cut", "hosts": "all", "disks": disks, "for": length}
    return [{"do": "stall", "disks": disks, "for": length},
            cut | {"mode": "silent"}, cut | {"mode": "error"}]


def no_reset(run: Run) -> list[str]:
    return ["no reset"] if run.report["resets"] else []


def faults_under_churn(timers: str, faults: list[Json]) -> Row:
    """Each in turn, with time to recover after each."""
    events, end = [], float(FIRST_OUTAGE)
    for fault in faults:
        events.append(fault | {"at": end})
        end += fault["for"] + RECOVERY

    def edit(lines: list[Json]) -> None:
        for line in lines:
            if line.get("tag") == "churn":
                line["tag"] = "after" if line["at"] >= end else "during"
        lines += events

    return Row([f"churn {HELD} --timers {timers} --length {end + 5 - START}"], usual.stall, edit,
               no_reset)


def ride_out(timers: str, length: float, hang: float, *more: Json) -> Row:
    hung = {"do": "freeze_host", "hosts": list(range(20)), "for": hang}
    return faults_under_churn(timers, [*outages(ALL, length), *more, hung])


def one_array(fault: Json) -> Edit:
    """Disk 1 has the fault from 7 s before the action, by when ballots may pass it over."""
    return lambda lines: lines.append({"at": START - 7, "disks": [1], "for": 1000} | fault)


def without_writes(edit: Edit) -> Edit:
    """A guest whose image is on the troubled array would wait for its own writes."""
    def both(lines: list[Json]) -> None:
        for line in lines:
            line.pop("write_every", None)
        edit(lines)
    return both


def under_churn(generator: str, length: int, show: Callable[[Run], str]) -> Row:
    return Row([f"{generator} {HELD} --length {length}",
                f"churn --leases 0 --settle {START - 3} --length {length}"],
               lambda run: f"{show(run)}; churn: {usual.waits('churn')(run)}", misses=no_reset)


def reboots(run: Run) -> str:
    return f"{usual.joins(run)}; {usual.last_grant('reacquire')(run)}"


SILENT = one_array({"do": "stall"})
FAR = one_array({"do": "slow", "latency_ms": 40, "iops": 50000, "mib_s": 1000})
ROWS = {
    "ride-out": ride_out("default", 30, 10),
    "ride-out-fast": ride_out("fast", 16, 6),
    "ride-out-patient": ride_out("patient", 70, 20),
    "ride-out-quick": ride_out("quick", 1.5, 1, *outages([1], 15)),
    "lone-silent": Row([f"lone {HELD} --length 15"], usual.waits("lone"), SILENT),
    "lone-far": Row([f"lone {HELD} --length 15"], usual.waits("lone"), FAR),
    "handover-silent": Row([f"handover {HELD} --length 15"], usual.handover,
                           without_writes(SILENT)),
    "handover-far": Row([f"handover {HELD} --length 15"], usual.handover, without_writes(FAR)),
    "stall-churn": faults_under_churn("default", outages(ALL, 15)[:1]),
    "outage-churn": faults_under_churn("default", outages(ALL, 30)[:1]),
    "storm-churn": under_churn("storm", 50, usual.failover),
    "boot-churn": under_churn("boot --reacquire", 60, reboots),
}
