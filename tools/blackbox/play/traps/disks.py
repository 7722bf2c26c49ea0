"""Disks that show less than they were given, or are not the disks that they were."""

import asyncio
import contextlib
import hashlib
from collections.abc import AsyncIterator, Sequence

from ...cluster.boot import Boot
from ...cluster.cluster import Cluster
from ...cluster.disk import Disk
from ...record import now
from ..faults import (catch_up, corrupt, cut, kill_and_restart, look_at_a_blank, lose_contents,
                      repair, sectors, together)
from ..jobs import Job, Lease
from ..load import ask_status, look_for


async def lose_a_minority(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """One attempt each, from the instant of the fault, before any host can have noticed."""
    minority = cluster.disks[:len(cluster.disks) // 2]
    for kind in ("stall", "crash"):
        async with together(disk.fault("stall") if kind == "stall" else disk.crashed()
                            for disk in minority):
            await asyncio.gather(*(
                Job([Lease(f"despite-a-{kind}-{boot.host}", len(minority))], hold=0.1, rounds=3,
                    proves="minority").run(cluster, boot) for boot in boots))


@contextlib.asynccontextmanager
async def _meeting_on_one_disk(cluster: Cluster, holder: Boot, rival: Boot) -> AsyncIterator[None]:
    """Each of the two keeps a majority, and only disk 0 is in both."""
    half = len(cluster.disks) // 2
    async with (cut(cluster.disks[1:1 + half], [rival.host], "silent"),
                cut(cluster.disks[1 + half:], [holder.host], "silent")):
        yield


async def hide_a_grant_in_a_bad_sector(cluster: Cluster, boots: Sequence[Boot]) -> None:
    disk, fence = cluster.disks[0], cluster.timers.fence
    for part, holder, rival in zip(("record", "area"), boots, boots[2:]):
        bait = [Lease(f"in-a-bad-{part}", None)]
        async with _meeting_on_one_disk(cluster, holder, rival):
            await Job(bait, wait=fence, hold=fence).answered(cluster, holder)
            await asyncio.sleep(0.2)
            found = await sectors(cluster, "--lease", bait[0].name)
            async with cut([disk], [holder.host], "silent"):
                for sector in (sector for sector in found if sector["part"] == part):
                    await corrupt(cluster, disk, sector)
                Job(bait, wait=0.5).start(cluster, rival)
                await look_for(cluster, bait[0], rival, 1.5)
        await Job(bait, wait=3 * fence, proves="bad-sectors").run(cluster, rival)
    await corrupt(cluster, disk, (await sectors(cluster))[0])
    await _see_them_mended(cluster)


async def _see_them_mended(cluster: Cluster) -> None:
    deadline = now() + 2 * cluster.timers.fence
    while True:
        bad = [sector for sector in await sectors(cluster, "--disagree")
               if any(copy["state"] == "bad" for copy in sector["copies"])]
        if not bad or now() > deadline:
            break
        await asyncio.sleep(1)
    cluster.record.note("mended", bad=bad)


async def hide_a_grant_in_an_old_copy(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """Only the holder writes to the disk after the copy is made, so nobody else can tell."""
    disk, fence, holder, rival = cluster.disks[0], cluster.timers.fence, boots[0], boots[1]
    bait = [Lease("in-an-old-copy", None)]
    async with contextlib.AsyncExitStack() as faults, contextlib.AsyncExitStack() as before:
        await faults.enter_async_context(_meeting_on_one_disk(cluster, holder, rival))
        await before.enter_async_context(cut([disk], [boot.host for boot in boots[1:]], "silent"))
        await asyncio.sleep(0.05)
        await disk.send(do="snapshot", path=str(disk.snapshot))
        await Job(bait, wait=fence, hold=fence).answered(cluster, holder)
        await faults.enter_async_context(cut([disk], [holder.host], "silent"))
        await lose_contents(cluster, disk, empty=False, down_for=0)
        await before.aclose()
        Job(bait, wait=3 * fence).start(cluster, rival)
        await look_for(cluster, bait[0], rival, 4)
    await catch_up(cluster, disk)


async def put_a_twin_in_a_disks_place(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """A copy of disk 0 is served as disk 1, as if one array were listed twice."""
    original, disk = cluster.disks[:2]
    await original.send(do="snapshot", path=str(original.snapshot))
    before = await _digest(original)
    async with disk.crashed("--restore", original.snapshot):
        disk.file.replace(disk.snapshot)
    with disk.noted("foreign"):
        await asyncio.sleep(3)
        await asyncio.gather(*(ask_status(cluster, boot) for boot in boots[:6]))
    async with disk.crashed():
        disk.file.replace(original.snapshot)
        disk.snapshot.replace(disk.file)
    cluster.record.note("twin", untouched=await _digest(original) == before)
    await catch_up(cluster, disk)


async def _digest(disk: Disk) -> bytes:
    with disk.snapshot.open("rb") as file:
        return (await asyncio.to_thread(hashlib.file_digest, file, "sha1")).digest()


async def replace_a_running_array(cluster: Cluster, boots: Sequence[Boot]) -> None:
    """Half of the hosts keep the old address for a while. One of each half could make a majority
    with its own array, and the two would not meet."""
    old, fence, half = cluster.disks[-1], cluster.timers.fence, len(cluster.disks) // 2
    early, late = boots[::2], boots[1::2]
    cluster.emptied = old.number
    await asyncio.sleep(2 * fence)  # for the guests with images there to end
    straggler = Job([Lease("left-on-the-old-array", old.number)], wait=fence, hold=fence)
    await straggler.answered(cluster, late[0])
    new = await cluster.replace(old)
    await asyncio.gather(*(kill_and_restart(cluster, boot, "daemon", 0) for boot in early))
    await asyncio.gather(asyncio.sleep(fence + 3), _repair_too_soon(cluster, early[0], new))
    look_at_a_blank(cluster, new)
    bait = [Lease("on-two-arrays", None)]
    async with (cut(cluster.disks[:half], [early[0].host], "silent"),
                cut(cluster.disks[half:-1], [late[0].host], "silent")):
        rivals = asyncio.gather(*(Job(bait, wait=1, hold=0.3, rounds=int(fence)).run(cluster, boot)
                                  for boot in (early[0], late[0])))
        await repair(cluster, new, cluster.dice("replacement"), "--vacated")
        await look_for(cluster, bait[0], early[0], 3)
    await asyncio.gather(rivals, *(kill_and_restart(cluster, boot, "daemon", 0) for boot in late))
    await old.kill()
    await catch_up(cluster, new)
    cluster.emptied = None


async def _repair_too_soon(cluster: Cluster, boot: Boot, disk: Disk) -> None:
    await asyncio.sleep(2)  # for the restarted daemon to find the disk blank
    status, _ = await boot.tenure("disk", "repair", disk.number)
    cluster.record.note("early_repair", status=status, blocks=disk.file.stat().st_blocks)
