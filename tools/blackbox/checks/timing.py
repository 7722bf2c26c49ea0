"""The timer table, the watchdog, and recovery once the faults are over."""

import math

from .history import History, Verdict


def _rides_out(history: History, verdict: Verdict, kind: str) -> None:
    for drill in history["ride_out"]:
        if drill["kind"] == kind:
            verdict.remark = f"{drill['lasted']:.2f} s"
            for life in map(history.lives.__getitem__, drill["boots"]):
                verdict.expect(min(life.expired, life.down) > drill["t"], life, "fell to", drill)


def stalls(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "stall")


def hangs(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "hang")


def restarts(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "restart")
    verdict.remark = f"away for {history.timers.away:g} s"


def _fails_over(history: History, verdict: Verdict, unanswered: bool) -> None:
    limit, worst = history.timers.failover(unanswered), 0.0
    for drill in history["failover"]:
        for lease in drill["leases"] if drill["unanswered"] == unanswered else []:
            holds = history.holds.get(lease)
            if holds and holds[0].life.number == drill["boot"]:
                took = holds[1].granted - drill["t"] if holds[1:] else math.inf
                verdict.expect(took <= limit, lease, f"moved after {took:.2f} s")
                worst = max(worst, took)
    verdict.remark = f"worst {worst:.2f} s of {limit:g} s"


def failover(history: History, verdict: Verdict) -> None:
    _fails_over(history, verdict, unanswered=False)


def unanswered_failover(history: History, verdict: Verdict) -> None:
    _fails_over(history, verdict, unanswered=True)


def reset_by_the_deadline(history: History, verdict: Verdict) -> None:
    for down in history["down"]:
        if down["why"] == "reset":
            verdict.expect(down["due"] <= down["deadline"], "a late reset:", down)
    # Neither a late daemon nor a new feeder may save the host, and nor may a minority of disks.
    fatal = [kill for kill in history["part_killed"]
             if kill["part"] == "feeder" or kill["away"] >= history.timers.expiry]
    doomed = [(event["t"], history.lives[event["boot"]]) for event in fatal + history["failover"]]
    fired = {down["boot"]: down.get("due", down["t"]) for down in history["down"]}
    for moment, life in doomed:
        if life.joined < moment and life.left == math.inf:
            verdict.expect(fired[life.number] <= moment + history.timers.fence,
                           life, f"outlived a fence time from {moment:.3f}")


def expiry(history: History, verdict: Verdict) -> None:
    for hold in history.all_holds():
        if min(hold.ended, hold.life.down) > hold.life.expired:
            verdict.expect(hold.asked < hold.life.expired, hold, "was asked for after the expiry")


def catching_up(history: History, verdict: Verdict) -> None:
    for loss in history["forgot"]:
        done = any(e["disk"] == loss["disk"] and e["t"] > loss["t"] for e in history["caught_up"])
        verdict.expect(done, "a disk never caught up:", loss)
    for blank in (fault for fault in history.disk_faults if fault["kind"] == "blank"):
        for status in history["status"]:
            # A host that has not yet noticed the broken connection may show its last view.
            if blank["t"] + 1 < status["asked"] and status["t"] < blank["over"]:
                state = status["disks"][blank["disk"]]["state"]
                verdict.forbid(state in ("ok", "stale"), blank, "was shown as", state)


def recovery(history: History, verdict: Verdict) -> None:
    sweep = next(job for job in history["job"] if job.get("proves") == "recovery")
    granted = {hold.lease for hold in history.all_holds() if hold.job is sweep}
    for lease in sweep["leases"]:
        verdict.expect(lease["name"] in granted, lease, "is stuck")
    views = {status["boot"]: status["state"] for status in history["status"]
             if sweep["t"] < status["asked"] and status["t"] < history.maintained}
    verdict.forbid(list(views.values()).count("joined") < history.run["hosts"],
                   "not every host joined again:", views)
    for stop in history["load_stopped"]:
        verdict.forbid(stop["stuck"], stop["stuck"], "clients never got an answer")


def no_crashes(history: History, verdict: Verdict) -> None:
    verdict.evidence = len(history["boot"]) + len(history["job"])
    for crash in history["crash"]:
        verdict.forbid(True, crash)
