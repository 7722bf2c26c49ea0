"""What a release waits for in its host's kernel, and what a grant drops there."""

import math

from ..timers import DRAIN
from .history import History, Verdict


def released_writes(history: History, verdict: Verdict) -> None:
    verdict.skipped |= not history.run["devices"]
    landings = {(write["lease"], write["generation"]): write["t"] for write in history["write"]}
    for old, new in history.successions():
        key = old.lease, old.generation
        if old.job.get("proves") == "released-writes" and landings.get(key, 0) > old.ended + DRAIN:
            answered = history.offers[key]["t"] if key in history.offers else old.released
            verdict.expect(landings[key] <= min(answered, new.granted),
                           old, f"wrote at {landings[key]:.3f}, was answered at {answered:.3f}, "
                           "and was followed by", new)
    for answer in history["answer"]:
        verdict.forbid(history.jobs[answer["job"]].get("proves") == "released-writes"
                       and answer["outcome"] != "ok", answer)


def bystanders(history: History, verdict: Verdict) -> None:
    verdict.skipped |= not history.run["devices"]
    for hold in history.all_holds():
        if hold.job.get("proves") == "bystanders":
            stalled_until = min((fault["over"] for fault in history.disk_faults
                                 if fault["t"] < hold.asked < fault["over"]), default=-math.inf)
            verdict.expect(hold.released < stalled_until - 1,
                           hold, f"was released only at {hold.released:.3f}")


def fresh_pages(history: History, verdict: Verdict) -> None:
    verdict.skipped |= not history.run["devices"]
    for look in history["cached_page"]:
        if look["before"] == "old":
            verdict.expect(look["after"] == "new", look)
