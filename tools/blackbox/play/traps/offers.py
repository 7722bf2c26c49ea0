"""Offers whose giver or taker does not see the handover through."""

import asyncio
from collections.abc import Sequence

from ...cluster.boot import Boot
from ...cluster.cluster import Cluster
from ...cluster.processes import Process
from ...timers import TAKEN_OFFER_CLOSES
from ..faults import cut, kill_and_restart, upgrade
from ..jobs import FOR_EVER, Job, Lease
from ..load import look_for


async def abandon_offers(cluster: Cluster, boots: Sequence[Boot]) -> None:
    await asyncio.gather(_never_close(cluster, *boots[:3]), _kill_the_giver(cluster, *boots[2:4]),
                         _kill_the_taker(cluster, boots[0], boots[4], boots[5]),
                         _outlast_an_offer(cluster, *boots[:2]))


async def _offer(cluster: Cluster, giver: Boot, leases: list[Lease]) -> tuple[Job, Process, int]:
    fence = cluster.timers.fence
    job = Job(leases, wait=3 * fence, ending="offer", linger=FOR_EVER, patience=fence)
    return job, *await job.answered(cluster, giver)


def _end(cluster: Cluster, job: Job, process: Process) -> None:
    cluster.record.note("offer_ending", job=job.job)
    job.kill(cluster, process)


async def _never_close(cluster: Cluster, giver: Boot, taker: Boot, third: Boot) -> None:
    leases = [Lease("never-closed", 0)]
    job, process, generation = await _offer(cluster, giver, leases)
    await Job(leases, wait=5, presents=generation, proves="offers-end").run(cluster, taker)
    await Job(leases, wait=TAKEN_OFFER_CLOSES, proves="offers-end").run(cluster, third)
    _end(cluster, job, process)


async def _kill_the_giver(cluster: Cluster, taker: Boot, giver: Boot) -> None:
    leases = [Lease("void-offer", 0)]
    _, _, generation = await _offer(cluster, giver, leases)
    await asyncio.sleep(0.5)
    giver.kill("power")
    await asyncio.sleep(cluster.timers.failover(unanswered=False))
    await Job(leases, presents=generation, proves="offers-end",
              expects="outdated").run(cluster, taker)
    await Job(leases, proves="offers-end").run(cluster, taker)


async def _kill_the_taker(cluster: Cluster, giver: Boot, taker: Boot, third: Boot) -> None:
    """The generation is presented until the taker's ID has its next holder, and then by that."""
    leases, fence = [Lease("taken-and-lost", 0)], cluster.timers.fence
    job, process, generation = await _offer(cluster, giver, leases)
    await Job(leases, wait=5, hold=FOR_EVER, presents=generation).answered(cluster, taker)
    cluster.keep_ids.add(taker.host)
    taker.kill("power")

    async def present(boot: Boot) -> None:
        await Job(leases, wait=2 * fence, presents=generation, proves="taken-once",
                  expects="outdated").run(cluster, boot)

    rejoined = asyncio.create_task(cluster.all_joined())
    while not rejoined.done():
        await asyncio.gather(present(third), asyncio.sleep(0.5))
    await asyncio.gather(rejoined, present(third), present(cluster.boots[taker.host]))
    _end(cluster, job, process)


async def _outlast_an_offer(cluster: Cluster, leader: Boot, rival: Boot) -> None:
    """The leader ends its offer once it has the lease again, and a rival waits for a slip."""
    office, fence = [Lease("offered-to-itself", None)], cluster.timers.fence
    job = Job(office, "python", wait=fence, hold=2, value_size=20, ending="offer_and_resume")
    await job.answered(cluster, leader)
    await Job(office, wait=fence).run(cluster, rival)


async def reserve_a_dead_holders_leases(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """A holder that names no image disk waits for no drain. The next one that names it must."""
    victim, reserver, heir = boots[:3]
    long = 4 * cluster.timers.fence
    offered, released = (Lease(f"reserved-and-{how}", 1) for how in ("offered", "released"))
    for lease in (offered, released):
        await Job([lease], wait=long, hold=FOR_EVER, patience=long).answered(cluster, victim)
    await asyncio.sleep(0.5)
    async with cluster.disks[1].fault("stall"):
        await asyncio.sleep(0.3)
        victim.kill("power")
        job, process, generation = await _offer(cluster, reserver, [Lease(offered.name, None)])
        await Job([Lease(released.name, None)], wait=long).run(cluster, reserver)
        heirs = asyncio.gather(*(
            Job([lease], wait=long, patience=long, presents=presents,
                proves="reservations").run(cluster, heir)
            for lease, presents in ((offered, generation), (released, 0))))
        await asyncio.sleep(3)
    await heirs
    _end(cluster, job, process)


async def offer_to_a_minority(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """The taker sees the offer, and comes and goes. The onlooker's disks show only a holding."""
    giver, taker, onlooker = boots[:3]
    leases, fence = [Lease("half-offered", None)], cluster.timers.fence
    half = len(cluster.disks) // 2
    job = Job(leases, wait=fence, hold=1, ending="offer", linger=1)
    process, generation = await job.answered(cluster, giver)
    await asyncio.sleep(0.8)
    async with (cut(cluster.disks[half:], [giver.host], "silent"),
                cut(cluster.disks[-half:], [taker.host], "silent"),
                cut(cluster.disks[:half], [onlooker.host], "silent")):
        presenter = Job(leases, wait=fence, presents=generation).start(cluster, taker)
        await look_for(cluster, leases[0], onlooker, 2.5)
    await asyncio.gather(process.exited.wait(), presenter.exited.wait())


async def lose_a_givers_notebook(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """The feeder takes it along. The next daemon runs for a moment, and can close no offer."""
    async def lose(giver: Boot, crashes: bool) -> None:
        lease = Lease(f"unnoted-{giver.host}", 0)
        # Its open take-back has it connect as soon as that daemon listens.
        await Job([lease], wait=0.1, ending="offer_and_resume", linger=0.5).answered(cluster, giver)
        await asyncio.sleep(0.2)
        await kill_and_restart(cluster, giver, "feeder", 0)
        await (kill_and_restart(cluster, giver, "daemon", 0.6) if crashes
               else upgrade(cluster, giver))
        await look_for(cluster, lease, boots[-1], 2)

    await asyncio.gather(*(lose(giver, n > 0) for n, giver in enumerate(boots[:3])))
    await asyncio.gather(*(giver.ended.wait() for giver in boots[:3]))
