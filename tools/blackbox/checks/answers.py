"""What status and refusals tell a client."""

import bisect
from collections.abc import Iterator

from ..record import Event
from .history import History, Hold, Verdict


def _last_granted(history: History, lease: str, before: float) -> Hold | None:
    holds = history.holds.get(lease, [])
    index = bisect.bisect(holds, before, key=lambda hold: hold.granted)
    return holds[index - 1] if index else None


def _check_holder(history: History, verdict: Verdict, call: Event, lease: str,
                  holder: Event | None) -> None:
    """A generation that no client saw is allowed: its caller may have died or given it back."""
    where = f"boot {call['boot']} at {call['asked']:.3f} to {call['t']:.3f} was told {holder},"
    last = _last_granted(history, lease, call["asked"])
    if holder is None:
        if last:
            verdict.expect(last.until < call["t"], where, "during", last)
        return
    if last:
        over = last.generation + (last.released < call["asked"])
        verdict.expect(holder["generation"] >= over, where, "after", last)
    holds = history.holds.get(lease, [])
    index = bisect.bisect_left(holds, holder["generation"], key=lambda hold: hold.generation)
    if index < len(holds) and (hold := holds[index]).generation == holder["generation"]:
        named = holder["host_id"], holder["host_name"]
        verdict.forbid(named != (hold.life.host_id, hold.life.name), where, "not", hold)


def _full_statuses(history: History) -> Iterator[Event]:
    return (status for status in history["status"] if status["problem"] is None)


def status_of_leases(history: History, verdict: Verdict) -> None:
    for status in _full_statuses(history):
        shown = {lease["name"]: lease["holder"] for lease in status["leases"]}
        for lease in status["named"] or history.holds:
            _check_holder(history, verdict, status, lease, shown.get(lease))


def status_of_hosts(history: History, verdict: Verdict) -> None:
    owners = {(host["id"], host["epoch"]): history.lives[status["boot"]]
              for status in _full_statuses(history) if status["state"] == "joined"
              for host in status["hosts"] if host["id"] == status["host_id"]}
    for status in _full_statuses(history):
        for host in status["hosts"]:
            if host["state"] == "dead" and (life := owners.get((host["id"], host["epoch"]))):
                verdict.expect(min(life.down, life.left) <= status["t"],
                               life, f"was shown dead at {status['t']:.3f}")


def refusals_name_the_holder(history: History, verdict: Verdict) -> None:
    for answer in history["answer"]:
        if "holder" in answer:
            _check_holder(history, verdict, answer, answer["lease"], answer["holder"])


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
