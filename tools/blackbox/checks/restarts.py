"""What a daemon's successor keeps."""

from collections import defaultdict

from .answers import full_statuses
from .history import History, Verdict


def _restarts(history: History) -> dict[int, list[float]]:
    restarts = defaultdict(list)
    for event in history["part_killed"] + history["upgrade"]:
        if event.get("part") == "daemon" or event.get("status") == 0:
            restarts[event["boot"]].append(event["t"])
    return restarts


def upgrades(history: History, verdict: Verdict) -> None:
    for upgrade in history["upgrade"]:
        if upgrade["expected"] is not None:
            wanted = upgrade["expected"], "new" if upgrade["expected"] == 0 else "old"
            verdict.expect((upgrade["status"], upgrade["runs"]) == wanted, upgrade)
        if upgrade["status"] == 0 and history.lives[upgrade["boot"]].joined < upgrade["asked"]:
            resumed = any(join["boot"] == upgrade["boot"] and join["t"] > upgrade["asked"]
                          for join in history["joined"])
            verdict.forbid(not resumed, "no daemon resumed after", upgrade)


def same_identity(history: History, verdict: Verdict) -> None:
    restarts = _restarts(history)
    first: dict[int, tuple[float, object]] = {}
    for status in full_statuses(history):
        life = history.lives[status["boot"]]
        if life.joined < status["asked"] and status["state"] == "joined":
            identity = [(host["id"], host["epoch"]) for host in status["hosts"]
                        if host["id"] == status["host_id"]]
            since, known = first.setdefault(life.number, (status["t"], identity))
            if any(since < restart < status["asked"] for restart in restarts[life.number]):
                verdict.expect(identity == known, life, "was", known, "and is", identity)


def leases_are_kept(history: History, verdict: Verdict) -> None:
    for answer in history["released"] + history["offer_answer"] + history["published"]:
        verdict.forbid(answer["outcome"] == "refused", "its own holder was refused:", answer)
    restarts = _restarts(history)
    verdict.evidence = sum(
        any(hold.granted < restart < hold.released < hold.life.down
            for restart in restarts[hold.life.number]) for hold in history.all_holds())
