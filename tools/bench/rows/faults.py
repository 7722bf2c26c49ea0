"""The rows in which one array of three is sick beside 1,000 acquires a second."""

from .crowds import p99
from .row import Json, Row, Run

PROMPT = 0.05
CALM = 5
LASTS = 20
# Each has the seconds that the fleet gets to adapt, and its events, timed from its start.
FAULTS: dict[str, tuple[int, list[Json]]] = {
    "slows": (3, [{"at": 0, "do": "slow", "for": LASTS, "latency_ms": 25, "jitter_ms": 0.2,
                   "iops": 3000, "mib_s": 1000}]),
    "stalls": (10, [{"at": 0, "do": "stall", "for": LASTS}]),
    "restarts": (10, [{"at": -1, "do": "kill_disk"}, {"at": 0, "do": "start_disk"}]),
}
PERIODS = ["calm", "adapting", "adapted", "healing"]


def show(run: Run) -> str:
    return "p99, ms: " + ", ".join(f"{name} {p99(run, name) * 1000:.0f}" for name in PERIODS)


def misses(run: Run) -> list[str]:
    return [*(["adapted"] if p99(run, "adapted") > PROMPT else []),
            *(["no reset"] if run.report["resets"] else [])]


def row(size: str, start: int, fault: str) -> Row:
    adapts_in, events = FAULTS[fault]
    begins = start + CALM
    # Requests that are under way as the array heals meet its return, so those count as healing.
    ends = [begins - 1, begins + adapts_in, begins + LASTS - 1, float("inf")]

    def edit(lines: list[Json]) -> None:
        for line in lines:
            if line.get("tag") == "start":
                line["tag"] = next(name for name, end in zip(PERIODS, ends) if line["at"] < end)
        lines += [event | {"at": begins + event["at"], "disks": [1]} for event in events]

    return Row([f"starts {size} --settle {start} --rate 1000 --length {CALM + LASTS + CALM}"],
               show, edit, misses)


ROWS = {f"{prefix}array-{fault}": row(size, start, fault)
        for prefix, size, start in [("", "--leases-each 150", 14),
                                    ("fleet-", "--hosts 2000 --leases 300000 --densest 2000", 40)]
        for fault in FAULTS}
