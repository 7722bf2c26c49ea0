"""Offers, and the generations that are presented for them."""

import math
from collections import defaultdict

from ..record import Event
from .history import History, Verdict


def presented_once(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if new.presents:
            verdict.expect(old.generation == new.presents and old.ended <= new.granted,
                           new, "presented", new.presents, "after", old)


def nobody_cuts_in(history: History, verdict: Verdict) -> None:
    """An offer stands until its giver ends it or fails, or a presenter may have used it up."""
    ends: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
    for ending in history["offer_ending"]:
        ends[ending["lease"], ending["generation"]] = ending["t"]
    for job in history["job"]:
        key = job["leases"][0]["name"], job["presents"]
        ends[key] = min(ends[key], job["t"])
    requests: dict[str, list[Event]] = defaultdict(list)
    for answer in history["answer"]:
        if not answer["presents"]:
            requests[answer["lease"]].append(answer)
    for offer in history["offered"]:
        end = min(ends[offer["lease"], offer["generation"]], history.lives[offer["boot"]].down)
        for answer in requests[offer["lease"]]:
            if offer["t"] < answer["t"] < end:
                verdict.expect(answer["outcome"] != "ok", answer, "cut in on", offer)


def outdated_is_final(history: History, verdict: Verdict) -> None:
    won = {(hold.lease, hold.presents): hold for hold in history.all_holds()}
    for answer in history["answer"]:
        if answer["outcome"] == "outdated":
            winner = won.get((answer["lease"], answer["presents"]))
            verdict.expect(not winner or winner.asked < answer["t"], winner, "came after", answer)
