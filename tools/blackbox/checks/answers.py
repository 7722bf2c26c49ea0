"""What status and refusals tell a client."""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from ..record import Event
from ..timers import DRAIN, ONE_WRITE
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
    holder: Event | None
    may_be_an_offer: bool
    named: Hold | None
    last: Hold | None  # the last grant before the call

    def __str__(self) -> str:
        return (f"boot {self.call['boot']} at {self.call['asked']:.3f} to {self.call['t']:.3f} "
                f"was told {self.holder}. The last grant: {self.last}")


def sighting(history: History, call: Event, lease: str, holder: Event | None,
             may_be_an_offer: bool) -> Sighting:
    named = _hold_of(history, lease, holder["generation"]) if holder else None
    return Sighting(call, holder, may_be_an_offer, named,
                    _last_granted(history, lease, call["asked"]))


def full_statuses(history: History, kind: str = "status") -> Iterator[Event]:
    return (status for status in history[kind] if status["problem"] is None)


def sound_outside_statuses(history: History) -> Iterator[Event]:
    """From outside, an old disk cannot be told until a host has marked it."""
    doubts = [(loss["t"], min((e["t"] for e in history["caught_up"] if e["t"] > loss["t"]),
                              default=math.inf)) for loss in history["forgot"] if not loss["empty"]]
    return (status for status in full_statuses(history, "outside_status")
            if not any(start < status["t"] and status["asked"] < end for start, end in doubts))


def in_statuses(history: History, statuses: Iterable[Event]) -> Iterator[Sighting]:
    for status in statuses:
        shown = {lease["name"]: lease for lease in status["leases"]}
        for name in status["named"] or history.holds:
            lease = shown.get(name, {})
            yield sighting(history, status, name, lease.get("holder"), lease.get("offered", False))


def in_refusals(history: History) -> Iterator[Sighting]:
    return (sighting(history, answer, answer["lease"], answer["holder"], True)
            for answer in history["answer"]
            if "holder" in answer and not answer["holder"].get("shared"))


def check_holder(seen: Sighting, verdict: Verdict) -> None:
    if not seen.holder:
        return
    verdict.forbid(seen.holder["generation"] == 0, seen)
    if hold := seen.named:
        told = seen.holder["host_id"], seen.holder["host_name"]
        verdict.forbid(told != (hold.life.host_id, hold.life.name), seen, "It was", hold)
        verdict.expect(hold.released > seen.call["asked"], seen, "That had been released.")


def status_of_leases(history: History, verdict: Verdict) -> None:
    _shows_holders(history, in_statuses(history, full_statuses(history)), verdict)


def status_from_the_disks(history: History, verdict: Verdict) -> None:
    _shows_holders(history, in_statuses(history, sound_outside_statuses(history)), verdict)


def _shows_holders(history: History, sightings: Iterable[Sighting], verdict: Verdict) -> None:
    for seen in sightings:
        check_holder(seen, verdict)
        if seen.last and seen.last.until > seen.call["t"]:
            shown = seen.holder is not None and seen.holder["generation"] >= seen.last.generation
            if shown or not may_be_unseen(history, seen.last, seen.call["asked"]):
                verdict.expect(shown, seen)


def _stopped_for(fault: Event) -> float:
    if fault["ev"] == "freeze":
        return float(fault["seconds"])
    return math.inf if fault["part"] == "feeder" else float(fault["away"]) + DRAIN + 1


def may_be_unseen(history: History, hold: Hold, asked: float) -> bool:
    """Others see a grant one disk write after it returns, and a fault can hold that write up."""
    life = hold.life
    faults = [(fault["t"], fault["over"] + 1) for fault in history.disk_faults
              if life.host in fault.get("hosts", [life.host])]
    faults += [(fault["t"], fault["t"] + _stopped_for(fault) + 1)
               for fault in history["freeze"] + history["part_killed"]
               if fault["boot"] == life.number and fault["part"] != "feeder"]
    faults += [(upgrade["asked"], upgrade["t"]) for upgrade in history["upgrade"]
               if upgrade["boot"] == life.number]
    # The record notes a fault only once it is in force, and the runner may be late with that.
    return asked < hold.granted + ONE_WRITE or any(
        start < hold.granted + 0.5 and asked < end for start, end in faults)


def _may_be_releasing(history: History, host_id: int, since: float, asked: float) -> bool:
    """Whether a release that began before `since` could still be short of a majority."""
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
        if seen.holder["generation"] >= seen.last.generation:
            verdict.evidence += 1
        elif seen.named and seen.last.presents == seen.named.generation:
            # An offer that has been taken keeps the lease busy until its giver releases it.
            verdict.expect(seen.may_be_an_offer, seen)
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
                verdict.expect(min(life.down, life.left) <= status["t"],
                               life, f"was shown dead at {status['t']:.3f}")


def refusals_name_the_holder(history: History, verdict: Verdict) -> None:
    for seen in in_refusals(history):
        check_holder(seen, verdict)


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
