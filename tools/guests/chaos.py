"""The lab's chaos, on hosts whose guests are also stopped, changed, migrated and parked."""

import json
import random
import subprocess
import time
from pathlib import Path

from .check import judge
from .fleet import BIN, Fleet, Json
from .planned import Planner
from .shapes import GOLD, draw_shape, shape_of

GUESTS_PER_HOST = 10
KINDS = "guest", "vm"
MOST_GIB = 8
# Each host has room for this many times the average of what the hosts begin with.
ROOM = 2.5
STEP = 0.1
# In each step, for each host.
CHANCES = {"change": 0.02, "offer": 0.005, "stop": 0.002, "kill": 0.005, "restart": 0.05}
PATIENCE = 180


class Operator:
    """Gives random orders, and carries each migration from its source to some other host."""

    def __init__(self, fleet: Fleet, seed: int, disk: int):
        self._fleet = fleet
        self._random = random.Random(seed)
        self._places: dict[str, int] = {}
        self._seen = 0
        self.planner = Planner(fleet, seed, self._places, disk)

    def follow(self) -> None:
        self._fleet.tend()
        for record in self._fleet.records[self._seen:]:
            if record["guest"] and record["ev"] != "refused":
                self._places[record["guest"]] = record["host"]
            if record["ev"] == "offered":
                others = [boot for boot in self._fleet.boots.values()
                          if boot.host != record["host"]]
                self._random.choice(others).order(
                    "arrive {guest} {generation} {version}".format(**record))
        self._seen = len(self._fleet.records)

    def meddle(self) -> None:
        self.planner.meddle()
        for boot in self._fleet.boots.values():
            for verb, chance in CHANCES.items():
                if self._random.random() >= chance:
                    continue
                if verb == "kill":
                    boot.kill_service()
                elif verb != "restart":
                    guest = self._random.choice(list(self._places))
                    if verb != "stop" or guest not in self.planner.ever_parked:
                        self._fleet.boots[self._places[guest]].order(f"{verb} {guest}")
                elif not boot.service_runs():
                    boot.start_service()


def add_a_replacement(cluster: Json, events: list[Json], disk: int, draw: random.Random) -> None:
    """The lab can then have no clones."""
    cluster["spare_luns"] = True
    for event in events:
        if isinstance(event.get("state"), dict):
            del event["state"]
    place = draw.randrange(len(events) // 2)
    events.insert(place, {"at": events[place]["at"], "do": "replace_disk", "disks": [disk]})


def run(out: Path, hosts: int, seed: int, fence: float) -> tuple[str, list[str]]:
    """Returns what happened, and what was wrong with it."""
    text = subprocess.check_output([BIN / "tenure-lab", "generate", "chaos", f"--hosts={hosts}",
                                    f"--seed={seed}", "--renew=1", f"--fence={fence}"])
    cluster, *events = map(json.loads, text.splitlines())
    del cluster["duration"]
    # One disk may lose its contents, and a cluster bears only one such loss.
    weak = [event["disks"][0] for event in events if event["do"] == "corrupt"
            or (event["do"] == "start_disk" and event.get("state", "intact") != "intact")]
    disk = [*weak, seed % 3][0]
    if seed % 2 == 0:
        add_a_replacement(cluster, events, disk, random.Random(seed))
    draw = random.Random(seed)
    gold = draw.sample(range(hosts), hosts - hosts // 3)
    labels = [[GOLD] * (host in gold) for host in range(hosts)]
    guests = [[draw_shape(draw, MOST_GIB, labels[host]).name(host, number, KINDS[number % 2])
               for number in range(GUESTS_PER_HOST)] for host in range(hosts)]
    room = int(ROOM * sum(shape_of(name).gib for names in guests for name in names) / hosts)

    def settings(host: int) -> Json:
        # Here it is not the guests that kill the hosts.
        return {"memory": f"{room} GiB", "labels": labels[host], "give_up_after": 1000}

    with Fleet(out, cluster, settings, fail_one_in=8) as fleet:
        fleet.create_guests(guests)
        operator = Operator(fleet, seed, disk)
        operator.follow()
        # The faults begin with some guests parked, and a drain under way.
        if parking := operator.planner.do("park", fleet.boots[0]):
            parking.wait()
        operator.planner.do("drain", fleet.boots[1])
        began = time.monotonic()
        last_fault = max(event["at"] for event in events if event["do"] == "start_host")
        for event in events:
            at = event.pop("at")
            while time.monotonic() < began + at:
                operator.follow()
                if at <= last_fault:
                    operator.meddle()
                time.sleep(STEP)
            fleet.play(event)

        operator.planner.stand_down()
        deadline = time.monotonic() + PATIENCE
        while ((verdict := judge(fleet.history(), lambda host: room, labels.__getitem__)).lost
               and time.monotonic() < deadline):
            for boot in fleet.boots.values():
                if not boot.service_runs():
                    boot.start_service()
            # The lab skips a repair if no host has joined just then, and a blank disk never drains.
            for event in events:
                if event["do"] == "repair_disk":
                    fleet.play(event)
            operator.planner.stand_down()
            time.sleep(5)
    wrongs = verdict.breaches + [f"{guest} stays lost" for guest in verdict.lost]
    summary = f"{verdict.starts} starts, {verdict.drained} drained, {verdict.parked} parked"
    return summary, wrongs + fleet.broken_promises()
