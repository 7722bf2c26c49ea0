"""Clients on every host that contend for a few leases, and that ask for the status."""

import asyncio
import itertools
import json
import random
import signal
from collections.abc import Sequence

from ..cluster.boot import Boot
from ..cluster.cluster import Cluster
from ..cluster.disk import Disk
from ..cluster.processes import Process
from ..record import now
from .jobs import Job, Lease

CLIENTS_PER_HOST = 3
FULL_PACE = 16  # With more hosts than this, each one pauses longer, and the load is the same.
ODD_NAMES = ['-dash', 'a "quoted" {name}', "two\u2028lines", "größe-日本", "x" * 255]


async def ask_status(cluster: Cluster, boot: Boot, names: Sequence[str] = ()) -> None:
    asked = now()
    status, text = await boot.tenure("status", "--json", *(f"--lease={name}" for name in names))
    if status == 0:
        boot.status = view = json.loads(text) | {"asked": asked}
        cluster.record.note("status", boot=boot.number, named=names, **view)


async def ask_who(cluster: Cluster, boot: Boot, names: Sequence[str]) -> None:
    asked = now()
    status, text = await boot.tenure("who", "--json", *(f"--lease={name}" for name in names))
    if status in (0, 1, 3):
        cluster.record.note("who", boot=boot.number, named=names, asked=asked, status=status,
                            leases=[json.loads(line) for line in text.split("\n") if line])


async def ask_the_leader(cluster: Cluster, boot: Boot, election: str) -> None:
    asked = now()
    status, text = await boot.tenure("elect", election, "--json")
    if status in (0, 1):
        lease = {"name": election, "holder": json.loads(text)["leader"], "readers": []}
        cluster.record.note("who", boot=boot.number, named=[election], asked=asked, status=status,
                            leases=[lease])


async def ask_the_disks(cluster: Cluster, names: Sequence[str] = (),
                        disks: Sequence[Disk] = ()) -> None:
    asked = now()
    status, text = await cluster.outside.run(
        [cluster.programs.tenure, "status", "--json", *(f"--lease={name}" for name in names),
         *(f"--disk={disk.address}" for disk in disks or cluster.disks)])
    if status == 0:
        cluster.record.note("outside_status", boot=None, named=names, asked=asked,
                            **json.loads(text))


def look_from_everywhere(cluster: Cluster, lease: Lease, boots: Sequence[Boot]) -> None:
    """Asks those hosts in each way, and each majority of disks. It waits for no answer."""
    for boot in boots:
        cluster.in_background(ask_status(cluster, boot))
        cluster.in_background(ask_who(cluster, boot, [lease.name]))
        if lease.disk is None:
            cluster.in_background(ask_the_leader(cluster, boot, lease.name))
    for disks in itertools.combinations(cluster.disks, len(cluster.disks) // 2 + 1):
        cluster.in_background(ask_the_disks(cluster, [lease.name], disks))


async def look_for(cluster: Cluster, lease: Lease, boot: Boot, seconds: float) -> None:
    for _ in range(round(seconds / 0.5)):
        look_from_everywhere(cluster, lease, [boot])
        await asyncio.sleep(0.5)


class Load:
    def __init__(self, cluster: Cluster, hosts: int) -> None:
        names = [f"vm-{n}" for n in range(6 * hosts)] + ODD_NAMES
        self.images = [Lease(name, n % len(cluster.disks)) for n, name in enumerate(names)]
        # Every second one's leaders write.
        self.elections = [Lease(f"leader-{n}", n % len(cluster.disks) if n % 2 else None, True)
                          for n in range(max(3, hosts // 2))]
        self.bases = self.images[2:8]  # These have readers too.
        self._cluster = cluster
        self._running = True
        self._pause = max(1, hosts / FULL_PACE)
        self._clients = [cluster.in_background(self._be_a_client(host, n))
                         for host in range(hosts) for n in range(CLIENTS_PER_HOST)]
        self.watchers = [cluster.in_background(self._watch(host)) for host in range(hosts)]
        self.watchers.append(cluster.in_background(self._watch_from_outside()))

    async def stop(self, seconds: float) -> None:
        """Lets the jobs end by themselves, and counts those that do not."""
        self._running = False
        _, stuck = await asyncio.wait(self._clients, timeout=seconds)
        self._cluster.record.note("load_stopped", stuck=len(stuck))

    def _has_images(self, leases: Sequence[Lease]) -> bool:
        return all(lease.disk is None or lease.disk != self._cluster.emptied for lease in leases)

    def _pick_job(self, dice: random.Random) -> Job:
        fence = self._cluster.timers.fence
        via = dice.choice(["one", "one", "each", "all", "command"])
        kind = dice.choices(["election", "share", "image"], [2, 2, 7])[0]
        if kind == "election":
            leases = [dice.choice(self.elections)]
            via = dice.choice([via, "python"])
        elif kind == "share":
            leases = dice.sample(self.bases, 1 if via == "one" else dice.randint(1, 3))
        else:
            # A few leases are hot, and the rest keep the load going while those wait for a fence.
            pool = self.images[:dice.choice([4, 12, len(self.images), len(self.images)])]
            leases = dice.sample(pool, 1 if via == "one" else dice.randint(1, len(pool) // 12 + 2))
        hold = dice.choices([0, 0.02, 0.3, fence / 3], [6, 6, 4, 1])[0]
        return Job(leases, via, hold=hold, rounds=20 if hold < 0.1 else 1,
                   wait=dice.choices([0, 0.05, 0.3, fence / 2], [6, 3, 3, 1])[0],
                   ending=dice.choices(["release", "die", "fork"], [20, 1, 1])[0],
                   patience=dice.choice([0.3, fence / 2]),
                   names_no_disk=leases[0].disk is not None and dice.random() < 0.1,
                   shared=kind == "share",
                   sheds=dice.choice(["", "mark", "cgroup"]) * (via != "command"),
                   value_size=0 if kind == "share" or via == "command" else
                   dice.choice([20, 200] + [0] * 4 * (via != "python")),
                   cancel_after=dice.choice([None, None, dice.uniform(0, 0.01)]))

    async def _be_a_client(self, host: int, number: int) -> None:
        dice = self._cluster.dice(f"client {host} {number}")
        while self._running:
            await asyncio.sleep(dice.uniform(0.05, 0.4) * self._pause)
            boot = self._cluster.boots.get(host)
            if not boot or not boot.group.alive or not boot.takes_jobs:
                continue
            if dice.random() < 0.15:
                await self._hand_over(dice, boot)
                continue
            job = self._pick_job(dice)
            if not self._has_images(job.leases):
                continue
            if job.via == "python":
                job.ending = "release"
            if job.wait > 0.1:
                job.rounds = 1
            process = job.start(self._cluster, boot)
            if dice.random() < 0.08 and job.ending != "fork":
                await self._interfere(dice, job, process)
            await process.exited.wait()

    async def _hand_over(self, dice: random.Random, giver: Boot) -> None:
        """Presenters come early, on time and late, and other clients want the lease too."""
        cluster = self._cluster
        leases = [dice.choice(self.images[:dice.choice([12, len(self.images)])])]
        if not self._has_images(leases):
            return
        job = Job(leases, wait=0.3, hold=0.1, linger=dice.choice([0.02, 0.3, 1]),
                  ending=dice.choice(["offer", "offer_and_exit", "offer_and_resume"]))
        job.shared = leases[0] in self.bases and job.ending != "offer_and_resume"
        process, generation = await job.answered(cluster, giver)

        async def present(delay: float, wait: float, host: int) -> None:
            await asyncio.sleep(delay)
            presenter = Job(leases, wait=wait, presents=generation, shared=job.shared)
            await presenter.run(cluster, cluster.boots[host])

        await asyncio.gather(process.exited.wait(), *(
            present(dice.choice([0, 0.11, 0.11, 0.5, 1.5]), dice.choice([0, 0.5]), host)
            for host in dice.choices(sorted(cluster.boots), k=3 if generation else 0)))

    async def _interfere(self, dice: random.Random, job: Job, process: Process) -> None:
        await asyncio.sleep(dice.uniform(0, 0.3))
        if dice.random() < 0.5:
            process.signal(signal.SIGSTOP)
            await asyncio.sleep(dice.uniform(0, self._cluster.timers.fence / 2))
            process.signal(signal.SIGCONT)
            return
        job.kill(self._cluster, process)

    async def _watch(self, host: int) -> None:
        dice = self._cluster.dice(f"status {host}")
        watched = None
        while True:
            await asyncio.sleep(dice.uniform(0.5, 1.5) * self._pause)
            if boot := self._cluster.boots.get(host):
                if boot is not watched:
                    watched = boot
                    Job(self.elections[:2], "watch").start(self._cluster, boot)
                await ask_status(self._cluster, boot, self._some_names(dice))
                if dice.random() < 0.25:
                    await ask_who(self._cluster, boot, [lease.name for lease in self.images[:12]])
                    await ask_the_leader(self._cluster, boot, dice.choice(self.elections).name)

    async def _watch_from_outside(self) -> None:
        dice = self._cluster.dice("status from outside")
        while True:
            await asyncio.sleep(dice.uniform(0.2, 0.8))
            disks = self._cluster.disks
            some = dice.sample(disks, dice.choice([len(disks), len(disks) // 2 + 1]))
            await ask_the_disks(self._cluster, self._some_names(dice), some)

    def _some_names(self, dice: random.Random) -> list[str]:
        some = dice.sample(self.images + self.elections, dice.choice([0, 8]))
        return [lease.name for lease in some]
