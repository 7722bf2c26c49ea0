"""Random faults that overlap, within the assumptions."""

import asyncio
import random
from dataclasses import dataclass

from ..cluster.boot import Boot
from ..cluster.cluster import Cluster
from ..record import now
from .faults import (corrupt, cut, forget, freeze, freeze_a_winner, kill_and_restart, sectors,
                     together, upgrade)
from .jobs import Job, Lease


@dataclass(frozen=True)
class Mix:
    """A new kind of fault goes in a new mix, so that it makes no other kind rarer."""

    dice_prefix: str
    disk_faults: list[str]  # A deck, which is dealt to its end before it is shuffled again.
    first_disk_faults: list[str]
    cuts_that_spare_reads: float


OUTAGES = Mix("", ["old", "old", "empty", "stall", "stall", "crash", "crash", "freeze", "slow",
                   "rot"], ["empty", "old"], cuts_that_spare_reads=0)
SICKNESS = Mix("sick ", ["old", "empty", *2 * ["hold", "slow writes", "narrow"]],
               ["hold", "slow writes", "narrow"], cuts_that_spare_reads=0.6)


class Chaos:
    def __init__(self, cluster: Cluster, mix: Mix, seconds: float) -> None:
        self._cluster = cluster
        self._mix = mix
        self._fence = cluster.timers.fence
        self._end = now() + seconds

    async def run(self) -> None:
        """Returns once every fault has been lifted."""
        async with asyncio.TaskGroup() as faults:
            faults.create_task(self._break_disks())
            faults.create_task(self._restart_daemons(faults))
            dice = self._dice("host faults")
            while now() < self._end:
                faults.create_task(self._break_hosts(random.Random(dice.random())))
                await asyncio.sleep(dice.expovariate(len(self._cluster.boots) / self._fence / 3))

    def _dice(self, purpose: str) -> random.Random:
        return self._cluster.dice(self._mix.dice_prefix + purpose)

    async def _restart_daemons(self, faults: asyncio.TaskGroup) -> None:
        """Each host's, about once in two fence times, whatever else is wrong."""
        cluster, dice = self._cluster, self._dice("restarts")
        while now() < self._end:
            boot = cluster.boots[dice.randrange(len(cluster.boots))]
            away = dice.choice([0, 0, dice.uniform(0, 0.5), self._length(dice)])
            faults.create_task(upgrade(cluster, boot) if dice.random() < 0.4
                               else kill_and_restart(cluster, boot, "daemon", away))
            await asyncio.sleep(dice.expovariate(len(cluster.boots) / self._fence / 2))

    def _length(self, dice: random.Random) -> float:
        """Often close to the expiry, where a host's fate is a race."""
        return dice.choice([dice.uniform(0, 1), dice.uniform(0, 1.3) * self._fence,
                            self._cluster.timers.expiry - dice.uniform(-1, 2)])

    async def _break_hosts(self, dice: random.Random) -> None:
        cluster, seconds = self._cluster, self._length(dice)
        boot = cluster.boots[dice.randrange(len(cluster.boots))]
        kind = dice.choices(["power", "blackout", "freeze", "kill", "cut", "leave", "winner"],
                            [3, 0.3, 5, 3, 8, 2, 3])[0]
        if kind == "power":
            boot.kill("power")
        elif kind == "blackout":
            share = dice.choice([0.5, 1])
            for victim in cluster.boots.values():
                if dice.random() < share:
                    victim.kill("power")
        elif kind == "freeze":
            await freeze(cluster, boot, dice.choice(["host", "daemon", "feeder"]), seconds)
        elif kind == "winner":
            job = Job([Lease(f"just-won-{dice.randrange(9)}-in-chaos", 0)], hold=seconds + 1)
            await freeze_a_winner(cluster, boot, job, seconds)
        elif kind == "kill":
            await kill_and_restart(cluster, boot, dice.choice(["daemon", "feeder"]), seconds / 4)
        elif kind == "cut":
            disks = dice.sample(cluster.disks, dice.randint(1, len(cluster.disks)))
            mode = dice.choice(["silent", "error", "lose_replies"])
            traffic = {"only": "writes"} if dice.random() < self._mix.cuts_that_spare_reads else {}
            async with cut(disks, [boot.host], mode, **traffic):
                await asyncio.sleep(seconds)
        else:
            await self._leave(boot)

    async def _leave(self, boot: Boot) -> None:
        boot.takes_jobs = False
        for _ in range(10):
            await asyncio.sleep(0.5)
            if (await boot.tenure("leave"))[0] != 2:
                break
        boot.takes_jobs = True

    async def _break_disks(self) -> None:
        """One fault at a time, so that no disk is down while another has not caught up."""
        cluster, dice = self._cluster, self._dice("disk faults")
        kinds = self._mix.first_disk_faults[::-1]
        while now() < self._end:
            if not kinds:
                kinds = dice.sample(self._mix.disk_faults, len(self._mix.disk_faults))
            kind = kinds.pop()
            if kind in ("old", "empty"):
                await forget(cluster, dice.choice(cluster.disks), kind == "empty", dice)
            elif kind == "rot":
                await self._rot(dice)
            else:
                await self._take_disks_away(kind, dice)
            await asyncio.sleep(dice.uniform(0, self._fence / 3))

    async def _rot(self, dice: random.Random) -> None:
        """Always on one disk, since some sectors stay bad. Its first header is spared."""
        used = (await sectors(self._cluster))[1:]
        for sector in dice.sample(used, min(5, len(used))):
            await corrupt(self._cluster, self._cluster.disks[0], sector)

    async def _take_disks_away(self, kind: str, dice: random.Random) -> None:
        minority = len(self._cluster.disks) // 2
        count = dice.choice([1, minority, minority + 1, len(self._cluster.disks)])
        seconds = self._length(dice) * (2 if count <= minority else 0.7)
        latency, jitter = dice.choice([5, 100]), dice.choice([20, 600])
        async with together(
                disk.fault("stall") if kind == "stall" else
                disk.fault("stall", only="writes") if kind == "hold" else
                disk.fault("slow", latency_ms=10 * latency, only="writes")
                if kind == "slow writes" else
                disk.fault("slow", iops=30 * len(self._cluster.boots)) if kind == "narrow" else
                disk.crashed() if kind == "crash" else
                disk.frozen() if kind == "freeze" else
                disk.fault("slow", latency_ms=latency, jitter_ms=jitter)
                for disk in dice.sample(self._cluster.disks, count)):
            await asyncio.sleep(seconds)
