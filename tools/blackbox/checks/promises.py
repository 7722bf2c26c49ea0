"""Every promise in docs/dev/black-box.md: its name, what counts as evidence, and its check."""

from collections.abc import Callable, Iterable

from ..record import Event
from . import (answers, handover, health, kernel, leaders, outcomes, restarts, safety, shares,
               stand_in, states, timing)
from .history import History, Verdict

PROMISES: dict[str, tuple[str, Callable[[History, Verdict], None]]] = {
    "one-holder": ("changes of holder", safety.one_holder),
    "generations": ("changes of holder", safety.rising_generations),
    "no-interleaving": ("changes of writer", safety.no_interleaving),
    "drain": ("writes that outlived their holder", safety.late_writes),
    "reset-first": ("takeovers", safety.reset_first),
    "fence-time": ("takeovers and reuses of an ID", safety.after_the_deadline),
    "drain-time": ("takeovers that need a drain", safety.drains_take_their_time),
    "reservations": ("heirs", safety.reservations),
    "one-leader": ("changes of leader", safety.one_leader),
    "leaders-writes": ("writes that outlived their leader", safety.leaders_writes),
    "majority": ("acquires without a majority", safety.majority),
    "minority": ("acquires with disks down", outcomes.as_expected("minority")),
    "host-ids": ("reuses of an ID", safety.distinct_ids),
    "stall": ("stalled hosts", timing.stalls),
    "cut": ("hosts that were cut off", timing.cuts),
    "lost-answers": ("hosts that were cut off", timing.lost_answers),
    "held-writes": ("stalled hosts", timing.held_writes),
    "slow-disks": ("hosts on slow disks", timing.slow_disks),
    "narrow-disks": ("hosts on narrow disks", timing.narrow_disks),
    "hang": ("hung hosts", timing.hangs),
    "failover": ("timed takeovers", timing.failover),
    "failover-minority": ("timed takeovers", timing.minority_failover),
    "failover-unanswered": ("timed takeovers", timing.unanswered_failover),
    "slow-failover": ("timed takeovers", health.slow_failover),
    "lone-survivor": ("takeovers", outcomes.as_expected("lone-survivor")),
    "storms": ("takeovers and waiters", timing.storms),
    "watchdog": ("resets", timing.reset_by_the_deadline),
    "expiry": ("holders at an expiry", timing.expiry),
    "needless-resets": ("resets", timing.no_needless_resets),
    "killed-at-expiry": ("holders", timing.killed_at_expiry),
    "loss-notice": ("holders", timing.warned_in_time),
    "forked-holders": ("successors", safety.forked_holders),
    "cgroup-holders": ("successors", safety.followed_by_cgroup),
    "marked-holders": ("successors", safety.followed_by_mark),
    "dead-holders": ("successors", safety.dead_holders),
    "kernel-writes": ("successors", safety.kernel_writes),
    "released-writes": ("releases and offers", kernel.released_writes),
    "bystanders": ("releases beside a stalled device", kernel.bystanders),
    "fresh-pages": ("stale pages", kernel.fresh_pages),
    "handover": ("generations presented", handover.presented_once),
    "offer-keeps": ("requests during an offer", handover.nobody_cuts_in),
    "outdated": ("late presenters", handover.outdated_is_final),
    "taken-once": ("presenters after a dead one", outcomes.as_expected("taken-once")),
    "offers-end": ("requests", outcomes.as_expected("offers-end")),
    "later-grants": ("successors", handover.later_grants_stand),
    "forgetting": ("successions across a loss", safety.forgotten_grants),
    "catching-up": ("disks that forgot", timing.catching_up),
    "blank-disks": ("looks", outcomes.blank_disks),
    "early-repair": ("repairs", outcomes.early_repairs),
    "bad-sectors": ("leases and looks", outcomes.bad_sectors),
    "foreign-disks": ("looks", outcomes.foreign_disks),
    "health": ("looks", health.sick_disks_are_shown),
    "unshared": ("requests and looks", health.snapshots_grant_nothing),
    "recovery": ("leases taken at the end", timing.recovery),
    "no-crashes": ("boots and clients", timing.no_crashes),
    "status-leases": ("leases shown", answers.status_of_leases),
    "who": ("leases shown", answers.who),
    "lease-states": ("looks before a late write", states.lease_states),
    "holder-pids": ("holders shown", states.holders_processes),
    "frozen-winners": ("leases shown", answers.frozen_winners),
    "status-hosts": ("hosts shown dead", answers.status_of_hosts),
    "named-holder": ("refusals", answers.refusals_name_the_holder),
    "no-earlier-holder": ("holders named", answers.no_earlier_holder),
    "waits": ("waits that ended", answers.waits),
    "no-starvation": ("waiters amid hogs", outcomes.as_expected("no-starvation")),
    "own-releases": ("releases by others", answers.only_the_holder_releases),
    "bad-requests": ("bad requests", answers.bad_requests),
    "resume": ("hosts whose daemons were restarted", timing.restarts),
    "upgrade": ("upgrades", restarts.upgrades),
    "same-identity": ("statuses after a restart", restarts.same_identity),
    "kept-leases": ("releases after a restart", restarts.leases_are_kept),
    "kept-offers": ("presenters after restarts", outcomes.as_expected("kept-offers")),
    "no-orphans": ("leases taken after restarts", outcomes.as_expected("no-orphans")),
    "readers-or-writer": ("changes between the two", shares.readers_or_a_writer),
    "share-generations": ("pairs of grants", shares.share_generations),
    "sharing": ("requests beside a reader", outcomes.as_expected("sharing")),
    "writers-turn": ("writers amid readers", outcomes.as_expected("writers-turn")),
    "share-handover": ("shares presented", shares.share_handover),
    "status-readers": ("readers shown", shares.readers_are_shown),
    "all-or-none": ("leases in contests", outcomes.as_expected("all-or-none")),
    "values": ("values read", leaders.values_match_terms),
    "fresh-values": ("values shown", leaders.values_are_fresh),
    "watch-order": ("changes heard", leaders.watches_keep_order),
    "watches": ("changes due to be heard", leaders.watches_hear),
    "time-left": ("leaders that asked", leaders.time_left_is_sure),
    "python": ("campaigns", outcomes.as_expected("python")),
    "status-from-disks": ("leases shown", answers.status_from_the_disks),
    "maintenance": ("hosts and leases", outcomes.maintenance),
    "disk-keeps": ("writers", stand_in.acknowledged_writes),
    "disk-stalls": ("stalls and crashes", stand_in.stalls_hold_writes),
}
NEED_TRAPS = ["reservations", "minority", "cut", "lost-answers", "lone-survivor",
              "killed-at-expiry", "loss-notice", "kernel-writes", "taken-once", "offers-end",
              "later-grants", "bad-sectors", "foreign-disks", "no-starvation", "held-writes",
              "slow-disks", "slow-failover", "health", "unshared", "narrow-disks", "storms",
              "released-writes", "bystanders", "fresh-pages", "early-repair"]


def judge(events: Iterable[Event]) -> dict[str, Verdict]:
    history = History(events)
    verdicts = {name: Verdict(skipped=name in NEED_TRAPS and not history.run["traps"])
                for name in PROMISES}
    for name, (_, check) in PROMISES.items():
        check(history, verdicts[name])
    return verdicts


def report(verdicts: dict[str, Verdict]) -> bool:
    """Prints a line for each promise. Returns whether all were put to the test, and held."""
    for name, verdict in verdicts.items():
        word = ("BROKEN" if verdict.breaches else "held" if verdict.evidence else
                "skipped" if verdict.skipped else "UNTESTED")
        remark = f", {verdict.remark}" if verdict.remark else ""
        print(f"{word:9}{name:20}{verdict.evidence:8,} {PROMISES[name][0]}{remark}")
        for breach in verdict.breaches[:3]:
            print(f"           {breach}")
        if len(verdict.breaches) > 3:
            print(f"           and {len(verdict.breaches) - 3} more")
    return all((verdict.evidence or verdict.skipped) and not verdict.breaches
               for verdict in verdicts.values())
