"""Requests whose right outcome is known, on a healthy cluster under load."""

import asyncio

from ..cluster.cluster import Cluster
from .faults import freeze_a_winner
from .jobs import Job, Lease


async def hold_contests(cluster: Cluster) -> None:
    await asyncio.gather(_readers_let_a_writer_in(cluster), _hand_a_share_over(cluster),
                         _ask_in_opposite_orders(cluster), _fail_halfway(cluster),
                         _lead_in_turn(cluster), _freeze_winners(cluster))


async def _readers_let_a_writer_in(cluster: Cluster) -> None:
    """Readers overlap for as long as the writer waits, unless they queue behind it."""
    base, boots, patience = [Lease("base", 0)], cluster.joined(), cluster.timers.fence
    first = Job(base, wait=patience, hold=10 * patience, shared=True, proves="sharing")
    process, _ = await first.answered(cluster, boots[0])
    await asyncio.gather(*(
        Job(base, wait=patience, shared=True, proves="sharing").run(cluster, boot)
        for boot in boots))
    await Job(base, proves="sharing", expects="busy").run(cluster, boots[1])
    writer = Job(base, wait=2 * patience, proves="writers-turn").start(cluster, boots[1])
    turn = 0
    while writer.status is None:
        await Job(base, hold=1, shared=True).answered(cluster, boots[2 + turn % 3])
        if (turn := turn + 1) == 1:
            first.kill(cluster, process)
        await asyncio.sleep(0.2)


async def _hand_a_share_over(cluster: Cluster) -> None:
    base, boots, patience = [Lease("moving-base", 0)], cluster.joined(), cluster.timers.fence
    giver = Job(base, wait=patience, shared=True, ending="offer", linger=10 * patience,
                patience=patience)
    process, generation = await giver.answered(cluster, boots[0])
    await Job(base, wait=patience, shared=True, presents=generation,
              proves="share-handover").run(cluster, boots[1])
    cluster.record.note("offer_ending", job=giver.job)
    giver.kill(cluster, process)
    await Job(base, wait=patience, proves="share-handover").run(cluster, boots[2])
    await Job(base, wait=patience, shared=True, presents=generation, proves="share-handover",
              expects="outdated").run(cluster, boots[1])


async def _ask_in_opposite_orders(cluster: Cluster) -> None:
    ring = [Lease(f"ring-{n}", None) for n in range(4)]
    await asyncio.gather(*(
        Job((ring * 2)[n % 4:n % 4 + 3][::(-1) ** n], "all", wait=2 * cluster.timers.fence,
            hold=0.02, rounds=5, proves="all-or-none").run(cluster, boot)
        for n, boot in enumerate(cluster.joined())))


async def _fail_halfway(cluster: Cluster) -> None:
    """The caller lives on, so only the failure itself can have given the other leases back."""
    leases = [Lease(f"part-{n}", None) for n in range(3)]
    boots, patience = cluster.joined(), cluster.timers.fence
    blocker = Job(leases[1:2], wait=patience, hold=10 * patience)
    caller = Job(leases, "all", wait=1, linger=10 * patience, proves="all-or-none",
                 expects="timeout")
    started = [(job, (await job.answered(cluster, boot))[0])
               for job, boot in zip((blocker, caller), boots)]
    await Job(leases[::2], "each", wait=patience, proves="all-or-none").run(cluster, boots[2])
    for job, process in started:
        job.kill(cluster, process)


async def _lead_in_turn(cluster: Cluster) -> None:
    office = [Lease("office", None)]
    await asyncio.gather(*(
        Job(office, "python", wait=2 * cluster.timers.fence, hold=1.5, value_size=200,
            proves="python").run(cluster, boot) for boot in cluster.joined()[:2]))


async def _freeze_winners(cluster: Cluster) -> None:
    """A writer, a leader and a reader, each on a host of its own."""
    fence = cluster.timers.fence
    jobs = [Job([Lease(f"just-won-{n}", disk)], wait=fence, hold=fence / 2, shared=shared)
            for n, (disk, shared) in enumerate([(0, False), (None, False), (0, True)])]
    await asyncio.gather(*(freeze_a_winner(cluster, boot, job, 1)
                           for boot, job in zip(cluster.joined()[3:], jobs)))
