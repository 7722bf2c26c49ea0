"""The faults that drills and chaos share."""

import asyncio
import contextlib
import json
import random
import signal
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import AsyncContextManager

from ..cluster.boot import Boot
from ..cluster.cluster import Cluster, wait_until
from ..cluster.disk import Disk
from ..record import Event, now
from .jobs import Job, Lease
from .load import ask_status, look_from_everywhere


@contextlib.asynccontextmanager
async def together(faults: Iterable[AsyncContextManager[None]]) -> AsyncIterator[None]:
    entered = list(faults)
    await asyncio.gather(*(fault.__aenter__() for fault in entered))
    yield
    await asyncio.gather(*(fault.__aexit__(None, None, None) for fault in entered))


def cut(disks: Sequence[Disk], hosts: Sequence[int], mode: str,
        **traffic: str) -> AsyncContextManager[None]:
    return together(disk.fault("cut", hosts=hosts, mode=mode, **traffic) for disk in disks)


async def freeze(cluster: Cluster, boot: Boot, part: str, seconds: float) -> None:
    send = {"host": boot.group.signal, "daemon": boot.daemon.signal, "feeder": boot.feeder.signal}
    cluster.record.note("freeze", boot=boot.number, part=part, seconds=seconds)
    send[part](signal.SIGSTOP)
    await asyncio.sleep(seconds)
    send[part](signal.SIGCONT)


async def freeze_a_winner(cluster: Cluster, boot: Boot, job: Job, seconds: float) -> None:
    """The client stops its daemon as the grant returns, and everybody else is asked who has it."""
    daemon = boot.daemon
    if daemon.status is not None:
        return
    job.freezes = daemon.pid
    _, generation = await job.answered(cluster, boot)
    cluster.record.note("freeze", boot=boot.number, part="daemon", seconds=seconds)
    if generation:
        others = [other for other in cluster.joined() if other is not boot]
        look_from_everywhere(cluster, job.leases[0], others[:3])
    await asyncio.sleep(seconds)
    daemon.signal(signal.SIGCONT)


async def kill_and_restart(cluster: Cluster, boot: Boot, part: str, seconds: float) -> None:
    process = boot.daemon if part == "daemon" else boot.feeder
    if part == "daemon":
        # One that is leaving would join afresh, and the record has one ID for each boot.
        if boot.awaits_daemon or not boot.takes_jobs or process.status == 0:
            return
        boot.awaits_daemon = True
    process.signal(signal.SIGKILL)
    await process.exited.wait()
    cluster.record.note("part_killed", boot=boot.number, part=part, away=seconds)
    await asyncio.sleep(seconds)
    if part == "daemon":
        boot.daemon, boot.awaits_daemon = boot.start_daemon(), False
    else:
        await boot.start_feeder()


async def upgrade(cluster: Cluster, boot: Boot, expected: int | None = None) -> None:
    """Puts the other copy of the program in place. 69 is expected of one that does not run."""
    if not boot.group.alive:
        return
    old, new = sorted(cluster.programs.daemons, key=lambda copy: not copy.samefile(boot.program))
    daemon, asked = boot.daemon, now()
    boot.install(cluster.programs.broken_daemon if expected == 69 else new)
    status, _ = await boot.tenure("restart")
    runs = None
    with contextlib.suppress(OSError):
        runs = "new" if new.samefile(f"/proc/{daemon.pid}/exe") else "old"
    if expected == 69 and boot.group.alive:
        boot.install(old)
    cluster.record.note("upgrade", boot=boot.number, asked=asked, status=status, expected=expected,
                        runs=runs)


async def forget(cluster: Cluster, disk: Disk, empty: bool, dice: random.Random) -> None:
    """Has a disk lose grants that one group of hosts made without a second disk, while another
    group cannot see a third. Returns when it has caught up, or should long have."""
    fence = cluster.timers.fence
    hosts = dice.sample(sorted(cluster.boots), 2 * (len(cluster.boots) // 3))
    others = [other for other in cluster.disks if other is not disk]
    dice.shuffle(others)
    half = len(others) // 2
    await disk.send(do="snapshot", path=str(disk.snapshot))
    async with cut(others[:half], hosts[::2], "silent"), cut(others[half:], hosts[1::2], "silent"):
        # The rival can learn of this grant only from the disk that forgets it.
        holder, rival = (cluster.boots[host] for host in hosts[:2])
        bait = [Lease("forgotten", None)]
        Job(bait, wait=1, hold=fence).start(cluster, holder)
        await asyncio.sleep(dice.uniform(1, fence / 3))
        async with cut([disk], [holder.host], "silent"):
            await lose_contents(cluster, disk, empty, dice.choice([0, 0, fence / 4]))
            Job(bait, wait=2 * fence).start(cluster, rival)
            with disk.noted("blank") if empty else contextlib.nullcontext():
                await asyncio.sleep(dice.uniform(2, fence / 2))
                cluster.in_background(ask_status(cluster, rival, [bait[0].name]))
                await asyncio.sleep(0.5)
        await asyncio.sleep(dice.choice([0, 0.3, 0.3, 1.3]) * fence)
    if empty:
        look_at_a_blank(cluster, disk)
        await repair(cluster, disk, dice)
    await catch_up(cluster, disk)


def look_at_a_blank(cluster: Cluster, disk: Disk) -> None:
    """Its file is one hole until somebody writes to it."""
    cluster.record.note("blank", disk=disk.number, blocks=disk.file.stat().st_blocks)


async def catch_up(cluster: Cluster, disk: Disk) -> None:
    since = now() + cluster.timers.fence
    if await wait_until(lambda: _is_ok_for_all(cluster, disk, since), 10 * cluster.timers.fence):
        cluster.record.note("caught_up", disk=disk.number)


async def sectors(cluster: Cluster, *options: str) -> list[Event]:
    """What `tenure dump` finds on the disks."""
    status, text = await cluster.on_disks("dump", "--json", *options)
    return list(json.loads(text)["clusters"][0]["sectors"]) if status == 0 else []


async def corrupt(cluster: Cluster, disk: Disk, sector: Event) -> None:
    cluster.record.note("corrupted", disk=disk.number, sector=sector["sector"], part=sector["part"])
    await disk.send(do="corrupt", sector=sector["sector"])


async def lose_contents(cluster: Cluster, disk: Disk, empty: bool, down_for: float) -> None:
    async with disk.crashed(*([] if empty else ["--restore", disk.snapshot])):
        await asyncio.sleep(down_for)
        if empty:
            disk.file.unlink()
        cluster.record.note("forgot", disk=disk.number, empty=empty)


async def repair(cluster: Cluster, disk: Disk, dice: random.Random, *options: str) -> None:
    """The host that runs the command may be dying or cut off, so an operator tries others."""
    deadline = now() + 10 * cluster.timers.fence
    while now() < deadline:
        if joined := cluster.joined():
            status, said = await dice.choice(joined).tenure("disk", "repair", disk.number, *options,
                                                            with_errors=True)
            cluster.record.note("repair", disk=disk.number, status=status)
            if status == 0 or _is_ok_for_all(cluster, disk, now() - 3):
                return
            # A daemon that started since the loss asks if it is the same array.
            if "add --vacated" in said:
                options = ("--vacated",)
        await asyncio.sleep(1)


def _is_ok_for_all(cluster: Cluster, disk: Disk, since: float) -> bool:
    views = {boot.status["disks"][disk.number]["state"] for boot in cluster.boots.values()
             if boot.status and boot.status["state"] == "joined"
             and boot.status["asked"] > max(since, now() - 3)}
    return now() > since + 2 and views - {"unreachable"} == {"ok"}
