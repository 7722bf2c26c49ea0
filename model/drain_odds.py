#!/usr/bin/env python3
"""Estimates how often a drain check passes while an abandoned write is still queued.

It shares no code with Tenure. In each trial a write is abandoned at time 0, and 800 checkers start
within 0.2 s. The trial is lost if any of them passes before the write lands. Probes add no load,
which favours the checkers. journal/drain-check-review.md discusses the table that this prints.
"""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

CHECKERS = 800
DRAIN = 2.0
SCORE = 40
LATEST_START = 0.2
LONGEST_PAUSE = 0.25
READ_EVERY = 0.1
LONGEST_READ = 0.5
SHORTEST_STALL = 0.5

rng = random.Random()


@dataclass
class Array:
    """The three delays are in serving time, which stands still during a stall."""

    name: str
    lands: Callable[[], float]
    read: Callable[[], float]
    writes: Callable[[int], float]
    trials: int = 10
    serves: float = math.inf  # It serves for this long, then stalls, and so on.
    stalls: float = 0
    errors: float = 0  # The chance that a probe fails.
    freezes: float = 0  # The chance that a checker freezes for up to 5 s, at each step.

    def after(self, time: float, serving: float) -> float:
        """When the array will have served for that much longer."""
        if self.stalls == 0:
            return time + serving
        periods, into = divmod(time, self.serves + self.stalls)
        more, rest = divmod(min(into, self.serves) + serving, self.serves)
        return (periods + more) * (self.serves + self.stalls) + rest

    def freeze(self) -> float:
        return rng.uniform(0, 5) if rng.random() < self.freezes else 0


def reads_pass(array: Array, landing: float) -> bool:
    """The rule of 0.1.0: reads for 2 s, with no gap or answer longer than 0.5 s."""
    answers = []
    sent = rng.uniform(0, LATEST_START)
    while sent < landing:
        answers.append((array.after(sent, array.read()) + array.freeze(), sent))
        sent += READ_EVERY + array.freeze()
    first_seen, last_sent = math.inf, -math.inf
    for seen, sent in sorted(answer for answer in answers if answer[0] < landing):
        # A slow read spoils the check only when its answer comes.
        if seen - sent > LONGEST_READ or rng.random() < array.errors:
            first_seen, last_sent = math.inf, -math.inf
        elif sent > last_sent:
            first_seen = seen if sent - last_sent > LONGEST_READ else first_seen
            last_sent = sent
            if sent - first_seen >= DRAIN:
                return True
    return False


def met_a_stall(rounds: list[tuple[float, float]], place: int) -> bool:
    quickest = min(length for _, length in rounds[max(place - 3, 0):place + 4])
    return rounds[place][1] > max(SHORTEST_STALL, 32 * quickest)


def some_run_passes(rounds: list[tuple[float, float]], needed: int, sees_stalls: bool) -> bool:
    """Tries each run that ends with the last round. A round is its pause before, and its length."""
    span, served, slowest = 0.0, 0.0, rounds[-1][1]
    for count in range(2, len(rounds) + 1):
        pause, length = rounds[1 - count]
        added = pause + (length if count > 2 else 0)
        span += added
        served += 0 if sees_stalls and met_a_stall(rounds, len(rounds) + 1 - count) else added
        slowest = max(slowest, rounds[-count][1])
        if count >= needed and served >= DRAIN and span >= 4 * slowest:
            return True
    return False


def writes_pass(array: Array, landing: float, size: int, least_writes: int = 0,
                sees_stalls: bool = False) -> bool:
    """Rounds of `size` writes, paced to finish in 2 s if the disk is quick."""
    needed = max(math.ceil(SCORE / math.log2(size + 1)), math.ceil(least_writes / size))
    rounds: list[tuple[float, float]] = []
    sent, pause = rng.uniform(0, LATEST_START), 0.0
    while (seen := array.after(sent, array.writes(size)) + array.freeze()) < landing:
        passed = rng.random() < (1 - array.errors) ** size
        if passed:
            rounds.append((pause, seen - sent))
            if some_run_passes(rounds, needed, sees_stalls):
                return True
        rest = max(0, DRAIN / (needed - 1) - (seen - sent)) + array.freeze()
        sent, pause = seen + rest, min(rest, LONGEST_PAUSE) if passed else 0
    return False


def alike(name: str, wait: Callable[[], float], **faults: float) -> Array:
    """Every request, abandoned or not, draws its own wait."""
    return Array(name, wait, wait, lambda size: max(wait() for _ in range(size)), 2000, **faults)


def fair(turn: float, backlog: int) -> Array:
    """Each connection has one request served in each turn."""
    name = f"Fair, {turn} s a turn, {backlog} abandoned"
    return Array(name, lambda: turn * backlog, lambda: turn, lambda size: turn * size)


def lanes(name: str, held: float, probe: float, **faults: float) -> Array:
    """Reads are quick, probes that write take `probe`, and the abandoned write takes `held`."""
    return Array(name, lambda: held, lambda: 0.001, lambda _: probe, 10, **faults)


ARRAYS = [
    Array("In order, 0.3 s", lambda: 0.3, lambda: 0.3, lambda _: 0.3),
    Array("In order, 5 s", lambda: 5, lambda: 5, lambda _: 5),
    alike("Random, mean 0.3 s", lambda: rng.expovariate(1 / 0.3)),
    alike("Random, mean 1 s", lambda: rng.expovariate(1)),
    alike("The same, with stalls, errors and freezes", lambda: rng.expovariate(1),
          serves=3, stalls=10, errors=0.05, freezes=0.05),
    alike("Long tail: median 20 ms, 1% over 2 s", lambda: rng.lognormvariate(math.log(0.02), 2)),
    fair(0.01, 128),
    fair(0.1, 32),
    fair(0.1, 128),
    fair(1, 128),
    fair(0.1, 256),
    lanes("Reads overtake writes, which take 10 s", 10, 10),
    lanes("Probes overtake for 1.4 s", 1.4, 0.001),
    lanes("The same, with errors and freezes", 1.4, 0.001, errors=0.05, freezes=0.05),
    lanes("The same, stalled 30 s after each 0.5 s", 1.4, 0.001, serves=0.5, stalls=30),
    lanes("The same, stalled 3 s after each 0.1 s", 1.4, 0.001, serves=0.1, stalls=3),
    lanes("Probes overtake for 5 s", 5, 0.001),
]
RULES: dict[str, Callable[[Array, float], bool]] = {
    "Reads (0.1.0)": reads_pass,
    "Rounds of 15": partial(writes_pass, size=15),
    "Rounds of 3": partial(writes_pass, size=3),
    "Of 3, and 150 writes": partial(writes_pass, size=3, least_writes=150),
    "Of 33, and 257 writes": partial(writes_pass, size=33, least_writes=257),
    "The same, less stalls": partial(writes_pass, size=33, least_writes=257, sees_stalls=True),
}


def trials_lost(array: Array, passes: Callable[[Array, float], bool]) -> int:
    rng.seed(1)
    landings = [array.after(0, array.lands()) for _ in range(array.trials)]
    return sum(any(passes(array, landing) for _ in range(CHECKERS)) for landing in landings)


if __name__ == "__main__":
    print("| Array | Trials |", " | ".join(RULES), "|")
    print("| --- | ---: |" + " ---: |" * len(RULES))
    for each in ARRAYS:
        lost = " | ".join(str(trials_lost(each, rule)) for rule in RULES.values())
        print(f"| {each.name} | {each.trials} | {lost} |", flush=True)
