"""The rows on sick arrays, and their targets. None may reset a host."""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from .row import MIB, Json, Row, Run


@dataclass
class Figure:
    name: str
    text: str
    met: bool


Target = Callable[[Run], Figure]


def first(run: Run, **fields: object) -> Json:
    return next(line for line in run.workload[1:] if fields.items() <= line.items())


def at_most(name: str, seconds: float, limit: float) -> Figure:
    took = "never" if seconds == inf else f"{seconds:.4g} s"
    return Figure(name, f"{name} {took} (at most {limit:.4g})", seconds <= limit)


def failover_time(run: Run) -> float:
    """From the death until the last lease that was asked for is held again."""
    race = first(run, tag="failover")
    if run.tag("failover")["granted"] < len(race["leases"]):
        return inf
    [victim] = first(run, do="kill_host")["hosts"]
    return float(next(each["seconds"] for each in run.report["failovers"]["each"]
                      if each["host"] == victim))


def failover_by_latency(run: Run) -> Figure:
    """The victim's images are on disk 1."""
    slow = next(line for line in run.workload[1:] if line["do"] == "slow" and 1 in line["disks"])
    latency = (slow.get("latency_ms", 0) + slow.get("jitter_ms", 0) / 2) / 1000
    lacks_a_disk = any(line["do"] in ("stall", "kill_disk") for line in run.workload[1:])
    # The second ballot is as slow as the first.
    ripening = (TIME_TO_RIPEN + 25 * latency + 1) * lacks_a_disk
    return at_most("failover", failover_time(run),
                   run.report["cluster"]["fence"] + 5 + 25 * latency + ripening)


def failover_in_a_minute(run: Run) -> Figure:
    return at_most("failover", failover_time(run), 60)


def all_granted(name: str) -> Target:
    def target(run: Run) -> Figure:
        tag = run.tag(name)
        return Figure(f"grants {name}", f"{name}: {tag['granted']} of {tag['requests']} granted",
                      tag["granted"] == tag["requests"])
    return target


def p99(name: str, limit: float, in_every_5s: bool = True) -> Target:
    def target(run: Run) -> Figure:
        tag = run.tag(name)
        seconds = tag["worst_p99_in_5s"] if in_every_5s else tag["answer_wait"]["p99"]
        figure = at_most(f"p99 {name}", inf if seconds is None else seconds, limit)
        if tag["granted"] == tag["requests"]:
            return figure
        return Figure(figure.name, f"{figure.text}, {all_granted(name)(run).text}", False)
    return target


def joins_in_two_minutes(run: Run) -> Figure:
    joins = run.report["joins"]
    return at_most("joins", inf if joins["never_joined"] else joins["worst"], 120)


def hears_of_releases(run: Run) -> Figure:
    gaps = run.report["release_to_grant"]
    releases = sum(line["do"] == "release" for line in run.workload[1:])
    return at_most("release to grant", gaps["worst"] if gaps["count"] == releases else inf, 1)


def utilisation(run: Run, slow: Json, start: float, end: float) -> float:
    """The mean share of the scarcer of their two limits that the slowed disks used."""
    def share(series: Json, counters: list[str], limit: float) -> float:
        total = sum(count for counter in counters
                    for t, count in zip(series["t"], series[counter]) if start < t <= end)
        return float(total) / (end - start) / limit

    all_series = [run.report["io"][disk]["series"] for disk in slow["disks"]]
    return sum(max(share(series, ["reads", "writes"], slow["iops"]),
                   share(series, ["read_bytes", "written_bytes"], slow["mib_s"] * MIB))
               for series in all_series) / len(all_series)


def spare_capacity_used(run: Run) -> Figure:
    """What the load adds to the idle hosts' traffic, in its first minute, which has no fault."""
    slow, loaded, fault = first(run, do="slow"), first(run, tag="during"), first(run, do="cut")
    idle = utilisation(run, slow, loaded["at"] - 40, loaded["at"])
    busy = utilisation(run, slow, fault["at"] - 40, fault["at"])
    share = (busy - idle) / (1 - idle) if idle < 1 else 0
    granted = run.tag("during")["granted"]
    return Figure("spare capacity",
                  f"idle hosts use {idle:.0%}, and acquires {share:.0%} of the rest (at least 25%),"
                  f" for {granted / slow['for']:.1f} grants a second",
                  share >= 0.25 and granted > 0)


def row(generators: list[str], *targets: Target) -> Row:
    def misses(run: Run) -> list[str]:
        missed = [figure.name for target in targets if not (figure := target(run)).met]
        return missed + (["no reset"] if run.report["resets"] else [])

    return Row(generators, lambda run: "; ".join(target(run).text for target in targets),
               misses=misses)


TIME_TO_RIPEN = 3  # Each grant takes this long while its host lacks a disk.
RECOVERS = p99("after", 0.1)
ROWS = {
    **{trouble: row([f"sick-failover --trouble {trouble}"], failover_by_latency, RECOVERS)
       for trouble in ["narrow", "two-slow", "one-slow", "slow-writes"]},
    "one-away": row(["sick-failover --trouble one-away --rate 200"], failover_by_latency, RECOVERS),
    **{trouble: row([f"sick-failover --trouble {trouble}"], failover_in_a_minute, RECOVERS)
       for trouble in ["one-narrow", "slow-then-away", "slow-restarts", "flapping",
                       "narrow-restart"]},
    "starved": row(["starved"], spare_capacity_used, RECOVERS),
    "starved-quick": row(["starved --starved-ms 0.5"], spare_capacity_used, RECOVERS),
    **{f"steady-{trouble}": row([f"steady --trouble {trouble}"],
                                p99("during", TIME_TO_RIPEN + 0.1), RECOVERS)
       for trouble in ["pause", "absence", "repair", "split"]},
    "slow-boot": row(["boot --trouble two-slow --length 130"], joins_in_two_minutes),
    "dense-failover": row(["storm --leases 240000 --victim-leases 300 --racers 1 --settle 25"
                           " --length 75"], failover_in_a_minute),
    "dense-victim": row(["sick-failover --trouble one-slow --victim-leases 2000 --racers 1"],
                        failover_by_latency, all_granted("during")),
    "hot-split": row(["hot --trouble split --names 1 --racers 1 --rate 0.2 --hold 0.05 --wait 30"
                      " --length 90"], p99("hot", TIME_TO_RIPEN + 0.5, in_every_5s=False)),
    "standby": row(["standby"], hears_of_releases),
}
