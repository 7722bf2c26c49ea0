"""Faults on an otherwise healthy cluster, under load, for the promises that state a time."""

import asyncio
import contextlib

from ..cluster.boot import Boot
from ..cluster.cluster import Cluster
from ..record import now
from .faults import cut, freeze, kill_and_restart, together
from .jobs import FOR_EVER, Job, Lease
from .load import ask_who

# How a holder fails: the kind of cut, and whether its writes may land unanswered on a majority.
FAILURES = {"power": False, "daemon": False, "silent": False, "lose_replies": True,
            "crash_loop": False}


async def try_what_must_be_refused(cluster: Cluster) -> None:
    boot = cluster.boots[0]
    keeper = Job([Lease("kept", None)], wait=5, hold=FOR_EVER)
    process, _ = await keeper.answered(cluster, boot)
    await boot.tenure("run", "joined", "--wait=5", "--", "true")
    await asyncio.sleep(1)
    attempts: list[tuple[int, list[str]]] = [
        (2, ["leave"]),
        (2, ["disk", "repair", "0"]),
        (2, ["disk", "repair", "9"]),
        (2, ["run", "x" * 256, "--", "true"]),
        (2, ["run", "", "--", "true"]),
        *((2, [verb, name, "--", "true"]) for verb in ("run", "elect")
          for name in ("kept ", " kept", "kept\r", "\ufeffkept", "kept\u00a0")),
        (2, ["run", "spare", "--image-disk=9", "--", "true"]),
        (75, ["run", "spare", "kept", "--", "true"]),
        (1, ["elect", "nobody"]),
    ]

    async def attempt(expected: int, words: list[str]) -> None:
        status, _ = await boot.tenure(*words)
        cluster.record.note("refusal", what=" ".join(words)[:40], expected=expected, status=status)

    await asyncio.gather(*(attempt(*each) for each in attempts))
    for verb, expected in (("format", 1), ("maintain", 75)):
        status, _ = await cluster.on_disks(verb)
        cluster.record.note("refusal", what=verb, expected=expected, status=status)
    second = boot.start_daemon()
    await second.exited.wait()
    cluster.record.note("refusal", what="a second daemon", expected=1, status=second.status)
    keeper.kill(cluster, process)


async def stall_every_array(cluster: Cluster, kind: str = "stall", **traffic: str) -> None:
    """Begins just before one host's renewal is due, which is the worst phase."""
    timers = cluster.timers
    await cluster.boots[0].next_renewal()
    await asyncio.sleep(timers.renew - 0.1)
    boots, began = cluster.joined(), now()
    async with together(disk.fault("stall", **traffic) for disk in cluster.disks):
        await asyncio.sleep(began + timers.stall - now())
    await see_who_survives(cluster, kind, boots, began)


async def hang_hosts(cluster: Cluster) -> None:
    """One host hangs just before its renewal is due, and the others at any phase."""
    boots = cluster.joined()[:4]
    await boots[0].next_renewal()
    await asyncio.sleep(cluster.timers.renew - 0.1)
    began = now()
    await asyncio.gather(*(freeze(cluster, boot, "host", cluster.timers.hang) for boot in boots))
    await see_who_survives(cluster, "hang", boots, began)


async def see_who_survives(cluster: Cluster, kind: str, boots: list[Boot], began: float) -> None:
    lasted = now() - began
    await asyncio.sleep(began + cluster.timers.fence - now())
    cluster.record.note("ride_out", kind=kind, began=began, lasted=lasted,
                        boots=[boot.number for boot in boots])


async def _hold_until_it_fails(cluster: Cluster, victim: Boot, leases: list[Lease]) -> None:
    """A fault that came before the grant would leave no takeover to time."""
    long = 2 * cluster.timers.fence
    job = Job(leases, "all", wait=long, hold=2 * long, patience=long)
    await asyncio.gather(job.answered(cluster, victim), asyncio.sleep(1))


async def pause_an_array_under_a_dying_holder(cluster: Cluster, how: str = "paused",
                                              **traffic: str) -> None:
    """The image on the paused array must wait for it, and the one on another must not."""
    heir, victim = cluster.joined()[-2:]
    queued, elsewhere = Lease(f"{how}-image", 1), Lease(f"not-{how}-image", 0)
    long = 2 * cluster.timers.fence
    await _hold_until_it_fails(cluster, victim, [queued, elsewhere])
    async with cluster.disks[1].fault("stall", **traffic):
        await asyncio.sleep(0.3)
        await victim.next_renewal()
        cluster.record.note("failover", how=how, boot=victim.number, unanswered=False,
                            lacks_a_disk=True, leases=[elsewhere.name])
        victim.kill("power")
        takeovers = asyncio.gather(*(Job([lease], wait=long, patience=long).run(cluster, heir)
                                     for lease in (queued, elsewhere)))
        await asyncio.gather(_watch_a_drain(cluster, queued, heir),
                             asyncio.sleep(cluster.timers.failover(False, lacks_a_disk=True)))
    await takeovers


async def _watch_a_drain(cluster: Cluster, lease: Lease, waiter: Boot) -> None:
    await asyncio.sleep(cluster.timers.fence)
    for _ in range(6):
        for boot in (waiter, cluster.joined()[0]):
            cluster.in_background(ask_who(cluster, boot, [lease.name]))
        await asyncio.sleep(0.4)


async def kill_leaders_under_a_stall(cluster: Cluster) -> None:
    """Each leaves a write in the array's queue. They name that disk, or leave the default."""
    heir, victim = cluster.joined()[:2]
    long = 2 * cluster.timers.fence
    leaders = [Job([Lease(f"stalled-{via}-leader-{unset}", 2, election=True)], via, wait=long,
                   hold=long, patience=long, names_no_disk=unset)
               for via in ("one", "python") for unset in (False, True)]
    started = await asyncio.gather(*(job.answered(cluster, victim) for job in leaders))
    successors = asyncio.gather(*(
        Job(job.leases, job.via, wait=long, patience=long, names_no_disk=job.names_no_disk)
        .run(cluster, heir) for job in leaders))
    await asyncio.sleep(1)
    async with cluster.disks[2].fault("stall"):
        await asyncio.sleep(0.5)
        for job, (process, _) in zip(leaders, started):
            job.kill(cluster, process)
        await asyncio.sleep(1.5)
    await successors


async def fail_holders(cluster: Cluster) -> None:
    boots = cluster.dice("failover").sample(cluster.joined(), len(cluster.joined()))
    count = len(FAILURES) - (len(boots) < 7)
    victims, heirs = boots[:count], boots[count:]
    await asyncio.gather(*(_fail_holder(cluster, how, victim, heirs)
                           for how, victim in zip(FAILURES, victims)))


async def _fail_holder(cluster: Cluster, how: str, victim: Boot, heirs: list[Boot]) -> None:
    """Fails it just after a renewal, which is the worst phase."""
    leases = [Lease(f"{how}-image", 0), Lease(f"{how}-leader", None)]
    long = 2 * cluster.timers.fence
    await _hold_until_it_fails(cluster, victim, leases)
    await victim.next_renewal()
    cluster.record.note("failover", how=how, boot=victim.number, unanswered=FAILURES[how],
                        leases=[lease.name for lease in leases])
    async with contextlib.AsyncExitStack() as faults:
        if how == "power":
            victim.kill("power")
        elif how == "daemon":
            cluster.in_background(
                kill_and_restart(cluster, victim, "daemon", cluster.timers.expiry))
        else:
            majority = cluster.disks[:len(cluster.disks) // 2 + 1]
            mode = "silent" if how == "crash_loop" else how
            await faults.enter_async_context(cut(majority, [victim.host], mode))
            if how == "crash_loop":
                cluster.in_background(_crash_again_and_again(cluster, victim))
        await asyncio.gather(*(Job([lease], wait=long).run(cluster, heir)
                               for lease in leases for heir in heirs[:3]))


async def _crash_again_and_again(cluster: Cluster, boot: Boot) -> None:
    while boot.group.alive:
        await kill_and_restart(cluster, boot, "daemon", 0)
        await asyncio.sleep(0.7)
