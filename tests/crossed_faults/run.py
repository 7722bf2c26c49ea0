"""What the documents allow, given a run's faults."""

import collections

from .replay import INF, TIMERS


class Run:
    """What a workload did to whom, and when."""

    def __init__(self, workload, history):
        self.head, self.events = workload[0], list(enumerate(workload[1:], 2))
        self.T = TIMERS[self.head.get("timers", "default")]
        self.R, self.F, self.end = self.T["R"], self.T["F"], self.head["duration"]
        self.hosts, self.disks = range(self.head["hosts"]), range(self.head.get("disks", 3))
        self.records = collections.defaultdict(list)
        for record in history:
            self.records[record["ev"]].append(record)
        self.downs = {(r["host"], r["boot"]): r for r in self.records["down"]}
        self.skipped = {(r["line"], r.get("host")) for r in self.records["skipped"]}
        self.outages = []  # (disk, hosts, from, to, kind)
        self.pauses = []  # (host, from, to, kind)
        self.losses = []  # (disk, when it began to catch up)
        self.latency = 0
        killed, empty = {}, {}
        for line, e in self.events:
            at, do, who = e["at"], e["do"], e.get("hosts", self.hosts)
            to = at + e.get("for", INF) if at + e.get("for", INF) < self.end else INF
            for d in e.get("disks", []):
                if do == "kill_disk":
                    killed.setdefault(d, at)
                elif (
                    do == "start_disk"
                    and d in killed
                    and not (e.get("state") == "snapshot" and (line, None) in self.skipped)
                ):
                    self.outages.append((d, who, killed.pop(d), at, "crash"))
                    if e.get("state") == "snapshot":
                        self.losses.append((d, at))
                    if e.get("state") == "empty":
                        self.losses.append((d, at))
                        empty.setdefault(d, at)
                elif do == "repair_disk" and d in empty and self.was_repaired(line, at):
                    self.outages.append((d, who, empty.pop(d), at + self.F + 5, "empty"))
                    self.losses.append((d, at))
                elif do in ("stall", "cut"):
                    self.outages.append((d, who, at, to, e.get("mode", "silent")))
                elif do == "slow":
                    self.latency = max(self.latency, e["latency_ms"] / 1000)
            if do in ("freeze_host", "kill_daemon"):
                self.pauses += [
                    (h, at, to, "hang" if do == "freeze_host" else "daemon") for h in who
                ]
        self.outages += [
            (d, self.hosts, at, INF, "crash") for d, at in [*killed.items(), *empty.items()]
        ]
        # A disk that keeps failing counts as lost for good.
        self.flaps = False
        for d in self.disks:
            own = [o for o in self.outages if o[0] == d]
            if len(own) > 4:
                first, self.flaps = min(o[2] for o in own), True
                self.outages = [o for o in self.outages if o[0] != d] + [
                    (d, self.hosts, first, INF, "crash")
                ]

    def was_repaired(self, line, at):
        """The simulator runs the command on the first member, which must be able to finish it."""
        host = min(self.members(at), default=None)

        def near(e):
            return (
                e["at"] < at + self.F
                and e["at"] + e.get("for", 0) >= at
                and host in e.get("hosts", [])
            )

        return (
            (line, None) not in self.skipped
            and not any(
                near(e) for _, e in self.events if e["do"] in ("freeze_host", "kill_daemon", "cut")
            )
            and not any(
                r["host"] == host and at <= r["t"] < at + self.F for r in self.records["down"]
            )
            and not any(
                e["do"] == "kill_daemon" and "for" not in e and host in e["hosts"]
                for _, e in self.events
            )
        )

    def sound(self, host, t):
        return {
            d
            for d in self.disks
            if not any(o[0] == d and host in o[1] and o[2] <= t < o[3] for o in self.outages)
        }

    def is_majority(self, disks):
        return 2 * len(disks) > len(self.disks)

    def members(self, t):
        return [
            j["host"]
            for j in self.records["joined"]
            if j["t"] <= t < self.downs.get((j["host"], j["boot"]), {"t": INF})["t"]
        ]

    def keeps_the_minority_assumption(self):
        for _, began in self.losses:
            moments = [o[2] for o in self.outages] + [r["t"] for r in self.records["down"]]
            for t in [began] + [t + 0.01 for t in moments if began <= t < began + 3 * self.F]:
                views = [self.sound(h, t) for h in self.members(t)]
                reached = set().union(*[v for v in views if self.is_majority(v)])
                if not self.is_majority(
                    reached - {d for d, at in self.losses if at <= t < at + 3 * self.F}
                ):
                    return False
        return True

    def can_catch_up(self):
        """Some host must read a stale disk and a majority of the others, or every disk."""
        lost = {d for d, _ in self.losses}
        views = [self.sound(h, self.end) for h in self.members(self.end) or self.hosts]
        return all(
            any(d in v and (self.is_majority(v - lost) or len(v) == len(self.disks)) for v in views)
            or not any(d in v for v in views)
            and all(self.is_majority(v - lost) for v in views)
            for d in lost
        )

    def is_blind_to(self, host, disk, before):
        """Whether the host has lost that disk for good, and has had to trust the others without it.

        It then grants no lease that names the disk.
        """
        lost = [o[2] for o in self.outages if o[0] == disk and host in o[1] and o[3] == INF]
        connected = [s["t"] for s in self.records["started"] if s["host"] == host]
        connected += [p[2] for p in self.pauses if p[0] == host]
        connected += [o[3] for o in self.outages if o[0] != disk and host in o[1]]
        return bool(lost) and any(min(lost) - self.R < t < before for t in connected)

    def ends_of_leave(self, host):
        """When the host has outlasted its peers' leave, after each loss of a disk for which there
        may have been any: another disk was slow or out for some host just before."""
        troubles = [(o[0], o[2], o[3]) for o in self.outages]
        troubles += [(d, e["at"], e["at"] + e["for"])
                     for _, e in self.events if e["do"] == "slow" for d in e["disks"]]
        return [o[2] + 3 * (self.R + 2) for o in self.outages if host in o[1] and any(
            d != o[0] and began < o[2] and o[2] < ended + 15 for d, began, ended in troubles)]

    def fears_a_hidden_holder(self, host, disk, before):
        """Whether the host has lost that disk for good, and another fell silent under such leave.

        It then grants no lease that names the disk.
        """
        silences = [r["t"] - (self.F - 2) * (r["why"] == "reset") for r in self.records["down"]]
        silences += [began for _, began, ended, _ in self.pauses if ended - began > self.F]
        return disk not in self.sound(host, self.end) and any(
            end < before and end - 18 < silence < end + 3
            for end in self.ends_of_leave(host) for silence in silences)

    def owes_a_drain(self, host, disk, before):
        """Whether the host started among the dead, and lost that disk for good before it could
        have drained for them. It then grants no lease that names the disk."""
        return any(
            s["host"] == host and s["t"] < before and self.starts_among_the_dead(s["t"])
            and o[0] == disk and host in o[1] and o[3] == INF
            and o[2] < s["t"] + self.T["limit"] + 2.5
            for s in self.records["started"]
            for o in self.outages
        )

    def rides_out(self, host, reset):
        """Whether all that kept the host from renewing before a reset was short enough."""
        marks = sorted({t for o in self.outages for t in o[2:4]} | {INF})
        spans = [
            (
                a,
                b,
                "crash"
                if any(o[4] == "crash" and o[2] <= a < o[3] < INF for o in self.outages)
                else "cut",
            )
            for a, b in zip(marks, marks[1:])
            if not self.is_majority(self.sound(host, a))
        ]
        spans += [p[1:] for p in self.pauses if p[0] == host]
        spans = [s for s in spans if s[0] < reset and s[1] > reset - self.F - self.R]
        if not spans:
            return True
        most = min(self.T[s[2]] for s in spans) - 10 * self.latency
        return max(s[1] for s in spans) - min(s[0] for s in spans) <= most + 0.001

    def starts_among_the_dead(self, start):
        """Whether no host runs then, but for those that will never renew again."""
        def is_dead(boot):
            down = self.downs.get(boot, {"t": INF})["t"]
            is_cut_off = not self.is_majority(self.sound(boot[0], start))
            return down <= start + self.F * is_cut_off or any(
                host == boot[0] and began <= start and down <= ended
                for host, began, ended, _ in self.pauses)

        return all(is_dead((j["host"], j["boot"]))
                   for j in self.records["joined"] if j["t"] < start)

    def due(self, host, asked, before, waits_for_deaths):
        """When the documents have a request granted, given all that happened until `before`."""
        # A claim ripens while its host lacks a disk.
        ripening = (self.R + 2) * any(o[2] < before and asked < o[3] + 2 * self.F
                                      for o in self.outages)
        F, step = self.F, 6 + 30 * self.latency + ripening
        times = [asked + step]
        clocks = [
            s["t"]
            for s in self.records["started"] + self.records["joined"]
            if s["t"] > 0 and (s["ev"] == "started" or s["t"] < before)
        ]
        for d, who, began, ended, kind in self.outages:
            if began < before:
                times.append((began if ended == INF else ended) + step)
                if ended < INF and (kind != "silent" or ended - began > F - 15):
                    clocks.append(ended)
        for h, began, ended, kind in self.pauses:
            if began < before:
                times.append(step + (began + F if ended - began > self.T[kind] else ended))
                if kind == "daemon" and ended < INF:
                    clocks.append(ended)
        clocks += [
            o[3] for o in self.outages if o[3] < INF and any(o[2] <= t < o[3] for t in clocks)
        ]
        # A new connection may wait a fence time for trust, and a new daemon for a verdict.
        whole = all(o[3] < INF for o in self.outages if host in o[1])
        if waits_for_deaths or not whole:
            times += [t + F + 2 + step for t in clocks if t < before]
        # After a gap in its pulses, such a host outwaits one that fell silent then.
        gaps = [o[3] for o in self.outages if host in o[1]]
        gaps += [p[2] for p in self.pauses if p[0] == host]
        gaps += self.ends_of_leave(host)
        times += [t + step for t in self.ends_of_leave(host) if t < before]
        silences = [r["t"] for r in self.records["down"]]
        if not whole:
            times += [t + F + 2 + step for t in gaps
                      if t < before and any(abs(t - s) < F + self.R for s in silences)]
        times += [t + F + 2 + step + F * (not whole) for _, t in self.losses if t < before]
        # No peer can end such a host's probation.
        times += [
            s["t"] + self.T["limit"] + 2 + step
            for s in self.records["started"]
            if s["host"] == host and s["t"] < before and self.starts_among_the_dead(s["t"])
        ]
        # A host with no pulses of its own cannot tell that a disk has lost none of a dead one's.
        if waits_for_deaths and not whole:
            times += [s["t"] + self.T["limit"] + F + step for s in self.records["started"]
                      if s["host"] == host and 0 < s["t"] < before]
        if waits_for_deaths:
            times += [
                r["t"] + step + (self.R + 6 if r["why"] == "reset" else F)
                for r in self.records["down"]
                if r["t"] < before
            ]
        return max(times)
