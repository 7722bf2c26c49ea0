"""Times how long guests take to come back after some hosts, or all, lose their power."""

import json
import time
from collections import Counter
from pathlib import Path

from .check import judge
from .fleet import START_SECONDS, Fleet, Json

ARRAY = {"latency_ms": 0.5, "jitter_ms": 0.2, "iops": 50000, "mib_s": 1000}
GUESTS_PER_HOST = 75
GUESTS_PER_VICTIM = 150
ROOM = 160
SETTLE = 15
PATIENCE = 300
DRAIN = 2


def run(out: Path, hosts: int, victims: int, timers: str | Json,
        allowed: float) -> tuple[str, list[str]]:
    """`allowed` counts from the failover, or from the boot if every host is a victim."""
    is_outage = victims == hosts
    counts = [GUESTS_PER_VICTIM if host < victims and not is_outage else GUESTS_PER_HOST
              for host in range(hosts)]
    cluster = {"hosts": hosts, "disk": ARRAY, "timers": timers}
    with Fleet(out, cluster, {"memory": f"{ROOM} GiB"}) as fleet:
        lost = [guest for guests in fleet.create_guests(counts)[:victims] for guest in guests]
        time.sleep(SETTLE)
        fleet.play({"do": "kill_host", "hosts": list(range(victims)),
                    "after_renewal": victims == 1}, wait=True)
        booted = time.monotonic()
        if is_outage:
            fleet.play({"do": "start_host", "hosts": list(range(hosts))})
        fleet.await_each("start", lost, PATIENCE)
        # Time for a second start to show.
        time.sleep(SETTLE)
        history = fleet.history()

    verdict = judge(history, ROOM)
    wrongs = verdict.breaches + fleet.broken_promises()
    if verdict.lost or verdict.starts != len(lost):
        return f"{verdict.starts} starts of {len(lost)} guests", [
            *wrongs, f"{len(verdict.lost)} stay lost"]

    starts = [record for record in history if record["ev"] == "start"]
    last = starts[-1]["t"] + START_SECONDS
    if is_outage:
        late, since = last - booted, "the boot"
    else:
        died = max(record["t"] for record in history if record.get("why") == "killed")
        failover = json.loads((out / "report.json").read_text())["cluster"]["fence"] + DRAIN
        late, since = last - died - failover, f"the failover time of {failover:g} s"
    spread = Counter(record["host"] for record in starts)
    resets = sum(record.get("why") == "reset" for record in history)
    summary = (f"{len(lost)} guests run {late:.2f} s after {since}; on {len(spread)} hosts, at "
               f"most {max(spread.values())} on one; {resets} resets")
    return summary, wrongs + ([f"MISSED {allowed} s"] if late > allowed else [])
