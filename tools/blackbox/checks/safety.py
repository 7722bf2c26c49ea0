"""The six promises, and what holders and disks that forget add to them."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable

from ..record import Event
from ..timers import DRAIN, DRIFT
from .history import History, Life, Verdict


def one_holder(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if not old.is_election and not old.shared and not new.shared:
            verdict.expect(old.until <= new.granted, old, "overlaps", new)


def rising_generations(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if not old.is_election and not old.shared and not new.shared:
            verdict.expect(old.generation < new.generation, old, "came before", new)


def no_interleaving(history: History, verdict: Verdict) -> None:
    """Only readers' generations may fall, and never past a writer's."""
    writers = {lease: sorted(hold.generation for hold in holds)
               for lease, holds in history.holds.items()}
    shares = {(hold.lease, hold.generation) for hold in history.all_holds() if hold.shared}
    highest: dict[str, Event] = {}
    for write in sorted(history["write"], key=lambda write: int(write["seq"])):
        lease, low = write["lease"], write["generation"]
        last = highest.setdefault(lease, write)
        if low > last["generation"]:
            verdict.evidence += 1
            highest[lease] = write
        elif low < last["generation"]:
            between = (bisect.bisect_right(writers[lease], last["generation"])
                       - bisect.bisect_left(writers[lease], low))
            verdict.forbid(between > 0 or (lease, low) not in shares, write, "landed after", last)


def reset_first(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if old.ended > min(old.life.expired, old.life.down, new.granted):
            verdict.expect(old.life.down <= new.granted, new, "came before the reset of", old)


def after_the_deadline(history: History, verdict: Verdict) -> None:
    """A reset that came early is luck: no peer can know of it."""
    for old, new in history.successions():
        if old.fell:
            verdict.expect(old.life.deadline <= new.granted, new, "came too soon after", old.life)
    for first, second in _reuses(history):
        free = first.deadline + DRAIN * (1 - DRIFT)
        verdict.expect(free <= second.joined, second, "came too soon after", first)


def drains_take_their_time(history: History, verdict: Verdict) -> None:
    for old, new in history.successions(of_images=True):
        forked = old.job["ending"] == "fork" and old.job.get("via") != "command"
        if old.fell or old.unended or forked:
            verdict.expect(old.stands_until + DRAIN * (1 - DRIFT) <= new.granted,
                           new, f"came too soon after {old.stands_until:.3f}, the end of", old)


def one_leader(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if old.is_election:
            verdict.expect(old.generation < new.generation and old.until <= new.granted,
                           old, "was followed by", new)


def majority(history: History, verdict: Verdict) -> None:
    # A frozen disk may still have been answering as the signal went out.
    outages = [f for f in history.disk_faults if f["kind"] not in ("slow", "frozen")]
    for answer in history["answer"]:
        host = history.lives[answer["boot"]].host
        away = {f["disk"] for f in outages if f["t"] <= answer["asked"] and answer["t"] <= f["over"]
                and host in f.get("hosts", [host])}
        if 2 * len(away) > history.run["disks"]:
            verdict.expect(answer["outcome"] != "ok", answer, "without disks", away)


def _reuses(history: History) -> list[tuple[Life, Life]]:
    owners: dict[int, list[Life]] = defaultdict(list)
    for join in history["joined"]:
        if (life := history.lives[join["boot"]]) not in owners[join["host_id"]]:
            owners[join["host_id"]].append(life)
    return [pair for lives in owners.values() for pair in itertools.pairwise(lives)]


def distinct_ids(history: History, verdict: Verdict) -> None:
    for join in history["joined"]:
        verdict.forbid(history.lives[join["boot"]].host_id != join["host_id"],
                       "a restarted daemon joined afresh:", join)
    for old, new in _reuses(history):
        verdict.expect(min(old.left, old.down) <= new.joined, old, "shares its ID with", new)


def _last_writes(history: History) -> dict[tuple[str, int], float]:
    return {(write["lease"], write["generation"]): write["t"] for write in history["write"]}


def _drained(history: History, verdict: Verdict, is_heir: Callable[[Event], bool]) -> None:
    last_write = _last_writes(history)
    for old, new in history.successions(of_images=True):
        landed = last_write.get((old.lease, old.generation), 0)
        if landed > old.until and is_heir(new.job):
            verdict.expect(landed <= new.granted, old, f"wrote at {landed:.3f}, after", new)


def late_writes(history: History, verdict: Verdict) -> None:
    _drained(history, verdict, lambda job: True)


def reservations(history: History, verdict: Verdict) -> None:
    _drained(history, verdict, lambda job: job.get("proves") == "reservations")


def leaders_writes(history: History, verdict: Verdict) -> None:
    _drained(history, verdict, lambda job: any(lease.get("election") for lease in job["leases"]))


def _outlived(history: History, verdict: Verdict, is_one: Callable[[Event], object]) -> None:
    last_write = _last_writes(history)
    for old, new in history.successions():
        if is_one(old.job) and old.ended < math.inf:
            quiet = max(old.ended, last_write.get((old.lease, old.generation), 0))
            verdict.expect(quiet <= new.granted, old, f"wrote until {quiet:.3f}, after", new)


def forked_holders(history: History, verdict: Verdict) -> None:
    _outlived(history, verdict, lambda job: job["ending"] == "fork")


def _shed(history: History, verdict: Verdict, sign: str) -> None:
    shed = {event["job"] for event in history["shed"]}
    verdict.skipped = not history.run["cgroups"]
    _outlived(history, verdict, lambda job: job["job"] in shed and job["sheds"] == sign)


def followed_by_cgroup(history: History, verdict: Verdict) -> None:
    _shed(history, verdict, "mark")


def followed_by_mark(history: History, verdict: Verdict) -> None:
    _shed(history, verdict, "cgroup")


def dead_holders(history: History, verdict: Verdict) -> None:
    _outlived(history, verdict, lambda job: job["ending"] == "die")


def kernel_writes(history: History, verdict: Verdict) -> None:
    verdict.skipped |= not history.run["devices"]
    last_write = _last_writes(history)
    for old, new in history.successions():
        landed = last_write.get((old.lease, old.generation), 0)
        if old.job.get("leaves_in") and not old.job.get("proves") and landed > old.ended + DRAIN:
            verdict.expect(landed <= new.granted, old, f"wrote at {landed:.3f}, after", new)


def forgotten_grants(history: History, verdict: Verdict) -> None:
    losses = [event["t"] for event in history["forgot"]]
    for old, new in history.successions():
        if any(old.granted < loss < new.granted for loss in losses):
            verdict.expect(old.until <= new.granted and old.generation < new.generation,
                           old, "was forgotten by", new)
