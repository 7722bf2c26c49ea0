"""Faults that must meet in one order, which chaos would hardly ever find. Each starts on a healthy
cluster, under load, and may have hosts reset."""

import asyncio

from ...cluster.cluster import Cluster
from . import disks, holders, hosts, kernel, offers, sick_disks

TRAPS = [
    disks.lose_a_minority,
    hosts.hog_a_lease,
    hosts.cut_hosts_briefly,
    hosts.lose_answers_briefly,
    disks.hide_a_grant_in_a_bad_sector,
    hosts.let_hosts_expire,
    holders.release_to_a_minority,
    offers.offer_to_a_minority,
    holders.outlive_a_giver,
    offers.abandon_offers,
    offers.lose_a_givers_notebook,
    offers.reserve_a_dead_holders_leases,
    disks.hide_a_grant_in_an_old_copy,
    holders.pass_a_drain_on,
    hosts.flood,
    sick_disks.hold_every_write,
    sick_disks.hold_a_dying_holders_writes,
    sick_disks.slow_every_array,
    sick_disks.break_a_disks_writes,
    sick_disks.boot_a_host_on_snapshots,
    disks.put_a_twin_in_a_disks_place,
    kernel.leave_writes_in_the_kernel,
    hosts.leave_one_survivor,
    disks.replace_a_running_array,
    kernel.give_up_leases_over_unended_writes,
    kernel.return_to_a_stale_cache,
    hosts.race_for_a_dead_hosts_leases,
    sick_disks.narrow_every_array,
]


async def spring_traps(cluster: Cluster) -> None:
    for trap in TRAPS:
        await cluster.all_joined()
        await asyncio.sleep(2 * cluster.timers.renew + 2)
        boots = await cluster.all_joined()
        cluster.record.note("phase", name=trap.__name__)
        await trap(cluster, cluster.dice(trap.__name__).sample(boots, len(boots)))
