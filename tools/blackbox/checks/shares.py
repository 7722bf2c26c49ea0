"""Leases that have readers."""

import bisect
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
    statuses = sorted(itertools.chain(full_statuses(history), sound_outside_statuses(history),
                                      history["who"]), key=lambda status: float(status["asked"]))
    asked = [status["asked"] for status in statuses]
    for share in _shares(history):
        end = share.stands_until
        for status in statuses[bisect.bisect(asked, share.granted):bisect.bisect(asked, end)]:
            if status["t"] < end and share.lease in (status["named"] or [share.lease]):
                shown = [reader for lease in status["leases"] if lease["name"] == share.lease
                         for reader in lease.get("readers", []) + lease.get("claimants", [])]
                verdict.expect(any(names(reader, share) for reader in shown),
                               share, "was not shown to", status["boot"], status["t"])
