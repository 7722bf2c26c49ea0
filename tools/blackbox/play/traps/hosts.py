"""Hosts that fail slowly, fail together, or are asked for too much."""

import asyncio
from collections.abc import Sequence

from ...cluster.boot import Boot
from ...cluster.cluster import Cluster, wait_until
from ...record import now
from ..drills import see_who_survives
from ..faults import cut, kill_and_restart
from ..jobs import Job, Lease


async def let_hosts_expire(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """Their resets are late, though within the deadline, and so hide no holder that lives on."""
    timers, cut_off, orphaned = cluster.timers, boots[0], boots[1]
    jobs = [(cut_off, Job([], beats=True, ending=ending, sheds=sheds)) for ending, sheds in (
        ("release", ""), ("fork", ""), ("fork", "mark"), ("fork", "cgroup"))]
    jobs += [(boot, Job([], notice=2)) for boot in (cut_off, orphaned)]
    for boot, job in jobs:
        job.leases = [Lease(f"expiring-{job.job}", None)]
        job.wait, job.hold, boot.lingers = timers.fence, 3 * timers.fence, 2
        await job.answered(cluster, boot)
    await asyncio.sleep(1)
    cluster.in_background(kill_and_restart(cluster, orphaned, "daemon", timers.fence))
    async with cut(cluster.disks, [cut_off.host], "silent"):
        await wait_until(lambda: not (cut_off.group.alive or orphaned.group.alive),
                         2 * timers.fence)


async def leave_one_survivor(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """Every host that was watching is dead, and nobody waits for the leases meanwhile."""
    survivor, *victims = boots
    leases = [Lease(f"bereft-{boot.host}", 0) for boot in victims]
    fence = cluster.timers.fence
    await asyncio.gather(*(Job([lease], wait=fence, hold=10 * fence).answered(cluster, boot)
                           for lease, boot in zip(leases, victims)))
    cluster.mains.clear()
    for boot in victims:
        boot.kill("power")
    await asyncio.sleep(cluster.timers.failover(unanswered=False))
    await Job(leases, "each", proves="lone-survivor").run(cluster, survivor)
    cluster.mains.set()


async def race_for_a_dead_hosts_leases(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """Up to 16 hosts wait for each, and each waiter is to have its turn."""
    victim, *waiters = boots[:17]
    leases, long = [Lease(f"raced-for-{n}", 0) for n in range(12)], 3 * cluster.timers.fence
    await Job(leases, "all", wait=long, hold=long, patience=long).answered(cluster, victim)
    await victim.next_renewal()
    cluster.record.note("storm", boot=victim.number, leases=[lease.name for lease in leases])
    victim.kill("power")
    await asyncio.gather(*(Job([lease], wait=long, proves="storms").run(cluster, boot)
                           for lease in leases for boot in waiters))


async def cut_hosts_briefly(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """One is cut off just before its renewal is due, and the others at any phase."""
    timers, victims = cluster.timers, list(boots[:4])
    await victims[0].next_renewal()
    await asyncio.sleep(timers.renew - 0.1)
    began = now()
    async with cut(cluster.disks, [boot.host for boot in victims], "silent"):
        await asyncio.sleep(began + timers.expiry - timers.renew - 3 - now())
    await see_who_survives(cluster, "cut", victims, began)


async def lose_answers_briefly(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """The same, but their renewals are lost or refused, and so must be sent again."""
    timers, victims = cluster.timers, list(boots[:4])
    await victims[0].next_renewal()
    await asyncio.sleep(timers.renew - 0.1)
    began, hosts = now(), [boot.host for boot in victims]
    async with (cut(cluster.disks, hosts[::2], "lose_replies"),
                cut(cluster.disks, hosts[1::2], "error")):
        await asyncio.sleep(began + timers.stall - now())
    await see_who_survives(cluster, "lost-answers", victims, began)


async def hog_a_lease(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """The hogs ask again as they release, for longer than anybody will wait."""
    hot, fence = [Lease("hogged", 0)], cluster.timers.fence
    hogs = [(boot, Job(hot, wait=fence, hold=0.01, rounds=10**6)) for boot in boots[:4]]
    processes = [(await job.answered(cluster, boot))[0] for boot, job in hogs]
    for shared in (False, True):
        await asyncio.gather(*(
            Job(hot, wait=fence, shared=shared, proves="no-starvation").run(cluster, boot)
            for boot in boots))
    for (_, job), process in zip(hogs, processes):
        job.kill(cluster, process)


async def flood(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """So many names that the hosts' filters match any, and their areas take many sectors."""
    leases, dice = [Lease(f"flood-{n}", None) for n in range(1500)], cluster.dice("flood")
    await asyncio.gather(*(
        Job(dice.sample(leases, 1000), "each", wait=0.3, hold=0.3, rounds=4).run(cluster, boot)
        for boot in boots[:6]))
