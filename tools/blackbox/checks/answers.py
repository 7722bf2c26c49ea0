"""What status and refusals tell a client."""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from ..record import Event
from ..timers import DRAIN
from .history import History, Hold, Verdict


def _last_granted(history: History, lease: str, before: float) -> Hold | None:
    holds = history.holds.get(lease, [])
    index = bisect.bisect(holds, before, key=lambda hold: hold.granted)
    return holds[index - 1] if index else None


def _hold_of(history: History, lease: str, generation: int) -> Hold | None:
    holds = history.holds.get(lease, [])
    index = bisect.bisect_left(holds, generation, key=lambda hold: hold.generation)
    return holds[index] if holds[index:] and holds[index].generation == generation else None


@dataclass
class Sighting:
    """What one call was told of one lease. No client need have seen the generation that it names:
    its caller may have died, or given it back."""

    call: Event
    lease: str
    holder: Event | None
    may_be_an_offer: bool
    named: Hold | None
    last: Hold | None  # the last grant before the call
    claimants: list[Event] = field(default_factory=list)

    def __str__(self) -> str:
        return (f"boot {self.call['boot']} at {self.call['asked']:.3f} to {self.call['t']:.3f} "
                f"was told {self.holder}, claimed by {self.claimants}. The last grant: {self.last}")


def sighting(history: History, call: Event, lease: str, holder: Event | None,
             may_be_an_offer: bool) -> Sighting:
    named = _hold_of(history, lease, holder["generation"]) if holder else None
    return Sighting(call, lease, holder, may_be_an_offer, named,
                    _last_granted(history, lease, call["asked"]))


def full_statuses(history: History, kind: str = "status") -> Iterator[Event]:
    return (status for status in history[kind] if status["problem"] is None)


def sound_outside_statuses(history: History) -> Iterator[Event]:
    """From outside, an old disk cannot be told until a host has marked it, and the others must
    make up for it."""
    doubts = [(loss["t"], min((e["t"] for e in history["caught_up"] if e["t"] > loss["t"]),
                              default=math.inf)) for loss in history["forgot"] if not loss["empty"]]
    majority = history.run["disks"] // 2 + 1
    return (status for status in full_statuses(history, "outside_status")
            if sum(disk["state"] in ("ok", "degraded") for disk in status["disks"]) > majority
            or not any(start < status["t"] and status["asked"] < end for start, end in doubts))


def _last_use(history: History, hold: Hold) -> float:
    offer = history.offers.get((hold.lease, hold.generation))
    return float(offer["open"]) if offer else hold.stands_until


def in_statuses(history: History, statuses: Iterable[Event]) -> Iterator[Sighting]:
    """Passes over a lease that is rightly absent, before its first grant or after its last."""
    in_use = [(name, holds[0].granted, _last_use(history, holds[-1]))
              for name, holds in history.holds.items() if holds]
    for status in statuses:
        shown = {lease["name"]: lease for lease in status["leases"]}
        for name in status["named"] or (shown.keys() & history.holds).union(
                name for name, first, last in in_use if first < status["t"] < last):
            lease = shown.get(name, {})
            seen = sighting(history, status, name, lease.get("holder"), lease.get("offered", False))
            seen.claimants = lease.get("claimants", [])
            yield seen


def in_refusals(history: History) -> Iterator[Sighting]:
    return (sighting(history, answer, answer["lease"], answer["holder"], True)
            for answer in history["answer"]
            if "holder" in answer and not answer["holder"].get("shared"))


def names(told: Event | None, hold: Hold) -> bool:
    return told is not None and (told["host_id"], told["host_name"], told["generation"]) == (
        hold.life.host_id, hold.life.name, hold.generation)


def _had_asked(history: History, seen: Sighting, told: Event) -> bool:
    asked = history.askers.get((seen.lease, told["host_id"], told["host_name"]), math.inf)
    return bool(asked < seen.call["t"])


def check_holder(history: History, seen: Sighting, verdict: Verdict) -> None:
    if not seen.holder:
        return
    verdict.forbid(seen.holder["generation"] == 0, seen)
    verdict.forbid(not _had_asked(history, seen, seen.holder), "it never asked:", seen)
    if hold := seen.named:
        verdict.forbid(not names(seen.holder, hold), seen, "It was", hold)
        verdict.expect(hold.released > seen.call["asked"], seen, "That had been released.")


def status_of_leases(history: History, verdict: Verdict) -> None:
    _shows_holders(history, in_statuses(history, full_statuses(history)), verdict)


def status_from_the_disks(history: History, verdict: Verdict) -> None:
    _shows_holders(history, in_statuses(history, sound_outside_statuses(history)), verdict)


def who(history: History, verdict: Verdict) -> None:
    _shows_holders(history, in_statuses(history, history["who"]), verdict)
    for call in history["who"]:
        free = any(not any(map(lease.get, ("holder", "readers", "claimants", "waits_for")))
                   for lease in call["leases"])
        draining = any(lease.get("state") == "draining" for lease in call["leases"])
        verdict.forbid(call["status"] != (1 if free else 3 if draining else 0), call)


def frozen_winners(history: History, verdict: Verdict) -> None:
    looks = [*full_statuses(history), *sound_outside_statuses(history), *history["who"]]
    _shows_holders(history, (seen for seen in in_statuses(history, looks)
                             if seen.last and seen.last.job.get("freezes")), verdict)


def _shows_holders(history: History, sightings: Iterable[Sighting], verdict: Verdict) -> None:
    for seen in sightings:
        check_holder(history, seen, verdict)
        _check_claimants(history, seen, verdict)
        if not (hold := seen.last):
            continue
        if seen.call["t"] < hold.stands_until:
            verdict.expect(any(names(one, hold) for one in [seen.holder, *seen.claimants]), seen)
        if seen.call["t"] < hold.until and seen.holder:
            verdict.forbid(seen.holder["generation"] > hold.generation, seen)
            verdict.forbid(names(seen.holder, hold) and seen.may_be_an_offer, "as an offer:", seen)
        offer = history.offers.get((seen.lease, hold.generation))
        if offer and offer["t"] < seen.call["asked"] and seen.call["t"] < offer["untaken"]:
            verdict.expect(names(seen.holder, hold) and seen.may_be_an_offer, "no offer:", seen)


def _check_claimants(history: History, seen: Sighting, verdict: Verdict) -> None:
    for claimant in seen.claimants:
        verdict.forbid(not _had_asked(history, seen, claimant), "it never asked:", seen)
        hold = _hold_of(history, seen.lease, claimant["generation"])
        if hold and names(claimant, hold):
            verdict.forbid(hold.released < seen.call["asked"], seen, "That had been released.")


def _stopped_for(fault: Event) -> float:
    if fault["ev"] == "freeze":
        return float(fault["seconds"])
    return math.inf if fault["part"] == "feeder" else float(fault["away"]) + DRAIN + 1


def _may_be_releasing(history: History, host_id: int, since: float, asked: float) -> bool:
    """Whether a release or an offer from before `since` could still be short of a majority."""
    if asked < since + 1:
        return True
    owners = [life for life in history.lives.values()
              if life.host_id == host_id and life.joined < since]
    if not owners:
        return False
    life = max(owners, key=lambda life: life.joined)
    stopped = any(event["boot"] == life.number and event["t"] < asked
                  and since < event["t"] + _stopped_for(event)
                  for event in history["freeze"] + history["part_killed"])
    return stopped or min(life.expired, life.down) < asked or any(
        fault["t"] < asked and since < fault["over"]
        and life.host in fault.get("hosts", [life.host]) for fault in history.disk_faults)


def no_earlier_holder(history: History, verdict: Verdict) -> None:
    for seen in itertools.chain(in_statuses(history, full_statuses(history)), in_refusals(history)):
        if not seen.holder or not seen.last:
            continue
        offer = history.offers.get((seen.lease, seen.holder["generation"]))
        if offer and offer["t"] < seen.call["asked"]:
            verdict.forbid(not seen.may_be_an_offer, "its offer had returned:", seen)
        # An offer that has been taken keeps the lease busy until its giver releases it.
        is_taken_offer = seen.may_be_an_offer and seen.last.presents == seen.holder["generation"]
        if seen.holder["generation"] >= seen.last.generation or (seen.named and is_taken_offer):
            verdict.evidence += 1
        else:
            verdict.expect(_may_be_releasing(history, seen.holder["host_id"],
                                             seen.last.granted, seen.call["asked"]), seen)


def status_of_hosts(history: History, verdict: Verdict) -> None:
    # A maintenance starts the epochs again.
    statuses = [status for status in full_statuses(history) if status["t"] < history.maintained]
    owners = {(host["id"], host["epoch"]): history.lives[status["boot"]]
              for status in statuses
              if history.lives[status["boot"]].joined < status["asked"]
              for host in status["hosts"] if host["id"] == status["host_id"]}
    for status in statuses:
        for host in status["hosts"]:
            if host["state"] == "dead" and (life := owners.get((host["id"], host["epoch"]))):
                verdict.expect(min(max(life.down, life.deadline), life.left) <= status["t"],
                               life, f"was shown dead at {status['t']:.3f}")


def refusals_name_the_holder(history: History, verdict: Verdict) -> None:
    for seen in in_refusals(history):
        check_holder(history, seen, verdict)


def waits(history: History, verdict: Verdict) -> None:
    for answer in history["answer"]:
        wait = history.jobs[answer["job"]]["wait"]
        verdict.forbid(answer["outcome"] == "refused", "a good request was refused:", answer)
        if wait and answer["outcome"] in ("busy", "timeout"):
            # The daemon's clock may run 0.1% faster than the record's.
            waited = answer["t"] - answer["asked"] >= 0.999 * wait
            verdict.expect(waited and answer["outcome"] == "timeout", answer, "with wait", wait)


def only_the_holder_releases(history: History, verdict: Verdict) -> None:
    for release in history["stray_release"]:
        verdict.expect(release["outcome"] != "ok", release)


def bad_requests(history: History, verdict: Verdict) -> None:
    for refusal in history["refusal"]:
        verdict.expect(refusal["status"] == refusal["expected"], refusal)
    for hold in history.all_holds():
        verdict.forbid(hold.granted < hold.life.left < hold.until, "the host left during", hold)
