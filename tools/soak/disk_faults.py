"""The faults of disks in one storm.

A workload cannot know when a disk that forgot has caught up. So it forgets early in its storm, and
no other disk goes down in that round. That keeps to the Minority assumption.
"""

from .plan import DISKS, Json, Script

Span = tuple[float, float]

FIRST_HEADER = 4352
FENCES_TO_CATCH_UP = 2
SLOW_DISK: Json = {"latency_ms": 50, "jitter_ms": 50, "iops": 2000, "mib_s": 50}
A_TENTH: Json = {"latency_ms": 0.5, "jitter_ms": 0.2, "iops": 5000, "mib_s": 100}


def just_inside(script: Script, ride_out: float) -> float:
    return ride_out * script.random.uniform(0.97, 0.995)


def add_disk_faults(script: Script, index: int) -> list[Span]:
    """Returns the times in which no host has a majority."""
    start, end = script.plan.storms[index]
    _slow_spell(script, start, end)
    if index % 2 == 0:
        return [_outages(script, start, end, crash=index % 4 == 2)]
    disk, fence = script.random.choice(DISKS), script.plan.fence
    killed = start + script.random.uniform(0.2, 1) * fence
    back = killed + script.random.uniform(0.02, 0.8) * fence
    script.add(killed, "kill_disk", disks=[disk])
    if (index // 2 + script.plan.seed) % 2 == 0:
        script.add(script.random.uniform(*script.plan.storms[index - 1]), "snapshot_disk",
                   disks=[disk])
        # If the vote begins only after its return, it is kept out until it is added.
        script.add((killed + back) / 2, "remove_disk", disks=[disk])
        script.add(back, "start_disk", disks=[disk], state="snapshot")
        script.add(back + FENCES_TO_CATCH_UP * fence, "add_disk", disks=[disk])
        return []
    # Some damage lasts until the disk is replaced. These sectors hold the headers and the tables.
    for _ in range(4):
        script.add(script.random.uniform(start, killed), "corrupt", disks=[disk],
                   sector=FIRST_HEADER + script.random.randrange(5 * script.plan.hosts))
    script.add(back, "start_disk", disks=[disk], state="empty")
    script.add(back + script.random.uniform(0.05, 0.3) * fence, "repair_disk", disks=[disk])
    return []


def add_change(script: Script, index: int) -> None:
    """Hosts are still dying and booting then. Every storm has three disks, as its rules assume."""
    at = script.plan.storms[index][1]
    script.add(at, "upgrade_host", hosts=[script.plan.hosts - 1])
    if index == 0:
        script.add(at, "raise_level")
    if index % 2 == 0:
        script.add(at, "grow")
        script.add(at, "shrink")
    else:
        script.add(at, "replace_disk", disks=[index // 2 % len(DISKS)])


def _slow_spell(script: Script, start: float, end: float) -> None:
    length = script.random.uniform(0.1, 1) * script.plan.fence
    disks, speed = ((DISKS, A_TENTH) if script.chance(0.5) else
                    ([script.random.choice(DISKS)], SLOW_DISK))
    script.add(script.random.uniform(start, end - length), "slow", disks=disks, for_=length,
               **speed)


def _outages(script: Script, start: float, end: float, crash: bool) -> Span:
    """One of a majority, which must be ridden out, and one of a single disk, in either order."""
    half = (end - start) / 2
    wide, narrow = script.random.sample([start, start + half], 2)
    length = script.random.uniform(0.1, 1.5) * script.plan.fence
    _outage(script, narrow, half, [script.random.choice(DISKS)], length, script.chance(0.5))
    if crash:
        disks = sorted(script.random.sample(DISKS, script.random.randint(2, 3)))
        return _outage(script, wide, half, disks,
                       script.random.uniform(0.05, 0.8) * script.timers.stall, crash)
    return _outage(script, wide, half, DISKS, just_inside(script, script.timers.stall), crash)


def _outage(script: Script, start: float, room: float, disks: list[int], length: float,
            crash: bool) -> Span:
    margin = 0.1 * script.plan.fence
    at = script.random.uniform(start + margin, start + room - length - margin)
    if crash:
        script.add(at, "kill_disk", disks=disks)
        script.add(at + length, "start_disk", disks=disks)
    else:
        script.add(at, "stall", disks=disks, for_=length)
    return at, at + length
