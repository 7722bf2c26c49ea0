"""Draws a small fleet, asks `tenure capacity` about a host or a rack, and then kills it."""

import json
import random
import time
from pathlib import Path

from .check import judge
from .fleet import Fleet, Json
from .shapes import GOLD, draw_shape, shape_of

PATIENCE = 120
# Time for a guest that was foreseen to stay down to start all the same.
SETTLE = 15
# A host says what it can take every 5 s.
OFFERS_SETTLE = 7


def await_forecast(fleet: Fleet, what: str) -> tuple[int, Json]:
    """Once every host has said what it can take."""
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        done = fleet.run(0, "tenure", "capacity", "--json", "--lose", what)
        if done.stdout and not (forecast := json.loads(done.stdout))["uncounted_hosts"]:
            return done.returncode, forecast
        time.sleep(1)
    raise RuntimeError(f"no whole forecast: {done.stdout} {done.stderr}")


def run(out: Path, hosts: int | None, seed: int, fence: float) -> tuple[str, list[str]]:
    draw = random.Random(seed)
    hosts = hosts or draw.randint(3, 8)
    racks = draw.choice([hosts, hosts, 2, 3])
    labels = [[f"rack=r{host % racks}", *([GOLD] if draw.random() < 0.4 else [])]
              for host in range(hosts)]
    guests = [[draw_shape(draw, 32, labels[host]).name(host, number)
               for number in range(draw.randint(1, 10))] for host in range(hosts)]
    most_spare = draw.choice([12, 24, 48])
    room = [sum(shape_of(name).gib for name in names) + draw.randint(0, most_spare)
            for names in guests]
    rack = draw.randrange(min(racks, hosts))
    victims = list(range(rack, hosts, racks))
    stopped = [[draw_shape(draw, 32, []).name(host, 99)] for host in range(hosts)]
    lost = {name for host in victims for name in guests[host]}

    with Fleet(out, {"hosts": hosts, "timers": {"renew": 1, "fence": fence}},
               lambda host: {"memory": f"{room[host]} GiB", "labels": labels[host]}) as fleet:
        fleet.create_guests(guests)
        # The wills still name these.
        fleet.create_guests(stopped)
        for host, [name] in enumerate(stopped):
            fleet.boots[host].order(f"stop {name}")
        if fleet.await_each("stopped", [name for [name] in stopped], PATIENCE):
            raise RuntimeError(f"some guests could not be stopped: see {out}")
        time.sleep(OFFERS_SETTLE)
        status, forecast = await_forecast(fleet, f"rack=r{rack}")
        (out / "forecast.json").write_text(json.dumps(forecast))
        foreseen = {guest["lease"] for guest in forecast["losses"][0]["stay_down"]}
        fleet.play({"do": "kill_host", "hosts": victims}, wait=True)
        died = time.monotonic()
        fleet.await_each("start", lost - foreseen, PATIENCE)
        if foreseen:
            time.sleep(max(died + fence - time.monotonic(), 0) + SETTLE)
        verdict = judge(fleet.history(), room.__getitem__, labels.__getitem__)

    wrongs = [f"{name} stays down, unforeseen" for name in set(verdict.lost) - foreseen]
    if status != bool(foreseen):
        wrongs.append(f"capacity exited with {status}")
    return (f"{len(victims)} of {hosts} hosts died; {verdict.starts} starts, and "
            f"{len(verdict.lost)} guests stay down of {len(foreseen)} foreseen",
            wrongs + verdict.breaches + fleet.broken_promises())
