"""Offers, and the generations that are presented for them."""

import math
from collections import defaultdict

from ..record import Event
from .history import History, Verdict


def presented_once(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if new.presents and not new.shared:
            verdict.expect(old.generation == new.presents and old.ended <= new.granted,
                           new, "presented", new.presents, "after", old)


def nobody_cuts_in(history: History, verdict: Verdict) -> None:
    """An offer stands until its giver ends it or fails, or a presenter may have used it up."""
    ends = {ending["job"]: ending["t"] for ending in reversed(history["offer_ending"])}
    presented = {(job["leases"][0]["name"], job["presents"]): job["t"]
                 for job in reversed(history["job"]) if not job.get("shared")}
    requests: dict[str, list[Event]] = defaultdict(list)
    for answer in history["answer"]:
        if not answer["presents"]:
            requests[answer["lease"]].append(answer)
    for offer in history["offered"]:
        end = min(ends.get(offer["job"], math.inf), history.lives[offer["boot"]].down,
                  presented.get((offer["lease"], offer["generation"]), math.inf))
        for answer in requests[offer["lease"]]:
            if offer["t"] < answer["t"] < end and not all(
                    history.jobs[event["job"]].get("shared") for event in (offer, answer)):
                verdict.expect(answer["outcome"] != "ok", answer, "cut in on", offer)


def outdated_is_final(history: History, verdict: Verdict) -> None:
    won = {(hold.lease, hold.presents): hold for hold in history.all_holds()}
    for answer in history["answer"]:
        if answer["outcome"] == "outdated":
            winner = won.get((answer["lease"], answer["presents"]))
            verdict.expect(not winner or winner.asked < answer["t"], winner, "came after", answer)
