"""T864. Events that only one disk has outlive an heir that joins without that disk."""

import re

import pytest
from onlooker import SECTOR, overwrite
from small_cluster import eventually
from test_events import events, join_as, on_one_disk, restart_guests, restarted, told
from test_maintenance import QUICK, leave


@pytest.mark.parametrize("count", [1, 20], ids=["in the head", "in the ring"])
def test_an_heir_keeps_events_that_the_other_disks_forgot(cluster, count):
    guests = [f"guest-{number}" for number in range(count)]
    cluster.format(*QUICK)
    join_as(cluster, "peer", 2)
    first = join_as(cluster, "first", 1)
    copies = {name: cluster.start_of(name) for name in ("disk1", "disk2")}
    restart_guests(first, guests)
    eventually(lambda: all(restarted(on_one_disk(cluster, n)) == guests for n in range(3)))
    leave(first)
    cluster.stop_disk(0)
    for name, copy in copies.items():
        for found in re.finditer(b"guest-|left the cluster", cluster.start_of(name)):
            sector = found.start() // SECTOR
            overwrite(cluster.folder / name, sector, copy[sector * SECTOR:][:SECTOR])

    join_as(cluster, "heir", 1)
    eventually(lambda: ("join", "heir") in told(on_one_disk(cluster, 1)))
    cluster.serve(cluster.folder / "disk0")
    eventually(lambda: ("join", "heir") in told(on_one_disk(cluster, 0)))
    assert restarted(on_one_disk(cluster, 0)) == guests
    eventually(lambda: all(restarted(on_one_disk(cluster, n)) == guests for n in range(3)))
    assert told(events(cluster)).count(("leave", "first")) == 1
