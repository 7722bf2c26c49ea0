"""The rows in which the whole fleet wants more at once than the arrays can serve."""

from . import fleet, usual
from .row import Json, Row, Run

PROMPT = 0.1
RACE = 55
# In seconds from the death. The last begins just before the racers' waits end.
PERIODS = {"asking": 0, "waiting": 5, "takeover": 35, "losing": 40, "refusals": RACE - 1}
OVERLOAD = 60
RECOVERY = 5
CALM = 5
KEPT_SHARE = 0.8


def p99(run: Run, name: str) -> float:
    tag = run.tag(name)
    return float("inf") if tag["no_result"] else float(tag["answer_wait"]["p99"])


def death_in(lines: list[Json]) -> float:
    return float(next(line["at"] for line in lines if line.get("do") == "kill_host"))


def spare_the_victim(lines: list[Json]) -> None:
    """A lease that it took as it died would be one more that nobody asks for."""
    victims = next(line["hosts"] for line in lines if line.get("do") == "kill_host")
    lines[:] = [line for line in lines
                if line.get("tag") not in ("start", "churn") or line["hosts"] != victims]


def late_failover(run: Run, limit: float) -> list[str]:
    failovers = run.report["failovers"]
    late = failovers["leases_not_held_again"] or failovers["worst"] > limit
    return (["failover"] if late else []) + (["no reset"] if run.report["resets"] else [])


def racers(size: str, start: int) -> Row:
    """All race for a dead host's leases, and 1,000 other acquires a second go on."""
    def edit(lines: list[Json]) -> None:
        spare_the_victim(lines)
        death = death_in(lines)
        for line in lines:
            if line.get("tag") == "start":
                line["tag"] = [name for name, at in PERIODS.items() if line["at"] >= death + at][-1]

    def show(run: Run) -> str:
        waits = ", ".join(f"{name} {p99(run, name) * 1000:.0f}" for name in PERIODS)
        return f"{usual.failover(run)}; the others' p99, ms: {waits}"

    def misses(run: Run) -> list[str]:
        return late_failover(run, 39.1) + [name for name in PERIODS if p99(run, name) > PROMPT]

    hosts = " ".join(size.split()[:2])
    return Row([f"storm {size} --settle {start} --length {RACE}",
                f"starts {hosts} --leases 0 --rate 1000 --settle {start} --length {RACE + 1}"],
               show, edit, misses)


def overload(size: str, start: int, highest: int) -> Row:
    """Three times the highest rate that has the usual waits, as a host dies. Then a third of it."""
    end = start + OVERLOAD

    def edit(lines: list[Json]) -> None:
        spare_the_victim(lines)
        starts = [line for line in lines if line.get("tag") == "start"]
        lines[:] = [line for line in lines if line.get("tag") != "start"]
        for number, line in enumerate(starts):
            at = line["at"]
            line["tag"] = "during" if at < end else "easing" if at < end + RECOVERY else "after"
            if at < end or number % 9 == 0:
                lines.append(line)

    def rate(run: Run) -> float:
        return float(run.tag("during")["granted"] / OVERLOAD)

    def show(run: Run) -> str:
        return f"{usual.failover(run)}; {rate(run):.0f} granted a second; {usual.stall(run)}"

    def misses(run: Run) -> list[str]:
        return (late_failover(run, 45) + (["grants"] if rate(run) < KEPT_SHARE * highest else []) +
                (["recovery"] if p99(run, "after") > PROMPT / 2 else []))

    hosts = " ".join(size.split()[:2])
    return Row([f"storm {size} --settle {start} --racers 3 --length {OVERLOAD + RECOVERY + CALM}",
                f"starts {hosts} --leases 0 --rate {3 * highest} --wait 2 --settle {start}"
                f" --length {OVERLOAD + RECOVERY + CALM}"], show, edit, misses)


def narrow(lines: list[Json]) -> None:
    spare_the_victim(lines)
    lines.append({"at": death_in(lines), "do": "slow", "disks": "all", "for": 1000,
                  "latency_ms": 0.5, "jitter_ms": 0.2, "iops": 6250, "mib_s": 42})


def slow_turns(run: Run) -> list[str]:
    late = run.report["release_to_grant"]["p99"] > PROMPT
    return usual.starvation(run) + (["release to grant"] if late else [])


USUAL = "--hosts 800 --leases 120000"
ROWS = {
    "racers": racers(USUAL, usual.START),
    "fleet-racers": racers(fleet.LEASES, fleet.START),
    "tripled": overload(USUAL, usual.START, 1200),
    "fleet-tripled": overload(fleet.LEASES, fleet.START, 3000),
    "narrow-cache": Row(["storm --hosts 1000 --settle 20 --length 68",
                         "churn --hosts 1000 --leases 0 --settle 20 --length 66 --rate 1250"],
                        lambda run: f"{usual.failover(run)}; churn: {usual.waits('churn')(run)}",
                        narrow, lambda run: late_failover(run, 60)),
    "hot-turns": Row(["hot --settle 12 --length 8"], usual.hot, misses=slow_turns),
}
