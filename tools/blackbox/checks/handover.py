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
    requests: dict[str, list[Event]] = defaultdict(list)
    for answer in history["answer"]:
        if not answer["presents"]:
            requests[answer["lease"]].append(answer)
    for offer in history.offers.values():
        for answer in requests[offer["lease"]]:
            if offer["t"] < answer["t"] < offer["untaken"] and not all(
                    history.jobs[event["job"]].get("shared") for event in (offer, answer)):
                verdict.expect(answer["outcome"] != "ok", answer, "cut in on", offer)


def outdated_is_final(history: History, verdict: Verdict) -> None:
    won = {(hold.lease, hold.presents): hold for hold in history.all_holds()}
    presenters: dict[tuple[str, int], list[Event]] = defaultdict(list)
    for job in history["job"]:
        presenters[job["leases"][0]["name"], job["presents"]].append(job)
    for answer in history["answer"]:
        if answer["outcome"] == "outdated":
            winner = won.get((answer["lease"], answer["presents"]))
            verdict.expect(not winner or winner.asked < answer["t"], winner, "came after", answer)
            offer = history.offers.get((answer["lease"], answer["presents"]))
            if offer and answer["t"] < offer["open"]:
                rivals = [job for job in presenters[answer["lease"], answer["presents"]]
                          if job["t"] < answer["t"] and job["job"] != answer["job"]]
                verdict.forbid(not rivals, answer, "though nobody else had presented", offer)


def later_grants_stand(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if old.presents and old.job.get("via") == "python":
            verdict.expect(old.ended <= new.granted and old.released < math.inf,
                           old, "was freed for", new)
