"""Draws the workloads."""

import functools
import itertools
import random

from .replay import GOOD, TIMERS, image_disk, simulate

DISK_FAULTS = [
    "down",
    "restart",
    "old",
    "empty",
    "hang",
    "stall",
    "hold-writes",
    "stall-writes",
    "slow",
    "flap",
    "all-stall",
    "all-restart",
]
HOST_FAULTS = [
    "kill",
    "freeze",
    "freeze-daemon",
    "cut",
    "cut-a-while",
    "cut-majority",
    "cut-most",
    "stop",
    "reboot",
    "reboot-id",
    "crash",
    "crash-all",
    "power-loss",
]
FAULTS = DISK_FAULTS + HOST_FAULTS
KINDS = ["waiter", "late", "new", "election", "handover", "shares", "together", "join", "release"]
CROSS = list(itertools.product(KINDS, FAULTS, FAULTS))
MODES = ["silent", "error", "lose_replies"]


def generate(seed, index, simulator):
    """The kind of request and the first two faults go round CROSS. The rest is drawn."""
    rng = random.Random(f"{seed}/{index}")
    kind, *faults = CROSS[(seed * 1009 + index * 7919) % len(CROSS)]
    faults += rng.choices(FAULTS, k=rng.choice([0, 0, 1, 1, 1, 1, 2]))
    hosts, disks = rng.choice([3, 4, 4, 5, 6, 8, 12]), rng.choice([3, 3, 3, 5])
    timers = rng.choice(list(TIMERS))
    T = TIMERS[timers]
    R, F = T["R"], T["F"]
    busy = rng.random() < 0.3
    kinds = {kind, *rng.sample(KINDS, rng.randint(1, 5))} if busy else {kind}
    head = {
        "hosts": hosts + ("join" in kinds),
        "disks": disks,
        "seed": rng.randrange(1 << 30),
        "timers": timers,
        "duration": 1,
        "disk": {"latency_ms": rng.choice([0.5, 0.5, 3]), "jitter_ms": rng.choice([0, 0.3])},
    }
    if "join" in kinds:
        head["down"] = [hosts]
    events = []

    def add(at, do, **fields):
        events.append({"at": round(max(at, 0), 3), "do": do, **fields})

    def gap():
        if rng.random() < 0.4:
            return rng.uniform(0.1, rng.choice([3, R, F, 2 * F]))
        marks = [0, 0, 0.1, 0.5, 1, 2, 3, R, 2 * R, F / 2, F - 6, F - R, F, F, F + 2, F + R, 2 * F]
        return max(0, rng.choice(marks) + rng.choice([0, 0.002, rng.uniform(-1, 1)]))

    @functools.cache
    def id_of(host):
        joins = simulate([head], simulator)[2]
        return [j["host_id"] for j in joins if j["ev"] == "joined" and j["host"] == host][-1]

    t = start = rng.choice([4, 20, F + 10, 2 * F + 20, 2 * F + 20, 400]) + rng.uniform(0, R)
    dies = bool(kinds & {"waiter", "late", "election", "shares", "together"}) or rng.random() < 0.2
    if dies:
        faults.insert(rng.randint(0, len(faults)), "death")
    moments, calm, spent, late_repairs = [], t, set(), []
    everyone, every_disk = list(range(hosts)), list(range(disks))

    if rng.random() < 0.3:  # One array is far away.
        add(
            0,
            "slow",
            disks=[rng.randrange(disks)],
            latency_ms=rng.choice([8, 25, 60]),
            **{"for": GOOD},
        )

    def some_disks(exclusive=False):
        free = [d for d in every_disk if d not in spent] or every_disk
        pool = free if exclusive or rng.random() < 0.8 else every_disk
        chosen = rng.sample(pool, min(len(pool), rng.choice([1, 1, 2]) if disks == 5 else 1))
        spent.update(chosen)
        return chosen

    def brief(most):
        return round(rng.choice([0.1, 0.5, most, rng.uniform(0.1, most)]), 3)

    def only():
        return {"only": "writes"} if rng.random() < 0.25 else {}

    for fault in faults:
        host = rng.choice([0, 1, 1, 1, 2, rng.randrange(head["hosts"])])
        length = round(max(0.1, gap()), 3)
        if fault == "death":
            length, how = 0, rng.choice(["kill", "kill", "kill", "freeze", "daemon", "cut"])
            if how == "kill":
                add(t, "kill_host", hosts=[0], after_renewal=rng.random() < 0.3)
            elif how == "freeze":
                add(t, "freeze_host", hosts=[0], **{"for": GOOD})
            elif how == "daemon":
                add(t, "kill_daemon", hosts=[0])
            else:
                add(
                    t,
                    "cut",
                    hosts=[0],
                    disks=rng.sample(every_disk, rng.randint(disks // 2 + 1, disks)),
                    mode=rng.choice(MODES),
                    **{"for": GOOD},
                    **only(),
                )
        elif fault == "down":
            length = 0
            add(t, "kill_disk", disks=some_disks())
        elif fault in ("restart", "old", "empty"):
            chosen = some_disks(True)
            length = rng.choice([0.1, 0.5, length])
            if fault == "old":
                add(0, "snapshot_disk", disks=chosen)
                add(rng.choice([0, rng.uniform(0, t), t - 1]), "snapshot_disk", disks=chosen)
            add(t, "kill_disk", disks=chosen)
            add(
                t + length,
                "start_disk",
                disks=chosen,
                state={"restart": "intact", "old": "snapshot", "empty": "empty"}[fault],
            )
            if fault == "empty":
                length += 2 + rng.choice([0, gap()])
                add(t + length, "repair_disk", disks=chosen)
                late_repairs += chosen
        elif fault in ("hang", "stall", "hold-writes", "stall-writes"):
            lasting = fault in ("hang", "hold-writes")
            add(
                t,
                "stall",
                disks=some_disks(),
                **{"for": GOOD if lasting else length},
                **({"only": "writes"} if "writes" in fault else {}),
            )
            length *= not lasting
        elif fault == "slow":
            length *= rng.random() < 0.5
            add(
                t,
                "slow",
                disks=some_disks(),
                latency_ms=rng.choice([20, 100, 300, 20 * F]),
                **{"for": length or GOOD},
                **only(),
            )
        elif fault == "flap":
            length, period, chosen = (
                0,
                rng.choice([5, 8, R + 1, F / 2, F - 1]),
                some_disks(True)[:1],
            )
            how = rng.choice(["kill", "error", "stall"])
            for turn in range(int(14 * F / period)):
                at = t + turn * period
                if how == "kill":
                    add(at, "kill_disk", disks=chosen)
                    add(at + 1, "start_disk", disks=chosen)
                elif how == "error":
                    add(
                        at,
                        "cut",
                        hosts=list(range(head["hosts"])),
                        disks=chosen,
                        mode="error",
                        **{"for": 1},
                    )
                else:
                    add(at, "stall", disks=chosen, **{"for": period * 0.8})
        elif fault == "all-stall":
            length = brief(T["cut"])
            add(t, "stall", disks=every_disk, **{"for": length}, **only())
        elif fault == "all-restart":
            length, chosen = brief(T["crash"]), [d for d in every_disk if d not in spent]
            if chosen:
                add(t, "kill_disk", disks=chosen)
                add(t + length, "start_disk", disks=chosen)
        elif fault in ("kill", "stop"):
            length = 0
            add(t, f"{fault}_host", hosts=[rng.choice([0, 2, 2, hosts - 1])])
        elif fault in ("freeze", "freeze-daemon"):
            length = brief(T["hang"]) if rng.random() < 0.8 else length
            add(
                t,
                "freeze_host",
                hosts=[host],
                **{"for": length},
                **({"only": "daemon"} if "daemon" in fault else {}),
            )
        elif fault in ("cut", "cut-a-while", "cut-most"):
            length *= fault == "cut-a-while" or (fault == "cut-most" and rng.random() < 0.3)
            who = (
                rng.sample(everyone, rng.randint(hosts // 2, hosts - 1))
                if "most" in fault
                else [host]
            )
            add(
                t,
                "cut",
                hosts=who,
                disks=some_disks(),
                mode=rng.choice(MODES),
                **{"for": length or GOOD},
                **only(),
            )
        elif fault == "cut-majority":
            length = brief(T["cut"]) if rng.random() < 0.8 else length
            add(
                t,
                "cut",
                hosts=[host],
                disks=rng.sample(every_disk, rng.randint(disks // 2 + 1, disks)),
                mode=rng.choice(MODES),
                **{"for": length},
                **only(),
            )
        elif fault in ("reboot", "reboot-id", "power-loss"):
            who = everyone if fault == "power-loss" else [min(host, hosts - 1)]
            same = fault == "reboot-id" or (fault == "power-loss" and rng.random() < 0.5)
            add(t, "stop_host" if rng.random() < 0.25 else "kill_host", hosts=who)
            for h in who:
                add(t + length, "start_host", hosts=[h], **({"host_id": id_of(h)} if same else {}))
            add(t + length, "acquire", hosts=who[:3], leases=["a"], wait=GOOD, hold=1)
        else:
            length = brief(T["daemon"])
            add(
                t,
                "kill_daemon",
                hosts=everyone if fault == "crash-all" else [host],
                **{"for": length},
            )
        moments += [t, t + length]
        calm = max(calm, t + length)
        t += gap()
    if late_repairs:
        add(calm + 2, "repair_disk", disks=late_repairs)
        calm += F + 2
        add(calm, "repair_disk", disks=late_repairs)

    def when():
        return max(
            2, rng.choice(moments) + rng.choice([-gap(), gap(), gap(), -0.002, -0.0005, 0.5])
        )

    def name(stem):
        return f"{stem}-{rng.randrange(100)}"

    def ask(at, who, leases, **fields):
        add(at, "acquire", hosts=who, leases=leases, wait=GOOD, hold=1, write_every=3, **fields)

    def hold(who, leases, **fields):
        add(
            rng.choice([0, 0, rng.uniform(0, start - 1), when()]),
            "acquire",
            hosts=who,
            leases=leases,
            wait=5,
            write_every=rng.choice([3, 30]),
            **fields,
        )

    def waiters():
        return rng.choice([[1], [1], [1, 2], everyone[1:]])

    hold([0], ["a"])
    for each in sorted(kinds):
        lease = name(each)
        if each == "waiter":
            leases = [lease] + [f"{lease}-{n}" for n in range(rng.choice([0, 0, 2, 11]))]
            hold([0], leases)
            ask(rng.choice([start - 1, when()]), waiters(), leases)
        elif each == "late":
            hold([0], [lease])
            ask(calm + rng.choice([F, F + 4, 2 * F]) + gap() / 4, [1], [lease])
        elif each == "new":
            for n in range(3):
                ask(when(), [rng.choice([1, 2])], [f"{lease}-{n}"])
        elif each == "election":
            add(0, "campaign", hosts=[0], election=lease)
            add(rng.choice([1, when()]), "campaign", hosts=waiters(), election=lease, hold=1)
        elif each == "handover":
            giver = rng.choice([0, 2])
            hold([giver], [lease])
            at = rng.choice([when(), when(), calm + F + gap()])
            add(
                at,
                "handover",
                leases=[lease],
                wait=rng.choice([6, 30, 2 * F]),
                **{"from": giver, "to": 1},
            )
            if rng.random() < 0.3:
                add(
                    at + gap(),
                    "handover",
                    leases=[lease],
                    wait=30,
                    **{"from": 1, "to": rng.choice([0, 2])},
                )
            if rng.random() < 0.6:
                ask(at + gap(), [2 - giver], [lease])
                add(max(at, calm) + 2 * F, "release", hosts=[giver, 1], leases=[lease])
        elif each == "shares":
            hold([0, 2], [lease], shared=True)
            at = when()
            ask(at, [1], [lease])
            ask(at + gap(), [rng.choice(everyone[1:])], [lease], shared=True)
            add(max(start, when()), "release", hosts=[2], leases=[lease])
        elif each == "together":
            hold([0], [lease + "b"])
            ask(when(), waiters(), [lease + end for end in "abc"], together=True)
        elif each == "join":
            at = when()
            add(at, "start_host", hosts=[hosts])
            ask(at, [hosts], [lease, "a"])
        else:
            hold([2], [lease])
            ask(rng.choice([start - 1, when()]), rng.choice([[1], [0, 1]]), [lease])
            add(max(start, when()), "release", hosts=[2], leases=[lease])
    # Calls that must end by their deadlines, and at the end one attempt from every host.
    for n in range(rng.choice([0, 0, 3, 12 if busy else 1])):
        add(
            when(),
            "acquire",
            hosts=[rng.choice(everyone)],
            leases=[rng.choice(["a", "b", f"c{n}"])],
            wait=rng.choice([0, 0, 1, 5]),
            hold=0.5,
            shared=rng.random() < 0.2,
        )
    if busy:
        for n in range(int((calm + F - start) / 4)):
            add(
                start + 4 * n + rng.random(),
                "acquire",
                hosts=rng.sample(everyone, 2),
                leases=["hot"],
                wait=3,
                hold=0.1,
                write_every=1,
            )
    end = (
        max([calm + F] + [e["at"] for e in events if e["do"] in ("acquire", "handover", "release")])
        + 4 * F
    )
    for host in range(head["hosts"]):
        names = {image_disk(f"last-{host}-{n}", disks): f"last-{host}-{n}" for n in range(40)}
        add(end, "acquire", hosts=[host], leases=list(names.values()), hold=0.1)
    head["duration"] = round(end + 40, 3)
    events = [e for e in events if e["at"] <= head["duration"]]
    return [head] + sorted(events, key=lambda e: e["at"]), f"{kind}: {', '.join(faults)}"
