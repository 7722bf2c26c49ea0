"""Leaders' values, watches, and the time that a holder is told it has."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from ..record import Event
from ..timers import WATCH_DELAY
from .answers import (Sighting, full_statuses, in_refusals, in_statuses, sighting,
                      sound_outside_statuses)
from .history import History, Hold, Verdict


def _number(holder: Event) -> int:
    return int(holder["value"].split(":")[1]) if holder.get("value") else -1


def _in_watches(history: History) -> Iterator[Sighting]:
    return (sighting(history, heard | {"asked": heard["t"]}, heard["lease"], heard["holder"], False)
            for heard in history["heard"])


def _in_all_statuses(history: History) -> Iterator[Sighting]:
    return in_statuses(history, [*full_statuses(history), *sound_outside_statuses(history)])


def values_match_terms(history: History, verdict: Verdict) -> None:
    for seen in itertools.chain(_in_all_statuses(history), in_refusals(history),
                                _in_watches(history)):
        if seen.holder and seen.holder.get("value") and (hold := seen.named):
            own = f"{hold.job['job']}.{hold.call}:{_number(seen.holder)}:"
            verdict.expect(seen.holder["value"] == own.ljust(hold.job["value_size"], "-"), seen)


def values_are_fresh(history: History, verdict: Verdict) -> None:
    published: dict[int, list[Event]] = defaultdict(list)
    for event in history["published"]:
        if event["outcome"] == "ok":
            published[event["job"]].append(event)
    for seen in _in_all_statuses(history):
        hold, call = seen.named, seen.call
        if (seen.holder and hold and hold.job.get("value_size")
                and hold.granted < call["asked"] and call["t"] < hold.until):
            least = max((event["number"] for event in published[hold.job["job"]]
                         if event["t"] < call["asked"]), default=0)
            verdict.expect(_number(seen.holder) >= least, seen, "It had published", least)


def watches_keep_order(history: History, verdict: Verdict) -> None:
    latest: dict[tuple[int, str], Event] = {}
    for seen in _in_watches(history):
        key = seen.call["job"], seen.call["lease"]
        if not seen.holder:
            last = latest.get(key)
            if last and (hold := sighting(history, seen.call, seen.lease, last, False).named):
                verdict.expect(hold.stands_until <= seen.call["t"], seen, "That ends", hold)
            continue
        if hold := seen.named:
            verdict.forbid(seen.holder["host_id"] != hold.life.host_id, seen, "It was", hold)
        if last := latest.get(key):
            term, last_term = seen.holder["generation"], last["generation"]
            # A value goes when the lease is released.
            number = _number(seen.holder) if seen.holder["value"] else math.inf
            verdict.expect((last_term, _number(last)) <= (term, number), seen, "It had heard", last)
        latest[key] = seen.holder


def watches_hear(history: History, verdict: Verdict) -> None:
    delays = [0.0]
    for hold in (hold for hold in history.all_holds() if hold.job.get("proves") == "watches"):
        for job in _watchers_of(history, hold):
            news = [((heard["holder"] or {}).get("generation"), heard["t"])
                    for heard in history["heard"]
                    if heard["job"] == job["job"] and heard["lease"] == hold.lease]
            began = min((t for term, t in news if term == hold.generation), default=math.inf)
            ended = min((t for term, t in news if term != hold.generation and t > began),
                        default=math.inf)
            for happened, told in ((hold.granted, began), (hold.released, ended)):
                if happened < math.inf:
                    delays.append(told - happened)
                    verdict.expect(delays[-1] <= WATCH_DELAY, "boot", job["boot"],
                                   f"did not hear what happened at {happened:.3f} to", hold)
    verdict.remark = f"worst {max(delays):.2f} s"


def _watchers_of(history: History, hold: Hold) -> Iterator[Event]:
    return (job for job in history["job"] if job.get("via") == "watch"
            and any(lease["name"] == hold.lease for lease in job["leases"])
            and job["t"] < hold.asked < hold.until < history.lives[job["boot"]].down)


def time_left_is_sure(history: History, verdict: Verdict) -> None:
    # The daemon's clock may run 0.1% faster than the record's.
    sure = {(told["job"], told["lease"]): told["asked"] + 0.999 * told["left"]
            for told in history["time_left"] if told["left"] > 0}
    for old, new in history.successions():
        if until := sure.get((old.job["job"], old.lease)):
            verdict.expect(old.life.expired >= until and new.granted >= min(until, old.ended),
                           old, f"was told that it had until {until:.3f}. Then came", new)
