"""What a host's kernel keeps when a lease moves: its holder's writes, and pages that grow stale."""

import asyncio
import contextlib
import os
import tempfile
from collections.abc import Sequence

from ...cluster.block_device import block_device, can_make_devices, loop_device
from ...cluster.boot import Boot
from ...cluster.cluster import Cluster
from ..faults import cut, kill_and_restart
from ..jobs import Job, Lease


async def leave_writes_in_the_kernel(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """One kind at a time, since a daemon that waits for one is held up by the other too."""
    for where in ("cache", "ring") if can_make_devices() else ():
        await _leave_writes(cluster, boots, where)


async def _leave_writes(cluster: Cluster, boots: Sequence[Boot], where: str) -> None:
    """The path to the images is cut, and the hosts' own paths are not, so drain checks pass."""
    disk, fence, path = cluster.disks[0], cluster.timers.fence, len(boots)
    jobs = [Job([Lease(f"left-in-a-{where}-{n}", 0)], via, wait=fence, ending=ending,
                leaves_in=where)
            for n, (via, ending) in enumerate([("one", "die")] * 2 + [("command", "release")])]
    async with contextlib.AsyncExitStack() as devices:
        for job in jobs:
            job.device = await devices.enter_async_context(
                block_device(cluster, f"{disk.address}/images-{path}"))
        async with cut([disk], [path], "silent"):
            for job, boot in zip(jobs, boots):
                await job.answered(cluster, boot)
            heirs = asyncio.gather(*(Job(job.leases, wait=3 * fence).run(cluster, boots[-1])
                                     for job in jobs))
            await asyncio.sleep(1)
            await kill_and_restart(cluster, boots[0], "daemon", 0)
            await asyncio.sleep(5)
        await heirs


async def give_up_leases_over_unended_writes(cluster: Cluster, boots: Sequence[Boot]) -> None:
    for where in ("cache", "ring") if can_make_devices() else ():
        await _give_up_leases(cluster, boots, where)


async def _give_up_leases(cluster: Cluster, boots: Sequence[Boot], where: str) -> None:
    """Programs release or offer as if their writes had ended. The first one's daemon crashes while
    it waits, and the last one has a neighbour who never touched a device."""
    disk, fence, path = cluster.disks[0], cluster.timers.fence, len(boots)
    jobs = [Job([Lease(f"given-up-over-a-{where}-{n}", 0)], wait=fence, ending=ending, linger=2,
                leaves_in=where, proves="released-writes")
            for n, ending in enumerate(["release", "offer", "release"])]
    async with contextlib.AsyncExitStack() as devices:
        for job in jobs:
            job.device = await devices.enter_async_context(
                block_device(cluster, f"{disk.address}/images-{path}"))
        async with cut([disk], [path], "silent"):
            heirs = []
            for job, boot in zip(jobs, boots):
                _, generation = await job.answered(cluster, boot)
                presents = generation if job.ending == "offer" else 0
                heirs.append(Job(job.leases, wait=3 * fence, presents=presents,
                                 proves="released-writes").start(cluster, boots[-1]))
            await asyncio.sleep(1)
            if where == "cache":  # A closed ring's request may hold up any holder.
                Job([Lease("beside-a-stalled-device", 0)], wait=fence,
                    proves="bystanders").start(cluster, boots[2])
            await kill_and_restart(cluster, boots[0], "daemon", 0)
            await asyncio.sleep(5)
        await asyncio.gather(*(heir.exited.wait() for heir in heirs))


async def return_to_a_stale_cache(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """A device's file changes beneath its cache, as a LUN does when another host writes to it."""
    for named_by in ("command", "lease", "library") if can_make_devices() else ():
        with tempfile.NamedTemporaryFile() as file:
            os.pwrite(file.fileno(), b"old".ljust(512), 0)
            async with loop_device(cluster, file.name) as device:
                _read(device)
                os.pwrite(file.fileno(), b"new", 0)
                before = _read(device)
                after = await _read_as_holder(cluster, boots[0], device, named_by)
        cluster.record.note("cached_page", named_by=named_by, before=before, after=after)


def _read(device: str) -> str:
    with open(device, "rb", buffering=0) as file:
        return file.read(3).decode()


async def _read_as_holder(cluster: Cluster, boot: Boot, device: str, named_by: str) -> str:
    fence = cluster.timers.fence
    if named_by == "library":
        await Job([Lease(device, 0)], wait=fence, hold=1).answered(cluster, boot)
        return _read(device)
    # A relative path keeps the device out of the command.
    lease, command = (("on-a-device", ["dd", f"if={device}", "bs=3", "count=1"])
                      if named_by == "command" else
                      (device, ["env", "-C", "/", "head", "-c3", device.lstrip("/")]))
    return (await boot.tenure("run", lease, f"--wait={fence}", "--", *command))[1]
