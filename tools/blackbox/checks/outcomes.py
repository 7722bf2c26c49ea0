"""Drills whose right outcome is known beforehand."""

from collections import defaultdict
from collections.abc import Callable

from ..record import Event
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


def maintenance(history: History, verdict: Verdict) -> None:
    as_expected("maintenance")(history, verdict)
    for run in history["maintained"]:
        verdict.expect(run["status"] == 0, run)
        for life in history.lives.values():
            if life.joined < run["began"]:
                verdict.expect(life.down <= run["t"], life, "outlived", run)
            else:
                verdict.expect(life.joined > run["began"] + history.timers.fence,
                               life, "joined during", run)
        for status in history["status"]:
            if status["state"] == "joined" and status["asked"] > run["t"]:
                verdict.expect(status["host_ids"] >= run["hosts"], status["host_ids"], run)
        for old, new in history.successions():
            if old.granted < run["began"] < new.granted:
                verdict.expect(old.generation < new.generation, old, "came before", new)
