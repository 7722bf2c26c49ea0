"""Times live migrations with Tenure and with no lock manager, by turns: scripts/bench-migration."""

import re
import statistics

from clean_offer_stories import await_writes, on_a_lun
from datacentre import datacentre
from steps import migration

MIGRATIONS = 20


def downtime_ms(site, lun, turn):
    """From QEMU's stop at the source until it runs at the destination, as libvirt reports it."""
    source, destination = site.hosts[turn % 2], site.hosts[1 - turn % 2]
    source.virsh(*migration(destination))
    await_writes(lun, destination)
    job = destination.virsh("domjobinfo", "vm", "--completed")
    return int(re.search(r"Total downtime: +(\d+)", job)[1])


def test_downtime(bin_dir, automatic):
    with (datacentre(bin_dir, automatic, defines=False) as locked,
          datacentre(bin_dir, automatic, defines=False, locking=False) as unlocked):
        sides = {"Tenure": locked, "no lock manager": unlocked}
        luns = {name: on_a_lun(site, automatic) for name, site in sides.items()}
        times = {name: [] for name in sides}
        for turn in range(MIGRATIONS):
            for name, site in sides.items():
                times[name].append(downtime_ms(site, luns[name], turn))
    for name, each in times.items():
        print(f"downtime with {name}: median {statistics.median(each)} ms, of {sorted(each)}")
    added = statistics.median(times["Tenure"]) - statistics.median(times["no lock manager"])
    print(f"downtime added by {'automatic leases' if automatic else 'a <lease>'}: {added} ms")
