"""The hosts fail with leases held, and an interrupted maintenance doubles the host IDs."""

import asyncio
import signal

from ..cluster.cluster import Cluster, wait_until
from ..record import now
from .faults import cut
from .jobs import Job, Lease
from .load import ask_status


async def maintain_after_a_blackout(cluster: Cluster, others: list[Lease]) -> None:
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
        hosts = 2 * len(cluster.boots)
        status, _ = await cluster.on_disks("maintain", "--hosts", hosts)
        cluster.record.note("maintained", began=began, status=status, hosts=hosts)

    await wait_until(lambda: len(cluster.joined()) == len(cluster.boots), 5 * fence)
    heir = cluster.boots[0]
    await Job(offered, wait=fence, presents=generation, proves="maintenance",
              expects="outdated").run(cluster, heir)
    await Job(held + offered + others, "each", wait=fence / 2,
              proves="maintenance").run(cluster, heir)
    await ask_status(cluster, heir)


async def _interrupt_a_run(cluster: Cluster) -> None:
    """Kills it once it has closed the cluster, so that the hosts that then start must wait."""
    run = cluster.outside.spawn(cluster.command_on_disks("maintain"))
    while run.status is None and "closed" not in (await cluster.on_disks("dump"))[1]:
        await asyncio.sleep(0.2)
    await asyncio.sleep(0.5)
    run.signal(signal.SIGKILL)
    await run.exited.wait()
