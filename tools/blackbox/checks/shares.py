"""Leases that have readers."""

import itertools

from .answers import full_statuses, names, sound_outside_statuses
from .history import History, Hold, Verdict
from .outcomes import as_expected


def _shares(history: History) -> list[Hold]:
    return [hold for hold in history.all_holds() if hold.shared]


def readers_or_a_writer(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if old.shared or new.shared:
            verdict.expect(old.until <= new.granted, old, "overlaps", new)


def share_generations(history: History, verdict: Verdict) -> None:
    for old, new in history.successions():
        if old.shared or new.shared:
            verdict.expect(old.generation < new.generation, old, "came before", new)
    by_host = sorted(_shares(history), key=lambda hold: (hold.lease, hold.life.number))
    for old, new in itertools.pairwise(by_host):
        if old.lease == new.lease and old.life is new.life and new.granted < old.until:
            verdict.expect(old.generation == new.generation, old, "differs from", new)


def share_handover(history: History, verdict: Verdict) -> None:
    as_expected("share-handover")(history, verdict)
    for old, new in history.successions():
        if new.shared and new.presents:
            verdict.expect(old.generation < new.presents, new, "presented", new.presents,
                           "after", old)


def readers_are_shown(history: History, verdict: Verdict) -> None:
    shares = _shares(history)
    for status in itertools.chain(full_statuses(history), sound_outside_statuses(history),
                                  history["who"]):
        shown = {lease["name"]: lease.get("readers", []) + lease.get("claimants", [])
                 for lease in status["leases"]}
        for share in shares:
            if (share.granted < status["asked"] and status["t"] < share.stands_until
                    and share.lease in (status["named"] or [share.lease])):
                verdict.expect(any(names(reader, share) for reader in shown.get(share.lease, [])),
                               share, "was not shown to", status["boot"], status["t"])
