"""Times how long guests take to come back after some hosts, or all, lose their power."""

import json
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

from .check import judge
from .fleet import BIN, START_SECONDS, Fleet, Json
from .shapes import plain_guests

ARRAY = {"latency_ms": 0.5, "jitter_ms": 0.2, "iops": 50000, "mib_s": 1000}
GUESTS_PER_HOST = 75
GUESTS_PER_VICTIM = 150
ROOM = 160
SETTLE = 15
PATIENCE = 300
DRAIN = 2
HOSTS_PER_RACK = 20
AFTER_THE_FIRST_GRANT = 50
FORECAST_SECONDS = 2
FORECAST_MIB = 200


def time_forecast(fleet: Fleet, *words: str) -> tuple[str, list[str]]:
    socket = fleet.run(0, "/usr/bin/printenv", "TENURE_SOCKET").stdout.strip()
    began = time.monotonic()
    with open(fleet.out / "capacity.txt", "a") as out:
        child = subprocess.Popen([BIN / "tenure", "capacity", "--socket", socket, *words],
                                 stdout=out, stderr=out)
    # Linux would count this process's memory too, as the child's before its exec.
    peak = 0
    while not os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        _, _, rest = Path(f"/proc/{child.pid}/status").read_text().partition("VmHWM:")
        peak = max(peak, int(rest.split()[0]) >> 10 if rest else 0)
        time.sleep(0.005)
    took = time.monotonic() - began
    name = " ".join(["capacity", *words])
    return (f"{name} exits with {child.wait()} in {took:.2f} s and {peak} MiB",
            [f"{name} MISSED its target"] * (took > FORECAST_SECONDS or peak > FORECAST_MIB))


def run(out: Path, hosts: int, victims: int, timers: str | Json,
        allowed: float) -> tuple[str, list[str]]:
    """`allowed` counts from the failover, or from the boot if every host is a victim."""
    is_outage = victims == hosts
    counts = [GUESTS_PER_VICTIM if host < victims and not is_outage else GUESTS_PER_HOST
              for host in range(hosts)]
    cluster = {"hosts": hosts, "disk": ARRAY, "timers": timers}
    guests = plain_guests(counts)
    lost = [guest for names in guests[:victims] for guest in names]
    with Fleet(out, cluster, lambda host: {
            "memory": f"{ROOM} GiB", "labels": [f"rack=r{host // HOSTS_PER_RACK}"]}) as fleet:
        fleet.create_guests(guests)
        time.sleep(SETTLE)
        forecasts = [] if is_outage else [time_forecast(fleet),
                                          time_forecast(fleet, "--lose", "rack")]
        fleet.play({"do": "kill_host", "hosts": list(range(victims)),
                    "after_renewal": victims == 1}, wait=True)
        booted = time.monotonic()
        if is_outage:
            fleet.play({"do": "start_host", "hosts": list(range(hosts))})
        fleet.await_each("start", lost, PATIENCE)
        # Time for a second start to show.
        time.sleep(SETTLE)
        history = fleet.history()

    verdict = judge(history, lambda host: ROOM)
    wrongs = verdict.breaches + fleet.broken_promises()
    wrongs += [wrong for _, missed in forecasts for wrong in missed]
    if verdict.lost or verdict.starts != len(lost):
        return f"{verdict.starts} starts of {len(lost)} guests", [
            *wrongs, f"{len(verdict.lost)} stay lost"]

    starts = [record for record in history if record["ev"] == "start"]
    last = starts[-1]["t"] + START_SECONDS
    if is_outage:
        late = last - booted
        since = f"the boot, and {last - starts[0]['t']:.2f} s after the first start"
        if last - starts[0]["t"] > AFTER_THE_FIRST_GRANT:
            wrongs.append(f"MISSED {AFTER_THE_FIRST_GRANT} s")
    else:
        died = max(record["t"] for record in history if record.get("why") == "killed")
        failover = json.loads((out / "report.json").read_text())["cluster"]["fence"] + DRAIN
        late, since = last - died - failover, f"the failover time of {failover:g} s"
    spread = Counter(record["host"] for record in starts)
    resets = sum(record.get("why") == "reset" for record in history)
    summary = (f"{len(lost)} guests run {late:.2f} s after {since}; on {len(spread)} hosts, at "
               f"most {max(spread.values())} on one; {resets} resets")
    summary += "".join(f"; {timing}" for timing, _ in forecasts)
    return summary, wrongs + ([f"MISSED {allowed} s"] if late > allowed else [])
