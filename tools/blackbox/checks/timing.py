"""The timer table, the watchdog, and recovery once the faults are over."""

import math

from ..timers import ON_TIME
from .history import History, Life, Verdict
from .outcomes import as_expected


def _rides_out(history: History, verdict: Verdict, kind: str) -> None:
    for drill in history["ride_out"]:
        if drill["kind"] == kind:
            verdict.remark = f"{drill['lasted']:.2f} s"
            for life in map(history.lives.__getitem__, drill["boots"]):
                verdict.expect(min(life.expired, life.down) > drill["t"], life, "fell to", drill)


def stalls(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "stall")


def cuts(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "cut")


def lost_answers(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "lost-answers")


def held_writes(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "held-writes")


def slow_disks(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "slow-disks")


def narrow_disks(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "narrow-disks")


def hangs(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "hang")


def restarts(history: History, verdict: Verdict) -> None:
    _rides_out(history, verdict, "restart")
    verdict.remark = f"away for {history.timers.away:g} s"


def _last_renewal(drill: dict[str, object]) -> str:
    """What became of the failed host's last one."""
    if drill.get("how") in ("silent", "crash_loop"):
        return "on a minority"
    return "unanswered" if drill.get("unanswered") else "answered"


def _fails_over(history: History, verdict: Verdict, *renewals: str, kind: str = "failover") -> None:
    limit, worst = history.timers.failover("unanswered" in renewals), 0.0
    for drill in history[kind]:
        lacks_a_disk = drill.get("lacks_a_disk", False)
        ripening = history.timers.failover("unanswered" in renewals, lacks_a_disk) - limit
        for lease in drill["leases"] if _last_renewal(drill) in renewals else []:
            holds = history.holds.get(lease)
            if holds and holds[0].life.number == drill["boot"]:
                took = holds[1].granted - drill["t"] if holds[1:] else math.inf
                verdict.expect(took <= limit + ripening, lease, f"moved after {took:.2f} s")
                worst = max(worst, took - ripening)
    verdict.remark = f"worst {worst:.2f} s of {limit:g} s"


def failover(history: History, verdict: Verdict) -> None:
    _fails_over(history, verdict, "answered")


def minority_failover(history: History, verdict: Verdict) -> None:
    _fails_over(history, verdict, "on a minority")


def unanswered_failover(history: History, verdict: Verdict) -> None:
    _fails_over(history, verdict, "unanswered", "on a minority")


def storms(history: History, verdict: Verdict) -> None:
    _fails_over(history, verdict, "answered", kind="storm")
    as_expected("storms")(history, verdict)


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


def _expiry_of(history: History, life: Life) -> float:
    return life.deadline - history.timers.fence + history.timers.expiry


def killed_at_expiry(history: History, verdict: Verdict) -> None:
    beats = {beat["job"]: beat["t"] for beat in history["beat"]}
    for hold in history.all_holds():
        due = _expiry_of(history, hold.life)
        if hold.job["job"] in beats and hold.life.down > due + 2 * ON_TIME:
            verdict.expect(abs(beats[hold.job["job"]] - due) <= ON_TIME,
                           hold, f"ran until {beats[hold.job['job']]:.3f}, and not {due:.3f}")


def warned_in_time(history: History, verdict: Verdict) -> None:
    warnings = {event["job"]: event["t"] for event in history["warned"] if event["outcome"] == "ok"}
    for hold in history.all_holds():
        if notice := hold.job.get("notice"):
            due, warned = _expiry_of(history, hold.life) - notice, warnings.get(hold.job["job"], 0)
            # A daemon that dies may not have told of its last renewal.
            verdict.expect(due - history.timers.renew - ON_TIME <= warned <= due + ON_TIME,
                           hold, f"was warned at {warned:.3f}, and not {due:.3f}")


def no_needless_resets(history: History, verdict: Verdict) -> None:
    """Since its last renewal the host was touched, or a majority of disks were, in any way."""
    losses = [(loss, min((e["t"] for e in history["caught_up"] if e["t"] > loss["t"]),
                         default=math.inf)) for loss in history["forgot"]]
    faults = history.disk_faults + [loss | {"over": over} for loss, over in losses]
    stops = history["freeze"] + history["part_killed"] + history["lag"]
    for down in history["down"]:
        if down["why"] == "reset":
            life = history.lives[down["boot"]]
            since = life.deadline - history.timers.fence
            touched = any(stop.get("boot", life.number) == life.number and stop["t"] < life.down
                          and since < stop["t"] + stop.get("seconds", math.inf) for stop in stops)
            lacked = {fault["disk"] for fault in faults if fault["t"] < life.down
                      and since < fault["over"] and life.host in fault.get("hosts", [life.host])}
            verdict.expect(touched or 2 * len(lacked) > history.run["disks"],
                           life, "was reset, and lacked only disks", lacked)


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
