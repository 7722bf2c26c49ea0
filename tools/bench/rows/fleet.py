"""The rows on the largest fleet: 2,000 hosts with 300,000 leases, and 2,000 on the densest."""

from collections.abc import Callable

from . import usual
from .row import Json, Row, Run

START = 40
LEASES = "--hosts 2000 --leases 300000 --densest 2000"
FLEET = f"{LEASES} --settle {START}"
RECOVERY = 15


def starts(run: Run) -> str:
    begin = min(line["at"] for line in run.workload if line.get("tag") == "start")
    count = run.tag("start")["requests"]
    requests = sum(run.count_since(begin, counter) for counter in ("reads", "writes"))
    return (f"{usual.waits('start')(run)}; with the idle traffic, each took "
            f"{run.mib_since(begin) * 1024 / count:.0f} KiB and {requests / count:.1f} requests")


def everybody_boots(lines: list[Json]) -> None:
    hosts = lines[0]["hosts"]
    lines[0].update(down=list(range(hosts)), duration=60)
    lines[1:] = [{"at": 1 + host / hosts, "do": "start_host", "hosts": [host * 7919 % hosts]}
                 for host in range(hosts)]


def trouble(length: float, stalls: bool) -> Callable[[list[Json]], None]:
    """Stalls every array or triples the rate, and tags what comes after the time to recover."""
    def edit(lines: list[Json]) -> None:
        for line in lines:
            if line.get("tag") == "start":
                line["tag"] = "after" if line["at"] >= START + length + RECOVERY else "during"
        if stalls:
            lines.append({"at": START, "do": "stall", "disks": "all", "for": length})
            return
        early = [line for line in lines[1:] if START <= line["at"] < START + length]
        lines += [line | {"at": START + (line["at"] + copy * length / 3) % length,
                          "leases": [f"{name}-{copy}" for name in line["leases"]]}
                  for copy in (1, 2) for line in early]
    return edit


ROWS = {
    "fleet-starts": Row([f"starts {FLEET} --length 15"], starts),
    "fleet-five-minutes": Row([f"starts {FLEET} --length 300"], starts),
    "fleet-batch": Row([f"starts {FLEET} --names 150 --rate 2 --length 15"], usual.waits("start")),
    "fleet-boot": Row(["idle --hosts 2000 --leases 0"], usual.joins, everybody_boots),
    "fleet-cold-start": Row([f"cold-start {LEASES} --length 60"], usual.last_grant("cold-start")),
    "fleet-stall": Row([f"starts {FLEET} --length 55"], usual.stall, trouble(30, stalls=True)),
    "fleet-overload": Row([f"starts {FLEET} --length 35"], usual.stall, trouble(10, stalls=False)),
    "fleet-storm": usual.failover_row(39.1, f"storm {FLEET} --length 44"),
    "fleet-main": usual.failover_row(
        39.1, f"storm {FLEET} --length 55",
        f"starts --hosts 2000 --leases 0 --settle {START} --length 50"),
    "fleet-40": usual.failover_row(
        41.1, f"storm {FLEET} --victims 40 --victim-leases 6000 --racers 3 --length 46"),
    "fleet-half": usual.failover_row(
        58.1, f"storm --hosts 2000 --leases 150000 --densest 2000 --settle {START}"
              " --victims 1000 --victim-leases 150000 --racers 1 --length 70"),
    "dense-starts": Row(["starts --hosts 200 --leases 200000 --settle 20 --length 15 --rate 1000"],
                        starts),
    "dense-lone": Row(["lone --leases 800000 --settle 120 --length 15"], usual.waits("lone")),
}
