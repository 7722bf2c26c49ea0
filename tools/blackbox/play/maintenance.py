"""The hosts fail with leases held, and a maintenance follows."""

import asyncio
import signal

from ..cluster.cluster import Cluster, wait_until
from ..record import now
from .faults import cut, repair
from .jobs import Job, Lease
from .load import ask_status


async def maintain_after_a_blackout(cluster: Cluster, others: list[Lease]) -> None:
    """It is interrupted once, and doubles the host IDs."""
    boots, fence = cluster.joined(), cluster.timers.fence
    held = [Lease(f"maintained-{boot.host}", 0) for boot in boots]
    offered = [Lease("maintained-offer", 0)]
    await asyncio.gather(*(Job([lease], wait=fence, hold=10 * fence).answered(cluster, boot)
                           for lease, boot in zip(held, boots)))
    giver = Job(offered, wait=fence, ending="offer", linger=10 * fence, patience=fence)
    _, generation = await giver.answered(cluster, boots[0])
    await asyncio.sleep(0.5)

    cluster.mains.clear()
    for boot in boots[:-1]:
        boot.kill("power")
    # The last host runs on, unseen, until its watchdog fires.
    async with cut(cluster.disks, [boots[-1].host], "silent"):
        began = now()
        await _interrupt_a_run(cluster)
        cluster.mains.set()
        await _maintain(cluster, began)

    await wait_until(lambda: len(cluster.joined()) == len(cluster.boots), 5 * fence)
    heir = cluster.boots[0]
    await Job(offered, wait=fence, presents=generation, proves="maintenance",
              expects="outdated").run(cluster, heir)
    await Job(held + offered + others, "each", wait=fence / 2,
              proves="maintenance").run(cluster, heir)
    await ask_status(cluster, heir)


async def maintain_without_an_array(cluster: Cluster) -> None:
    """A dead holder's write is queued on that array, so only the other images may move."""
    absent, fence = cluster.disks[-1], cluster.timers.fence
    queued, elsewhere = [Lease("left-out", absent.number)], [Lease("not-left-out", 0)]
    await Job(queued + elsewhere, "all", wait=fence, hold=10 * fence,
              patience=10 * fence).answered(cluster, cluster.boots[0])
    await asyncio.sleep(0.5)
    async with absent.fault("stall"):
        await asyncio.sleep(0.3)
        cluster.mains.clear()
        for boot in cluster.boots.values():
            boot.kill("power")
        await _maintain(cluster, now(), "--without", absent.number)
        cluster.mains.set()
        heir = (await cluster.all_joined())[0]
        takeover = Job(queued, wait=10 * fence, proves="maintenance").start(cluster, heir)
        await Job(elsewhere, wait=2 * fence, proves="maintenance").run(cluster, heir)
        await asyncio.sleep(1)
    await repair(cluster, absent, cluster.dice("left out"))
    await takeover.exited.wait()


async def _maintain(cluster: Cluster, began: float, *options: object) -> None:
    hosts, asked = 2 * len(cluster.boots), now()
    status, _ = await cluster.on_disks("maintain", "--hosts", hosts, *options)
    cluster.record.note("maintained", began=began, took=now() - asked, status=status, hosts=hosts)


async def _interrupt_a_run(cluster: Cluster) -> None:
    """Kills it once it has closed the cluster, so that the hosts that then start must wait."""
    run = cluster.outside.spawn(cluster.command_on_disks("maintain"))
    while run.status is None and "closed" not in (await cluster.on_disks("dump"))[1]:
        await asyncio.sleep(0.2)
    await asyncio.sleep(0.5)
    run.signal(signal.SIGKILL)
    await run.exited.wait()
