"""Drills whose right outcome is known beforehand."""

import math
from collections import defaultdict
from collections.abc import Callable

from ..record import Event
from ..timers import DRAIN
from .history import History, Verdict


def as_expected(promise: str) -> Callable[[History, Verdict], None]:
    def check(history: History, verdict: Verdict) -> None:
        jobs = {job["job"]: job for job in history["job"] if job.get("proves") == promise}
        answers: dict[int, list[Event]] = defaultdict(list)
        for answer in history["answer"]:
            if job := jobs.get(answer["job"]):
                answers[job["job"]].append(answer)
                verdict.expect(answer["outcome"] == job["expects"], answer, "of", job)
        for number, job in jobs.items():
            verdict.forbid(not answers[number], "no answer to", job)
    return check


def bad_sectors(history: History, verdict: Verdict) -> None:
    as_expected("bad-sectors")(history, verdict)
    for look in history["mended"]:
        verdict.expect(not look["bad"], "nobody mended", look)
    damaged = [event["t"] for event in history["corrupted"]]
    for old, new in history.successions():
        if any(old.granted < moment < old.until for moment in damaged):
            verdict.expect(old.until <= new.granted and old.generation < new.generation,
                           old, "was hidden from", new)


def foreign_disks(history: History, verdict: Verdict) -> None:
    for twin in history["twin"]:
        verdict.expect(twin["untouched"], "a host wrote to it")
    for fault in (fault for fault in history.disk_faults if fault["kind"] == "foreign"):
        for status in history["status"]:
            if fault["t"] + 2 < status["asked"] and status["t"] < fault["over"]:
                state = status["disks"][fault["disk"]]["state"]
                verdict.expect(state == "foreign", fault, "was shown as", state)


def blank_disks(history: History, verdict: Verdict) -> None:
    for look in history["blank"]:
        verdict.expect(look["blocks"] == 0, "a host wrote to it before the repair:", look)


def early_repairs(history: History, verdict: Verdict) -> None:
    for repair in history["early_repair"]:
        verdict.expect(repair["status"] == 2 and repair["blocks"] == 0, repair)


def maintenance(history: History, verdict: Verdict) -> None:
    as_expected("maintenance")(history, verdict)
    for run in history["maintained"]:
        verdict.expect(run["status"] == 0 and run["took"] >= history.timers.fence + DRAIN, run)
        for life in history.lives.values():
            if life.joined < run["began"]:
                verdict.expect(max(life.down, life.deadline) + DRAIN <= run["t"],
                               life, "outlived", run)
            else:
                verdict.expect(life.joined > run["t"], life, "joined during", run)
        for status in history["status"]:
            if status["state"] == "joined" and status["asked"] > run["t"]:
                verdict.expect(status["host_ids"] == math.ceil(run["hosts"] * 4 / 3),
                               status["host_ids"], "host IDs after", run)
        for old, new in history.successions():
            if old.granted < run["began"] < new.granted:
                verdict.expect(old.generation < new.generation, old, "came before", new)
