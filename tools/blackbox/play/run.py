"""A whole run: drills, then chaos, then a calm in which everything must recover."""

import asyncio
import sys
from pathlib import Path

from ..cluster.cluster import Cluster, wait_until
from ..record import Record, now
from . import drills
from .chaos import Chaos
from .jobs import Job
from .load import Load, ask_status


async def run(build: Path, out: Path, seed: int, hosts: int, disks: int, timers: str,
              length: float) -> None:
    record = Record(out / "record.jsonl")
    record.note("run", seed=seed, hosts=hosts, disks=disks, timers=timers, length=length)
    async with asyncio.TaskGroup() as tasks:
        cluster = Cluster(build, out, record, tasks, seed, timers)
        lag = tasks.create_task(_note_lag(record))
        await cluster.start(hosts, disks)
        load = Load(cluster, hosts)
        await _play(cluster, load, hosts, length)
        for task in (lag, *load.watchers):
            task.cancel()
        await cluster.close()
    record.note("end")


async def _play(cluster: Cluster, load: Load, hosts: int, length: float) -> None:
    def phase(name: str) -> None:
        cluster.record.note("phase", name=name)
        print(f"blackbox: {name}", file=sys.stderr)

    fence = cluster.timers.fence
    if not await wait_until(lambda: len(cluster.joined()) == hosts, 3 * fence):
        raise RuntimeError("the hosts did not all join a new cluster")
    phase("drills")
    await drills.try_what_must_be_refused(cluster)
    await drills.stall_every_array(cluster)
    await asyncio.gather(drills.hang_hosts(cluster),
                         drills.pause_an_array_under_a_dying_holder(cluster))
    await drills.fail_holders(cluster)
    phase("chaos")
    await Chaos(cluster, length).run()
    phase("calm")
    cluster.calm = True
    await asyncio.gather(load.stop(4 * fence), asyncio.sleep(fence))
    await wait_until(lambda: len(cluster.joined()) == hosts, 5 * fence)
    phase("sweep")
    await Job(load.images + load.elections, "each", wait=3 * fence).run(cluster, cluster.boots[0])
    await asyncio.gather(*(ask_status(cluster, boot) for boot in cluster.boots.values()))


async def _note_lag(record: Record) -> None:
    """This program is every watchdog device, so a breach of a time needs its delays beside it."""
    while True:
        due = now() + 0.05
        await asyncio.sleep(0.05)
        if now() - due > 0.2:
            record.note("lag", seconds=now() - due)
