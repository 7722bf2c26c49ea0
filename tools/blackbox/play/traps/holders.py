"""Holders that end, and leave something behind."""

import asyncio
import signal
from collections.abc import Sequence

from ...cluster.boot import Boot
from ...cluster.cluster import Cluster
from ...timers import WATCH_DELAY
from ..faults import cut, kill_and_restart
from ..jobs import Job, Lease
from ..load import look_for


async def release_to_a_minority(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """The next leader sees the release. The watcher sees only that leader come and go."""
    first, second, watcher = boots[:3]
    office, fence = [Lease("half-resigned", None)], cluster.timers.fence
    half = len(cluster.disks) // 2
    watch = Job(office, "watch").start(cluster, watcher)
    await asyncio.sleep(1)
    await Job(office, wait=fence, hold=1).answered(cluster, first)
    await asyncio.sleep(0.8)
    async with (cut(cluster.disks[half:], [first.host], "silent"),
                cut(cluster.disks[-half:], [second.host], "silent"),
                cut(cluster.disks[:half], [watcher.host], "silent")):
        leader = Job(office, wait=fence, hold=1).start(cluster, second)
        await look_for(cluster, office[0], watcher, 2.5)
    await leader.exited.wait()
    watch.signal(signal.SIGKILL)


async def outlive_a_giver(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """A dead host's offer is still on the disks when its taker has come and gone."""
    giver, taker, watcher = boots[:3]
    office, fence = [Lease("left-on-offer", None)], cluster.timers.fence
    watch = Job(office, "watch").start(cluster, watcher)
    job = Job(office, wait=fence, hold=1, ending="offer", linger=fence)
    _, generation = await job.answered(cluster, giver)
    await asyncio.sleep(2)
    giver.kill("power")
    await Job(office, wait=1, hold=2, presents=generation, proves="watches").run(cluster, taker)
    await asyncio.sleep(WATCH_DELAY)
    watch.signal(signal.SIGKILL)


async def pass_a_drain_on(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """Dead holders' writes are queued on a paused array. The duty to drain it must outlast the
    restart of a daemon, the reuse of a dead host's ID, and a restart of that ID's next holder."""
    heir, survivor, victim = boots[:3]
    fence = cluster.timers.fence
    long = 8 * fence
    jobs = [(boot, Job([Lease(f"queued-{n}", 1)], wait=fence, hold=long, patience=long,
                       shared=n == 1)) for n, boot in enumerate([survivor] * 2 + [victim] * 3)]
    processes = [(await job.answered(cluster, boot))[0] for boot, job in jobs]
    await asyncio.sleep(0.5)
    async with cluster.disks[1].fault("stall"):
        await asyncio.sleep(0.3)
        for (_, job), process in zip(jobs[:2], processes):
            job.kill(cluster, process)
        cluster.keep_ids.add(victim.host)
        victim.kill("power")
        # The last two are first asked for at later steps, and so do not queue behind these.
        takeovers = [Job(job.leases, wait=long, patience=long) for _, job in jobs]
        asking = [takeover.start(cluster, heir) for takeover in takeovers[:3]]
        await asyncio.sleep(1)
        await kill_and_restart(cluster, survivor, "daemon", 0)
        await cluster.all_joined()
        await asyncio.sleep(2 * cluster.timers.renew)
        asking.append(takeovers[3].start(cluster, boots[3]))
        await asyncio.sleep(1)
        await kill_and_restart(cluster, cluster.boots[victim.host], "daemon", 0)
        await asyncio.sleep(2 * cluster.timers.renew + 2)
        asking.append(takeovers[4].start(cluster, boots[4]))
        await asyncio.sleep(1)
    await asyncio.gather(*(process.exited.wait() for process in asking))
