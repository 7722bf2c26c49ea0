"""Arrays that answer, but slowly, only to reads, or for a copy."""

import asyncio
import json
from collections.abc import Sequence

from ...cluster.boot import Boot
from ...cluster.cluster import Cluster, wait_until
from ...cluster.disk import Disk
from ...record import now
from ...timers import HUNG_WRITE
from .. import drills
from ..faults import catch_up, cut, together
from ..jobs import Job, Lease
from ..load import ask_status


async def hold_every_write(cluster: Cluster, boots: Sequence[Boot]) -> None:
    await drills.stall_every_array(cluster, "held-writes", only="writes")


async def hold_a_dying_holders_writes(cluster: Cluster, boots: Sequence[Boot]) -> None:
    await drills.pause_an_array_under_a_dying_holder(cluster, "held", only="writes")


async def slow_every_array(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """A holder dies as it begins, and every array has a second of errors during its fence time."""
    victim, heir, *others = boots
    timers, image = cluster.timers, [Lease("on-a-slow-array", 0)]
    long = 2 * timers.slow_failover
    await Job(image, wait=timers.fence, hold=long, patience=long).answered(cluster, victim)
    await victim.next_renewal()
    began = now()
    async with together(disk.fault("slow", latency_ms=1000 * timers.slow)
                        for disk in cluster.disks):
        cluster.record.note("slow_failover", lease=image[0].name, boot=victim.number)
        victim.kill("power")
        takeover = cluster.in_background(Job(image, wait=long, patience=long).run(cluster, heir))
        await asyncio.sleep(timers.fence / 2)
        async with together(disk.fault("cut", hosts=sorted(cluster.boots), mode="error")
                            for disk in cluster.disks):
            await asyncio.sleep(1)
        await takeover
    await drills.see_who_survives(cluster, "slow-disks", [heir, *others], began)


async def narrow_every_array(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """They are as narrow as the documents allow, and fail for as long and as often."""
    timers, began = cluster.timers, now()
    share = len(boots) * timers.pace
    async with together(disk.fault("slow", iops=2 * share, mib_s=share * 16 / 1024)
                        for disk in cluster.disks):
        for _ in range(3):
            await asyncio.sleep(29 * timers.slow)
            async with cut(cluster.disks, sorted(cluster.boots), "error"):
                await asyncio.sleep(timers.slow)
    ended = now()
    await asyncio.sleep(timers.fence)
    cluster.record.note("ride_out", kind="narrow-disks", began=began, lasted=ended - began,
                        boots=[boot.number for boot in boots])


async def break_a_disks_writes(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """They fail, and then they hang. Reads pass throughout."""
    disk, hosts = cluster.disks[0], sorted(cluster.boots)
    for mode in ("error", "silent"):
        async with disk.fault("cut", hosts=hosts, mode=mode, only="writes"):
            await asyncio.gather(asyncio.sleep(2 * cluster.timers.renew + HUNG_WRITE), *(
                Job([Lease(f"despite-{mode}-writes-{boot.host}", 1)], hold=0.1, rounds=3,
                    proves="minority").run(cluster, boot) for boot in boots))
            await asyncio.gather(*(_ask_about(cluster, boot, disk) for boot in boots[:6]))
    await catch_up(cluster, disk)


async def _ask_about(cluster: Cluster, boot: Boot, disk: Disk) -> None:
    status, text = await boot.tenure("status", "--json")
    _, metrics = await boot.tenure("metrics")
    view = json.loads(text) if status == 0 else None
    cluster.record.note("sick_disk", boot=boot.number, disk=disk.number,
                        health=view and view["health"],
                        state=view and view["disks"][disk.number]["state"],
                        not_ok=f'tenure_disk_state{{disk="{disk.number}",state="ok"}} 0' in metrics)


async def boot_a_host_on_snapshots(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """It has copies of a majority of disks, and can watch the others renew on the rest."""
    holder, last = boots[:2]
    fence, count = cluster.timers.fence, len(cluster.disks) // 2 + 1
    copies = [await cluster.copy(disk) for disk in cluster.disks[:count]]
    bait = [Lease("not-in-the-snapshots", None)]
    job = Job(bait, wait=fence, hold=10 * fence)
    process, _ = await job.answered(cluster, holder)
    await asyncio.sleep(2 * cluster.timers.renew)
    cluster.shown[last.host] = [*copies, *cluster.disks[count:]]
    last.kill("power")
    await wait_until(lambda: cluster.boots[last.host] is not last, fence)
    stray = cluster.boots[last.host]
    await asyncio.sleep(2)
    await Job(bait, wait=1.5 * fence).run(cluster, stray)
    await ask_status(cluster, stray)
    cluster.record.note("on_snapshots", boot=stray.number, copies=count,
                        states=[disk["state"] for disk in (stray.status or {}).get("disks", [])],
                        others=[boot.number for boot in boots if boot is not last])
    stray.kill("power")
    job.kill(cluster, process)
    await asyncio.gather(*(copy.kill() for copy in copies))
