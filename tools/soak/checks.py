"""The soak's checks, and their limits."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from statistics import mean, median

from .plan import LEASES_PER_HOST, Json, Plan, calm_tag
from .record import Record, Verdict
from .repairs import judge_repairs
from .resets import judge_resets

# From the first third of the calms to the last third.
MOST_MEAN_GROWTH_KIB = {"daemons": 256, "busy daemons": 512, "feeders": 16}
MOST_GROWTH_KIB = 2048
MOST_WAIT_GROWTH = {"p50": 1.25, "p99": 2}


def thirds(series: Sequence[float]) -> tuple[float, float]:
    """The medians of the first and the last third."""
    count = max(1, len(series) // 3)
    return median(series[:count]), median(series[-count:])


def promises(record: Record) -> Verdict:
    verdict = record.report["verdict"]
    failures = [] if verdict["held"] else ["a promise broke: see lab.log"]
    failures += [f"not judged: {each}" for each in verdict["promises"] if not each["judged"]]
    if verdict["late_writes"]:
        failures.append(f"{verdict['late_writes']} image writes landed after a takeover")
    failures += [line.strip() for line in record.log
                 if " on host " in line and "exited with status" in line]
    grants = sum(tag["granted"] for tag in record.report["tags"].values())
    return [f"{grants} grants and {record.report['image_writes']} image writes"], failures


def recovery(plan: Plan, record: Record) -> Verdict:
    """Each calm must begin as the first did, or flat figures would prove nothing."""
    history = record.history
    ends = {(end["lease"], end["generation"]): end["t"] for end in history["ended"]}
    downs = {(down["host"], down["boot"]): down["t"] for down in history["down"]}
    holdings = [(grant["t"], min(ends.get((grant["lease"], grant["generation"]), math.inf),
                                 downs.get((grant["host"], grant["boot"]), math.inf)))
                for grant in history["result"] if grant["outcome"] == "granted"]
    wanted = LEASES_PER_HOST * plan.hosts
    held = [sum(a <= start and end <= b for a, b in holdings) for start, end in plan.calms]
    return ([f"leases held through each calm: at least {min(held)} of {wanted}"],
            [f"{count} leases were held through calm {index}"
             for index, count in enumerate(held) if count != wanted])


def waits(plan: Plan, record: Record) -> Verdict:
    tags = [record.report["tags"][calm_tag(index)] for index in range(len(plan.calms))]
    figures = [f"{sum(tag['requests'] for tag in tags)} requests in calms"]
    failures = [f"{missed} requests in calm {index} were neither granted nor busy"
                for index, tag in enumerate(tags)
                if (missed := tag["requests"] - tag["granted"] - tag["busy"])]
    for rank, most in MOST_WAIT_GROWTH.items():
        series = [1000 * (tag["answer_wait"][rank] or math.inf) for tag in tags]
        first, last = thirds(series)
        figures.append(f"{rank} from {first:.2f} to {last:.2f} ms: {_listed(series, '.1f')}")
        if last > most * first:
            failures.append(f"{rank} grew more than {most} times")
    return figures, failures


def _listed(series: Sequence[float], form: str) -> str:
    return " ".join(format(value, form) for value in series)


def _floors(plan: Plan, samples: list[Json], field: str) -> dict[tuple[str, int], list[float]]:
    """For each process that lived throughout, its least in each calm, when buffers are idle."""
    least: dict[tuple[str, int, int], dict[int, float]] = defaultdict(dict)
    for index, (start, end) in enumerate(plan.calms):
        for sample in (sample for sample in samples if start <= sample["t"] <= end):
            for each in sample["processes"]:
                seen = least[each["program"], each["host"], each["pid"]]
                seen[index] = min(seen.get(index, math.inf), each[field])
    return {(program, host): list(seen.values()) for (program, host, _), seen in least.items()
            if len(seen) == len(plan.calms)}


def _flat(plan: Plan, samples: list[Json], field: str, most_on_average: Callable[[str], float],
          most: float) -> Verdict:
    floors = _floors(plan, samples, field)
    figures: list[str] = []
    failures = [f"the {program} of host {host} did not live throughout" for host in plan.veterans
                for program in ("daemon", "feeder") if (program, host) not in floors]
    for name, program, hosts in (("daemons", "daemon", range(plan.hosts)),
                                 ("busy daemons", "daemon", plan.busy),
                                 ("feeders", "feeder", range(plan.hosts))):
        group = {host: floors[program, host] for host in hosts if (program, host) in floors}
        if not group:
            continue
        means = [mean(calm) for calm in zip(*group.values())]
        first, last = thirds(means)
        growth = {host: b - a for host, (a, b) in zip(group, map(thirds, group.values()))}
        worst = max(growth, key=growth.__getitem__)
        figures.append(f"{len(group)} {name}, from {first:.1f} to {last:.1f} on average and by "
                       f"{growth[worst]:+.0f} at most: {_listed(means, '.0f')}")
        if last - first > most_on_average(name):
            failures.append(f"the {name} grew by more than {most_on_average(name)} on average")
        if growth[worst] > most:
            failures.append(f"the {program} of host {worst} grew by more than {most}")
    peak = max((each[field] for sample in samples for each in sample["processes"]), default=0)
    return [*figures, f"the most in any sample: {peak}"], failures


def judge(plan: Plan, record: Record, samples: list[Json]) -> dict[str, Verdict]:
    return {"promises": promises(record),
            "resets": judge_resets(record),
            "repairs": judge_repairs(record),
            "recovery": recovery(plan, record),
            "memory (KiB)": _flat(plan, samples, "kib", MOST_MEAN_GROWTH_KIB.__getitem__,
                                  MOST_GROWTH_KIB),
            "descriptors": _flat(plan, samples, "files", lambda _: 0, 0),
            "waits": waits(plan, record)}
