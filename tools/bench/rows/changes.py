"""The rows in which the disks or the release change under load, and nobody may notice."""

import re

from . import usual
from .row import Json, Row, Run
from .usual import HELD, START

LONGEST_CHANGE = 120
LONGEST_P99 = 0.1
RELOADS_A_SECOND = 10
TIME_TO_RAISE = 40


def durations(run: Run) -> list[tuple[str, float]]:
    return [(what, float(took)) for what, took
            in re.findall(r"line \d+ has done (.+) in ([\d.]+) s", run.log)]


def show(run: Run) -> str:
    took = ", ".join(f"{what} {seconds:.0f} s" for what, seconds in durations(run))
    return f"{took or 'no change ended'}; churn: {usual.waits('churn')(run)}"


def misses(run: Run) -> list[str]:
    churn, took = run.tag("churn"), [seconds for _, seconds in durations(run)]
    asked = sum(len(line.get("disks", [0])) for line in run.workload[1:]
                if line["do"] in ("grow", "shrink", "replace_disk", "raise_level"))
    held = {"no reset": not run.report["resets"],
            f"each change in {LONGEST_CHANGE} s":
                len(took) == asked and max(took, default=0) < LONGEST_CHANGE,
            "every reload": "tenure restart exited" not in run.log,
            "no failure": not any(churn[key] for key in ("timeout", "unavailable")),
            "p99": churn["answer_wait"]["p99"] < LONGEST_P99}
    return [target for target, met in held.items() if not met]


def under_churn(length: int, spares: Json, *events: Json) -> Row:
    """The lab gives each command once the one before has ended."""
    def edit(lines: list[Json]) -> None:
        lines[0].update(spares)
        lines += [event | {"at": START + 2} for event in events]
    return Row([f"churn {HELD} --rate 200 --length {length}"], show, edit, misses)


def reload_every_host(lines: list[Json]) -> None:
    ends = START + 2 + lines[0]["hosts"] / RELOADS_A_SECOND
    lines += [{"at": START + 2 + host / RELOADS_A_SECOND, "do": "upgrade_host", "hosts": [host]}
              for host in range(lines[0]["hosts"])]
    lines.append({"at": ends + 10, "do": "raise_level"})
    lines[0]["duration"] = end = ends + 10 + TIME_TO_RAISE
    lines[1:] = [line for line in lines[1:] if line["at"] < end - 5]


GROW, SHRINK = {"do": "grow"}, {"do": "shrink"}
REPLACE = {"do": "replace_disk", "disks": [0, 1, 2]}
ROWS = {
    "resize": under_churn(2 * LONGEST_CHANGE, {"spare_disks": 2}, GROW, SHRINK),
    "replace": under_churn(3 * LONGEST_CHANGE, {"spare_luns": True}, REPLACE),
    "new-disks": under_churn(5 * LONGEST_CHANGE, {"spare_disks": 2, "spare_luns": True},
                             GROW, SHRINK, REPLACE),
    "upgrade": Row([f"churn {HELD} --rate 200 --length 260"], show, reload_every_host, misses),
}
