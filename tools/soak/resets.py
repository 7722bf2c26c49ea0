"""Which resets the timers call for. docs/dev/soak.md derives the rule."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from blackbox.timers import Timers

from .record import Record, Verdict
from .troubles import Fault, Troubles, merged, return_after

# The feeder's last feed carries a host this far past its expiry.
RESET_AFTER_EXPIRY = 0.25
# The lab logs a reset to a tenth of a second.
TIMING_ERROR = 0.1


def time_to_renew(timers: Timers) -> float:
    """What the documented ride-out leaves for a renewal, once a stall is over."""
    return timers.expiry - timers.renew - timers.stall


def hang_survived(timers: Timers, outage_so_far: float) -> float:
    """Three of the watchdog's timeouts fit in what is left of the fence time."""
    return min(timers.hang, (timers.fence - timers.renew - outage_so_far) // 3 - 1)


def cause_of(troubles: Troubles, host: int, reset: float) -> str | None:
    timers, faults = troubles.record.timers, troubles.faults(host)
    renewal_due = reset - TIMING_ERROR - RESET_AFTER_EXPIRY - timers.expiry + timers.renew
    hangs = merged((fault for fault in faults if fault.kind == "freeze_host"), gap=0)
    for outage in merged(troubles.blocked(faults), gap=time_to_renew(timers)):
        if min(outage.end, reset) - max(outage.start, renewal_due) > timers.stall:
            return "outage"
        for hang in (hang for hang in hangs if outage.start <= hang.start <= outage.end):
            survived = hang.start + hang_survived(timers, hang.start - outage.start)
            if survived < reset <= hang.end + TIMING_ERROR:
                return "hang"
    return None


def _lone_outages(troubles: Troubles) -> Iterator[tuple[int, Fault]]:
    """Each fault that by itself stopped a host's renewals, with that host."""
    for host in range(troubles.record.cluster["hosts"]):
        by_line: dict[int, list[Fault]] = defaultdict(list)
        for fault in troubles.faults(host):
            by_line[fault.line].append(fault)
        for line, faults in by_line.items():
            for span in merged(troubles.blocked(faults), gap=0):
                yield host, Fault(span.start, span.end, faults[0].kind, line)


def ridden_out(troubles: Troubles) -> list[str]:
    found: dict[str, list[Fault]] = defaultdict(list)
    grace = time_to_renew(troubles.record.timers) + 1
    for host, fault in _lone_outages(troubles):
        if troubles.is_joined(host, fault.start, fault.end + grace):
            found[fault.kind].append(fault)
    figures = []
    for kind, faults in sorted(found.items()):
        longest = max(fault.end - fault.start for fault in faults) - return_after(kind)
        figures.append(f"ridden out: {kind}: {len({fault.line for fault in faults})} faults, "
                       f"{len(faults)} times a host, for up to {longest:.1f} s")
    return figures


def missing_resets(troubles: Troubles) -> Iterator[str]:
    for host, fault in _lone_outages(troubles):
        deadline = fault.start + troubles.record.timers.fence
        if (deadline < min(fault.end, troubles.record.cluster["duration"])
                and troubles.is_joined(host, fault.start, deadline)):
            yield f"host {host} outlived a fence time of {fault}"


def judge_resets(record: Record) -> Verdict:
    troubles = Troubles(record)
    causes: Counter[str | None] = Counter()
    failures = list(missing_resets(troubles))
    for host, reset in record.resets():
        cause = cause_of(troubles, host, reset)
        causes[cause] += 1
        if cause is None:
            recent = "; ".join(str(fault) for fault in troubles.faults(host)
                               if fault.start < reset < fault.end + record.timers.fence)
            failures.append(f"host {host} was reset at {reset} s, after {recent or 'no fault'}")
    return [f"{causes.total()} resets: {causes['outage']} by an outage, {causes['hang']} by a "
            f"hang, {causes[None]} not called for", *ridden_out(troubles)], failures
