"""Judges a history of guests by what tenure-ha promises."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from .fleet import Json
from .shapes import shape_of

Place = tuple[int, int]  # A host, and which boot of it.


@dataclass
class Guest:
    place: Place | None = None
    version: int = 0
    stopped: bool = False
    # It has a good definition, and nobody has begun to stop it, move it or change it.
    must_run: bool = False
    # No host has joined since `tenure park` was run for it, and nobody has run `tenure unpark`.
    must_wait: bool = False


@dataclass
class Verdict:
    breaches: list[str] = field(default_factory=list)
    lost: list[str] = field(default_factory=list)  # Those that should run in the end, and do not.
    starts: int = 0
    drained: int = 0
    parked: int = 0


def judge(history: list[Json], room: Callable[[int], int],
          labels: Callable[[int], list[str]] = lambda host: []) -> Verdict:
    """`room` gives the GiB that tenure-ha may fill a host up to."""
    verdict = Verdict()
    guests: dict[str, Guest] = defaultdict(Guest)
    running: dict[Place, set[str]] = defaultdict(set)
    by_hand: Counter[Place] = Counter()
    joined_at = parked_at = -math.inf
    for record in history:
        event, place = record["ev"], (record["host"], record["boot"])
        if event == "down":
            for name in running.pop(place, ()):
                if guests[name].place == place:
                    guests[name].place = None
            continue
        if event in ("joined", "park", "unpark"):
            joined_at = record["t"] if event == "joined" else joined_at
            parked_at = record["t"] if event == "park" else parked_at
            for guest in guests.values():
                guest.must_wait &= event == "park"
            continue
        name = record["guest"]
        guest = guests[name]
        wrongs = []
        if event in ("create", "start", "arrive", "land"):
            if guest.place:
                wrongs.append(f"runs twice: it is on host {guest.place[0]} too")
            guest.place = place
            running[place].add(name)
            by_hand[place] += shape_of(name).gib if event in ("arrive", "land") else 0
        if event in ("start", "land") and shape_of(name).needs not in ["", *labels(place[0])]:
            wrongs.append("goes to a host that lacks its label")
        verdict.drained += event == "land"
        if event == "start":
            verdict.starts += 1
            guest.must_run = True
            if record["version"] != guest.version:
                wrongs.append(f"is started at version {record['version']}, not {guest.version}")
            if guest.stopped:
                wrongs.append("is started, though it was stopped on purpose")
            used = sum(shape_of(other).gib for other in running[place])
            if used > room(place[0]) + by_hand[place]:
                wrongs.append("is started where there is no room")
            if guest.must_wait:
                wrongs.append("is started, though it is parked")
        elif event == "halted":
            verdict.parked += 1
            guest.must_wait = joined_at < parked_at
        elif event == "ended":
            guest.place = None
            running[place].discard(name)
        elif event == "changed":
            guest.version = record["version"]
        elif event in ("defined", "changing", "leaving", "stopping"):
            guest.must_run = event == "defined"
        guest.stopped |= event == "stopped"
        verdict.breaches += [f"at {record['t']:.3f} on host {place[0]}, {name} {wrong}"
                             for wrong in wrongs]
    verdict.lost = [name for name, guest in guests.items() if guest.must_run and not guest.place]
    return verdict
