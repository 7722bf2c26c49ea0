"""Whole fleets of real processes, each with one plain fault. They need a machine of their own."""

from lab import at
from simulated import fleet, images_on, names_beside_array_2, open_bug, play


def load(hosts, each, over):
    names = images_on(0, hosts * each)
    return [at(round(over * host / hosts, 3), "acquire", hosts=[host], wait=30, tag="load",
               leases=names[host * each:(host + 1) * each]) for host in range(hosts)]


def run(bin_dir, folder, cluster, events):
    report = play(bin_dir / "tenure-lab", folder, cluster, events)
    if report["resets"]:
        raise RuntimeError(f"no open bug excuses a reset: {report['resets']}")
    return report["tags"]


@open_bug("K811: the load feeds on itself")
def test_the_loss_of_an_array_stops_no_load_that_the_fleet_was_carrying(bin_dir, tmp_path):
    late = names_beside_array_2(range(720), 200, 55, 65, "late")
    tags = run(bin_dir, tmp_path, fleet(800, 100), [
        *load(800, 10, 4),
        at(5, "slow", disks="all", for_=1000, latency_ms=5, jitter_ms=2, iops=10000, mib_s=200),
        at(15, "kill_disk", disks=[2]), *names_beside_array_2(range(720), 200, 5, 55, "early"),
        *late, *names_beside_array_2(range(720), 200, 65, 95, "last")])
    assert tags["late"]["granted"] == len(late)


@open_bug("K814: a stall leaves every host with a gap", strict=False)
def test_a_stall_beside_a_dead_array_gets_no_free_lease_refused(bin_dir, tmp_path):
    """At 800 hosts it is a few of 18,000, so a run may have none."""
    asks = names_beside_array_2(range(720), 200, 100, 190, "free")
    tags = run(bin_dir, tmp_path, fleet(800, 225), [
        *load(800, 150, 25), at(50, "kill_disk", disks=[2]),
        *names_beside_array_2(range(720), 200, 42, 100, "before"),
        at(100, "stall", disks=[0, 1], for_=15), at(120, "kill_host", hosts=[799]), *asks])
    assert tags["free"]["granted"] == len(asks)


@open_bug("K815: the arrays and the processors are full for minutes")
def test_two_thousand_hosts_have_their_leases_two_minutes_after_a_power_loss(bin_dir, tmp_path):
    held = load(2000, 150, 85)
    everyone = list(range(2000))
    again = [{**ask, "at": 115.001, "wait": 200, "tag": "again"} for ask in held]
    tags = run(bin_dir, tmp_path, fleet(2000, 320), [
        *held, at(105, "kill_host", hosts=everyone), at(115, "start_host", hosts=everyone), *again])
    assert tags["again"]["granted"] == 300_000 and tags["again"]["wait"]["worst"] <= 120
