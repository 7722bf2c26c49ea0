"""Times the commands that show a fleet, and checks `tenure guests` while some hosts die."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

from .deaths import ARRAY, GUESTS_PER_HOST, PATIENCE, ROOM
from .fleet import BIN, Fleet, Json
from .shapes import plain_guests

MOST_SECONDS = 2
MOST_MIB = 200
TOP_SECONDS = 100
COMMANDS = ["guests", "guests --json", "guests --problems", "status", "status --json",
            "who guest-0-0", "lost", "metrics"]
# It runs on the lab's host, so that the way there does not count.
MEASURE = """import json, resource, subprocess, sys, time
began = time.monotonic()
subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, check=sys.argv[1] != "timeout")
print(json.dumps([time.monotonic() - began,
                  resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1024]))"""


class Asker:
    """A host on which an operator works."""

    def __init__(self, out: Path, host: int):
        self._exec = [str(BIN / "tenure-lab"), "exec", str(out), str(host), "--"]

    def ask(self, *words: str) -> str:
        return subprocess.check_output([*self._exec, str(BIN / "tenure"), *words], text=True)

    def metric(self, pattern: str) -> float:
        found = re.findall(rf"^tenure_{pattern} (\S+)$", self.ask("metrics"), re.M)
        assert found, pattern
        return sum(map(float, found))

    def reads(self) -> tuple[float, float]:
        """Its daemon's requests and MiB so far."""
        return (self.metric('disk_request_duration_seconds_count{.*op="read"}'),
                self.metric('disk_bytes_total{.*op="read"}') / 2**20)

    def measure(self, *command: str) -> tuple[float, float, float, float]:
        """Seconds, MiB of memory, and the requests and MiB that were read meanwhile."""
        before = self.reads()
        seconds, memory = json.loads(
            subprocess.check_output([*self._exec, sys.executable, "-c", MEASURE, *command]))
        after = self.reads()
        return seconds, memory, after[0] - before[0], after[1] - before[1]


def time_commands(asker: Asker) -> list[str]:
    wrongs = []
    for command in COMMANDS:
        runs = sorted(asker.measure(str(BIN / "tenure"), *command.split()) for _ in range(5))
        seconds, memory, requests, read = runs[-1]
        print(f"{command:<18} median {runs[2][0]:.3f} s, worst {seconds:.3f} s, {memory:.0f} MiB; "
              f"{requests:.0f} reads of {read:.1f} MiB", flush=True)
        if command.startswith("guests") and (seconds > MOST_SECONDS or memory > MOST_MIB):
            wrongs.append(f"MISSED {MOST_SECONDS} s and {MOST_MIB} MiB: {command}")
    return wrongs


def weigh_top(asker: Asker, seconds: int) -> None:
    _, memory, requests, read = asker.measure("timeout", str(seconds), str(BIN / "tenure"), "top",
                                              "--json")
    print(f"{'top':<18} {memory:.0f} MiB; each second {requests / seconds:.1f} reads of "
          f"{read / seconds:.2f} MiB, with the host's own", flush=True)


def watch_failover(asker: Asker, names: list[str], victims: set[str]) -> tuple[int, list[str]]:
    """Each look must have every guest once, until all run on hosts that have not died."""
    looks = 0
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        guests = json.loads(asker.ask("guests", "--json"))["guests"]
        looks += 1
        if sorted(guest["name"] for guest in guests) != names:
            return looks, [f"a look had {len(guests)} guests of {len(names)}"]
        if all(guest["state"] == "running" and guest["host_name"] not in victims
               for guest in guests):
            return looks, []
    return looks, ["some guests were never shown to run again"]


def run(out: Path, hosts: int, timers: str | Json) -> tuple[str, list[str]]:
    cluster = {"hosts": hosts, "disk": ARRAY, "timers": timers}
    by_host = plain_guests([GUESTS_PER_HOST] * hosts)
    with Fleet(out, cluster, lambda host: {"memory": f"{ROOM} GiB"}) as fleet:
        fleet.create_guests(by_host)
        asker = Asker(out, hosts - 1)
        wrongs = time_commands(asker)
        weigh_top(asker, min(hosts, TOP_SECONDS))
        dying = list(range(max(hosts // 20, 1)))
        first_guests = json.loads(asker.ask("guests", "--json", *(by_host[n][0] for n in dying)))
        fleet.play({"do": "kill_host", "hosts": dying}, wait=True)
        looks, missed = watch_failover(
            asker, sorted(name for names in by_host for name in names),
            {guest["host_name"] for guest in first_guests["guests"]})
        if late := asker.metric("late_renewals_total"):
            wrongs.append(f"{late:.0f} renewals were late")
        delays = re.findall(r'^tenure_loop_delay_seconds_bucket{le="(.*)"} (.*)$',
                            asker.ask("metrics"), re.M)
        longest = next(bound for bound, count in delays if count == delays[-1][1])
    summary = (f"{hosts * GUESTS_PER_HOST} guests, and {looks} looks during a failover; the "
               f"daemon never woke over {longest} s late")
    return summary, wrongs + missed + fleet.broken_promises()
