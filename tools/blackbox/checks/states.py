"""The state and the process that status and `who` give for a lease."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from ..record import Event
from ..timers import TAKEN_OFFER_CLOSES
from .answers import full_statuses, names
from .history import History, Hold, Life, Verdict


def _shown(history: History) -> Iterator[tuple[Event, Event, list[Hold], int]]:
    """Each call and lease, with that lease's writers and how many came before the call."""
    for call in [*full_statuses(history), *history["who"]]:
        for lease in call["leases"]:
            if "state" in lease and (holds := history.holds.get(lease["name"])):
                yield call, lease, holds, bisect.bisect(holds, call["asked"],
                                                        key=lambda hold: hold.granted)


def lease_states(history: History, verdict: Verdict) -> None:
    last_write = {(write["lease"], write["generation"]): write["t"] for write in history["write"]}
    for call, lease, holds, before in _shown(history):
        if not before:
            continue
        last, state = holds[before - 1], lease["state"]
        when = f"boot {call['boot']} at {call['asked']:.3f} to {call['t']:.3f} was told {lease} of"
        if call["t"] < last.until:
            verdict.forbid(state in ("free", "draining", "shared"), when, last)
        elif call["t"] < last_write.get((last.lease, last.generation), 0):
            waiter = (state == "held" and lease["holder"]["generation"] > last.generation
                      and lease["image_disks"])
            verdict.expect(state != "free" and not waiter, when, last, "before its last write")


def holders_processes(history: History, verdict: Verdict) -> None:
    pids = {event["job"]: event["pid"] for event in history["job_process"]}
    spans = _spans_without_a_pid(history)
    for call, lease, holds, before in _shown(history):
        holder, hold = lease.get("holder"), holds[max(0, before - 1)]
        if names(holder, hold) and hold.job["job"] in pids and call["t"] < hold.until:
            pid = lease["holder"].get("pid")
            verdict.expect(pid == pids[hold.job["job"]] if pid else
                           any(began < hold.granted and call["asked"] < end
                               for began, end in spans[hold.life.number, hold.lease]), lease, hold)


def _spans_without_a_pid(history: History) -> dict[tuple[int, str], list[tuple[float, float]]]:
    """By boot and lease. An entry has no room for a process ID while it says which offer its host
    took. If the host fails before that ends, the ID's next holder says it instead."""
    spans = defaultdict(list)
    joined = sorted(history.lives.values(), key=lambda life: life.joined)
    for job, began, end in _presentations(history):
        life, lease = history.lives[job["boot"]], job["leases"][0]["name"]
        heirs = (heir for heir in joined[joined.index(life) + 1:] if heir.host_id == life.host_id)
        spans[life.number, lease].append((began, end))
        while _last_renewal(history, life) < end and (heir := next(heirs, None)):
            life, end = heir, heir.joined + TAKEN_OFFER_CLOSES
            spans[life.number, lease].append((life.joined, end))
    return spans


def _presentations(history: History) -> Iterator[tuple[Event, float, float]]:
    """Each job that presented an offer, with the times between which its host may say so."""
    answers = {answer["job"]: answer for answer in history["answer"] if answer["presents"]}
    resumed = [(history.jobs[event["job"]], event["t"]) for event in history["offer_ending"]
               if history.jobs[event["job"]].get("ending") == "offer_and_resume"]
    for job, began in resumed + [(job, job["t"]) for job in history["job"] if job["presents"]]:
        if answer := answers.get(job["job"]):
            yield job, began, answer["t"] + TAKEN_OFFER_CLOSES * (answer["outcome"] == "ok")
        else:
            yield job, began, began + job["wait"] + TAKEN_OFFER_CLOSES


def _last_renewal(history: History, life: Life) -> float:
    return life.deadline - history.timers.fence
