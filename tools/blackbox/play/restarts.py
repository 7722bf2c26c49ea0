"""Daemons that crash or are upgraded on an otherwise healthy cluster, under load."""

import asyncio

from ..cluster.boot import Boot
from ..cluster.cluster import Cluster
from ..record import now
from .drills import see_who_survives
from .faults import kill_and_restart, upgrade
from .jobs import FOR_EVER, Job, Lease
from .load import Load

LONGEST_ABSENCE = 20  # of its daemon, that an acquire waits out


async def restart_every_daemon(cluster: Cluster, load: Load, storm: float) -> None:
    """No host is reset here, so a lease that a restart left stuck is still stuck for the sweep."""
    boots, began = cluster.joined(), now()
    pairs, stormed = list(zip(boots, boots[1:] + boots[:1])), asyncio.Event()
    offers = asyncio.gather(*(_offer_until(cluster, boot, rival, stormed) for boot, rival in pairs))
    ready = asyncio.Barrier(len(boots))
    await asyncio.gather(*(_restart_under_holders(cluster, boot, rival, storm, ready)
                           for boot, rival in pairs))
    stormed.set()
    # A client cannot connect until the last daemon of the storm listens.
    while boots[0].group.alive and (await boots[0].tenure("status"))[0] != 0:
        await asyncio.sleep(0.01)
    sweep = Job(load.images + load.elections, "each", wait=3 * cluster.timers.fence,
                proves="no-orphans")
    await asyncio.gather(sweep.run(cluster, boots[0]), offers,
                         see_who_survives(cluster, "restart", boots, max(began, now() - 3)))


async def _offer_until(cluster: Cluster, giver: Boot, taker: Boot, stormed: asyncio.Event) -> None:
    """The offer must outlast its giver's restarts, and its having been taken the taker's."""
    leases, patience = [Lease(f"moving-{giver.host}", 0)], cluster.timers.fence
    job = Job(leases, wait=patience, ending="offer", linger=FOR_EVER, patience=patience)
    process, generation = await job.answered(cluster, giver)
    await stormed.wait()
    await _settled(taker)
    await Job(leases).run(cluster, taker)
    for expects in ("ok", "outdated"):
        await Job(leases, wait=patience, presents=generation, proves="kept-offers",
                  expects=expects).run(cluster, taker)
        if expects == "ok":
            await upgrade(cluster, taker)
    cluster.record.note("offer_ending", job=job.job)
    job.kill(cluster, process)


async def _restart_under_holders(cluster: Cluster, boot: Boot, rival: Boot, storm: float,
                                 ready: asyncio.Barrier) -> None:
    timers, dice = cluster.timers, cluster.dice(f"storm {boot.host}")
    long = 6 * timers.fence + storm
    kept, orphaned = ([Lease(f"{name}-{boot.host}", 0)] for name in ("kept", "orphaned"))
    # The first outlasts the crash, and every other one is followed by its cgroup alone.
    keeper = Job(kept, wait=timers.fence, hold=2 * timers.renew + timers.away + 4, patience=long,
                 shared=boot.host % 3 == 2, ending="fork" if boot.host % 2 else "release",
                 sheds="mark" if boot.host % 4 == 1 else "cgroup")
    orphan = Job(orphaned, wait=timers.fence, hold=long, patience=long)
    await keeper.answered(cluster, boot)
    process, _ = await orphan.answered(cluster, boot)
    # No daemon may crash before the heirs on its host have had time to connect.
    await ready.wait()
    back = asyncio.Event()

    async def inherit(leases: list[Lease]) -> None:
        if timers.away >= LONGEST_ABSENCE:  # The rival's daemon crashes too.
            await back.wait()
            await rival.next_renewal()
        await Job(leases, wait=long, proves="no-orphans").run(cluster, rival)

    heirs = asyncio.gather(inherit(kept), inherit(orphaned))
    await boot.next_renewal()
    await asyncio.sleep(timers.renew - 0.1)
    crash = asyncio.create_task(kill_and_restart(cluster, boot, "daemon", timers.away))
    await asyncio.sleep(timers.away / 2)
    orphan.kill(cluster, process)
    await crash
    back.set()
    for expected in (69, 0):
        await _settled(boot)
        await upgrade(cluster, boot, expected)
    end = now() + storm
    while now() < end:
        await _settled(boot)
        await asyncio.sleep(dice.uniform(0, timers.renew / 2))
        await (upgrade(cluster, boot, 0) if dice.random() < 0.5
               else kill_and_restart(cluster, boot, "daemon", 0))
    await heirs


async def _settled(boot: Boot) -> None:
    """A successor's first renewal may be its predecessor's, with an old date."""
    await boot.next_renewal()
    await boot.next_renewal()
