"""A whole run: drills, then chaos, a calm in which everything must recover, and a maintenance."""

import asyncio
import sys
from pathlib import Path

from ..cluster.block_device import can_make_devices
from ..cluster.cluster import Cluster, wait_until
from ..cluster.programs import Programs
from ..record import Record, now
from ..timers import WATCH_DELAY
from . import drills
from .chaos import OUTAGES, SICKNESS, Chaos
from .contests import hold_contests
from .jobs import Job
from .load import Load, ask_status, ask_the_disks
from .maintenance import maintain_after_a_blackout, maintain_without_an_array
from .restarts import restart_every_daemon
from .traps import spring_traps


async def run(build: Path, out: Path, seed: int, hosts: int, disks: int, timers: str,
              length: float, traps: bool) -> None:
    record = Record(out / "record.jsonl")
    programs = Programs(build, out)
    record.note("run", seed=seed, hosts=hosts, disks=disks, timers=timers, length=length,
                traps=traps, cgroups=bool(programs.cgroups), devices=can_make_devices())
    async with asyncio.TaskGroup() as tasks:
        cluster = Cluster(programs, out, record, tasks, seed, timers)
        lag = tasks.create_task(_note_lag(record))
        await cluster.start(hosts, disks)
        load = Load(cluster, hosts)
        await _play(cluster, load, hosts, length, traps)
        for task in (lag, *load.watchers):
            task.cancel()
        await cluster.close()
    programs.remove()
    record.note("end")


async def _play(cluster: Cluster, load: Load, hosts: int, length: float, traps: bool) -> None:
    def phase(name: str) -> None:
        cluster.record.note("phase", name=name)
        print(f"blackbox: {name}", file=sys.stderr)

    fence = cluster.timers.fence
    if not await wait_until(lambda: len(cluster.joined()) == hosts, 3 * fence):
        raise RuntimeError("the hosts did not all join a new cluster")
    phase("drills")
    await asyncio.gather(drills.try_what_must_be_refused(cluster), hold_contests(cluster))
    await restart_every_daemon(cluster, load, length / 6 - 1)
    await drills.stall_every_array(cluster)
    await cluster.all_joined()
    await asyncio.gather(drills.hang_hosts(cluster),
                         drills.pause_an_array_under_a_dying_holder(cluster))
    await drills.kill_leaders_under_a_stall(cluster)
    await drills.fail_holders(cluster)
    if traps:
        phase("traps")
        await spring_traps(cluster)
    phase("chaos")
    await Chaos(cluster, OUTAGES, length).run()
    await Chaos(cluster, SICKNESS, length / 2).run()
    phase("calm")
    cluster.calm = True
    await asyncio.gather(load.stop(4 * fence), asyncio.sleep(fence))
    await wait_until(lambda: len(cluster.joined()) == hosts, 5 * fence)
    phase("sweep")
    everything = load.images + load.elections
    await Job(everything, "each", wait=3 * fence, proves="recovery").run(cluster, cluster.boots[0])
    await asyncio.gather(*(ask_status(cluster, boot) for boot in cluster.boots.values()))
    await _show_and_tell(cluster, load)
    phase("maintenance")
    await maintain_after_a_blackout(cluster, everything)
    if traps:
        await maintain_without_an_array(cluster)
    await asyncio.sleep(2)  # for the daemons to remove the last holders' cgroups


async def _show_and_tell(cluster: Cluster, load: Load) -> None:
    """A leader and a reader stay until status, the disks and the watchers have had time to tell."""
    boot, fence = cluster.boots[2], cluster.timers.fence
    await asyncio.sleep(1)  # for the watchers to find the election free
    jobs = [Job(load.elections[:1], wait=fence, hold=10 * fence, value_size=20, proves="watches"),
            Job(load.bases[:1], wait=fence, hold=10 * fence, shared=True)]
    processes = [(await job.answered(cluster, boot))[0] for job in jobs]
    await asyncio.gather(ask_status(cluster, cluster.boots[1]), ask_the_disks(cluster),
                         asyncio.sleep(WATCH_DELAY))
    for job, process in zip(jobs, processes):
        job.kill(cluster, process)


async def _note_lag(record: Record) -> None:
    """This program is every watchdog device, so a breach of a time needs its delays beside it."""
    while True:
        due = now() + 0.05
        await asyncio.sleep(0.05)
        if now() - due > 0.2:
            record.note("lag", seconds=now() - due)
