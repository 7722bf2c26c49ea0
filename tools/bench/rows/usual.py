"""The rows on healthy arrays, and how to show their figures."""

from collections.abc import Callable

from .row import SETTLE, Json, Row, Run

HEADLINE_DEATH = 115
START = 12
HELD = f"--leases-each 150 --settle {START}"


def ms(spread: Json) -> str:
    if not spread["count"]:
        return "none"
    return " ".join(f"{key} {spread[key] * 1000:.2f}" for key in ("p50", "p99", "worst")) + " ms"


def waits(name: str) -> Callable[[Run], str]:
    def show(run: Run) -> str:
        tag = run.tag(name)
        others = [f"{tag[key]} {key}" for key in ("busy", "timeout", "unavailable", "no_result")
                  if tag[key]]
        refusals = f"; refusals {ms(tag['refusal_wait'])}" if tag["busy"] else ""
        spreads = f"; {ms(tag['answer_wait'])}{refusals}"
        return ", ".join([f"{tag['granted']} granted", *others]) + spreads
    return show


def failover(run: Run) -> str:
    failovers = run.report["failovers"]
    death = min(each["began"] for each in failovers["each"])
    worst = failovers["worst"] or float("inf")
    return (f"failover {worst:.2f} s (fence time + {worst - run.report['cluster']['fence']:.2f}), "
            f"{failovers['leases_not_held_again']} not held again, "
            f"most to one host {run.tag('failover')['most_grants_to_one_host']}, "
            f"{run.tag('failover')['no_result']} unanswered, "
            f"{run.mib_since(death):.0f} MiB read from the death on")


def failover_row(limit: float, *generators: str) -> Row:
    def misses(run: Run) -> list[str]:
        failovers = run.report["failovers"]
        late = failovers["leases_not_held_again"] or failovers["worst"] > limit
        return (["failover"] if late else []) + (["no reset"] if run.report["resets"] else [])

    def show(run: Run) -> str:
        beside = [f"starts: {waits('start')(run)}"] if "start" in run.report["tags"] else []
        return "; ".join([failover(run), *beside])

    return Row(list(generators), show, misses=misses)


def last_grant(name: str) -> Callable[[Run], str]:
    def show(run: Run) -> str:
        tag = run.tag(name)
        return (f"{tag['granted']} of {tag['requests']} granted, the last after "
                f"{tag['wait']['worst']:.2f} s")
    return show


def joins(run: Run) -> str:
    return f"joins {ms(run.report['joins'])}, {run.report['joins']['never_joined']} never"


def idle(run: Run) -> str:
    since = run.start + 4
    mib = run.mib_since(since) + run.mib_since(since, "written_bytes")
    return f"{mib / (run.report['cluster']['duration'] - since):.2f} MiB/s a disk; {run.daemons}"


def hot(run: Run) -> str:
    return f"{waits('hot')(run)}; release to grant {ms(run.report['release_to_grant'])}"


def starvation(run: Run) -> list[str]:
    tag = run.tag("hot")
    return [] if tag["granted"] == tag["requests"] else ["no starvation"]


def handover(run: Run) -> str:
    found = run.report["handovers"]
    return (f"{found['wait']['count']} handovers {ms(found['wait'])}, {found['failed']} failed, "
            f"{found.get('cut_in')} cut in")


def stall(run: Run) -> str:
    return "; ".join(f"{name}: {waits(name)(run)}" for name in ("during", "after"))


def restart(run: Run) -> str:
    found = run.report["restarts"]
    return (f"{found['count']} of {run.report['cluster']['hosts']} daemons resumed, from the kill "
            f"{ms(found)}; {found['leases_held']} leases held, {found['leases_lost']} lost, "
            f"{found['leases_confirmed']} confirmed by a rival; churn: {waits('churn')(run)}")


def headline(run: Run) -> str:
    moved = run.report["failovers"]["worst"] or float("inf")
    return (f"cold start: {last_grant('cold-start')(run)}; lone: {ms(run.tag('lone')['wait'])}; "
            f"failover: {run.tag('failover')['granted']} granted, the last after {moved:.2f} s, "
            f"{run.mib_since(HEADLINE_DEATH):.0f} MiB read")


def main_figures(run: Run) -> str:
    return (f"cold start: {last_grant('cold-start')(run)}; more: {last_grant('setup')(run)}; "
            f"lone: {waits('lone')(run)}; {handover(run)}; "
            f"{run.tag('failover')['granted']} moved in a {failover(run)}")


def two_halves(lines: list[Json]) -> None:
    """The second half of the leases is taken after the cold start. The victim has only its own."""
    victim = next(line for line in lines if line.get("tag") == "victim")["hosts"]
    lines[:] = [line for line in lines
                if line.get("tag") not in ("cold-start", "setup") or line["hosts"] != victim]
    later = [line for line in lines if line.get("tag") == "setup"]
    for number, line in enumerate(later):
        line.update(at=4 + 8 * number / len(later),
                    leases=[f"{name}-more" for name in line["leases"]])


def late_request(lines: list[Json]) -> None:
    """Has one host at a time ask for one of the victim's leases, long after its death."""
    race = next(line for line in lines if line.get("tag") == "failover")
    lines.remove(race)
    lines += [{"at": race["at"] + 62 + i / 10, "do": "acquire", "hosts": [host], "leases": [lease],
               "wait": 5, "tag": "late"}
              for i, (host, lease) in enumerate(zip(race["hosts"], race["leases"][:50]))]
    lines[0]["duration"] = lines[-1]["at"] + 1


def late_starters(lines: list[Json]) -> None:
    hosts = list(range(lines[0]["hosts"] * 3 // 8, lines[0]["hosts"]))
    lines[0].update(down=hosts, duration=15)
    lines[1:] = [{"at": 1, "do": "start_host", "hosts": hosts}]


def slow_to_a_tenth(lines: list[Json]) -> None:
    lines.append({"at": SETTLE, "do": "slow", "disks": "all", "for": 1000, "latency_ms": 0.5,
                  "jitter_ms": 0.2, "iops": 5000, "mib_s": 100})


ROWS = {
    "main": Row(["storm --leases 0 --settle 40 --length 58", "cold-start --length 14", "idle",
                 "lone --leases 0 --settle 14 --length 10",
                 "handover --leases 0 --settle 25 --length 12"], main_figures, two_halves),
    "storm": failover_row(38.5, f"storm {HELD} --length 50"),
    "storm-fast": failover_row(24.5, f"storm {HELD} --timers fast --length 30"),
    "storm-patient": failover_row(79, f"storm {HELD} --timers patient --length 85"),
    # A new host's first deadline is 24 s after it claimed its ID.
    "storm-quick": failover_row(
        10, "storm --leases-each 150 --timers quick --settle 26 --length 14",
        "starts --timers quick --leases 0 --rate 1000 --settle 24 --length 16"),
    "storm-40": failover_row(
        41.5, f"storm {HELD} --victims 40 --victim-leases 3500 --length 56"),
    "one-standby": failover_row(41.5, f"storm {HELD} --victim-leases 2000 --racers 1 --length 44"),
    "late": Row(["storm"], waits("late"), late_request),
    "cold-start": Row(["cold-start --length 10"], last_grant("cold-start")),
    "power-loss": Row(["boot --victims {hosts} --reacquire --length 86"], last_grant("reacquire")),
    "join": Row(["idle --leases 0"], joins, late_starters),
    "lone": Row([f"lone {HELD} --length 15"], waits("lone")),
    "churn": Row([f"churn {HELD} --length 15"], waits("churn")),
    "churn-paused": Row(["churn --length 15 --pause-disk 1"], waits("churn")),
    "churn-slow": Row(["churn --length 15 --slow-disk 1"], waits("churn")),
    "hot": Row(["hot --length 15"], hot, misses=starvation),
    "handover": Row([f"handover {HELD} --length 15"], handover),
    "readers": Row(["base-image --length 15"], waits("reader")),
    "restart": Row(["restart"], restart),
    "idle": Row(["idle --leases-each 150 --length 48"], idle),
    "stall": Row(["stall --stall 30"], stall),
    "tenth": Row(["storm --length 72", "churn --leases 0 --length 68"],
                 lambda run: f"{failover(run)}; churn: {waits('churn')(run)}", slow_to_a_tenth),
    # With pauses long enough for the baseline to finish each part.
    "headline": Row([f"storm --leases 0 --settle {HEADLINE_DEATH} --length 60",
                     "cold-start --length 100", "lone --leases 0 --settle 100 --length 12"],
                    headline),
}
