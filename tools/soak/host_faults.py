"""The faults of hosts in one storm, with the rescues and the starts that follow them."""

from .disk_faults import Span, just_inside
from .load import take_own_leases
from .plan import DISKS, RECOVERY, Json, Script, own_leases

FAULTS_PER_FENCE = 6
MOST_SKEW = 0.0004
RESCUERS = 3
# By then a host has renewed after a fault, or been reset.
SETTLED = 8
CUT_MODES = ["silent", "error", "lose_replies"]


class Storm:
    def __init__(self, script: Script, index: int, outages: list[Span]) -> None:
        self.script, self.random, self.plan = script, script.random, script.plan
        self.start, self.end = self.plan.storms[index]
        self.outages = outages
        self.exposed = range(len(self.plan.veterans), self.plan.hosts)
        self.victims: set[int] = set()
        # May be up and never join: the daemon died unarmed, or it wants an ID that is in use.
        self.stranded: set[int] = set()

    def add(self) -> None:
        self._ride_outs()
        for at in self.script.arrivals(self.start, self.end, FAULTS_PER_FENCE / self.plan.fence):
            self._any_fault(at, self._some(self.exposed, self.random.randint(1, 8)))
        if self.script.chance(0.3):
            self._power_off(self.random.uniform(self.start, self.end), "kill_host",
                            self._some(self.exposed, 40))
        self._sweep()

    def _some(self, hosts: range | set[int], of_800: int) -> list[int]:
        return self.random.sample(sorted(hosts), max(1, of_800 * self.plan.hosts // 800))

    def _ride_outs(self) -> None:
        """Each kind lasts almost as long as is promised, on enough hosts to hit the worst phase."""
        timers, veterans = self.script.timers, set(self.plan.veterans)
        kinds: list[tuple[str, float, Json]] = [
            ("freeze_host", timers.hang, {}),
            ("freeze_host", timers.stall, {"only": "daemon"}),
            ("freeze_host", timers.fence, {"only": "clients"}),
            *(("cut", timers.stall, {"disks": DISKS, "mode": mode}) for mode in CUT_MODES)]
        for do, ride_out, fields in kinds:
            hosts = self._some(veterans, 30)
            veterans -= set(hosts)
            self._ride_out(do, ride_out, hosts, fields)
        restarted = self._some(self.exposed, 30)
        at = self._ride_out("kill_daemon", timers.away, restarted, {})
        self._follow_up(at, at + self.plan.fence + 1, restarted)

    def _ride_out(self, do: str, ride_out: float, hosts: list[int], fields: Json) -> float:
        length = just_inside(self.script, ride_out)
        while True:
            at = self.random.uniform(self.start, self.end - length)
            if all(at > b + SETTLED or at + length < a - SETTLED for a, b in self.outages):
                self.script.add(at, do, hosts=hosts, for_=length, **fields)
                return at

    def _any_fault(self, at: float, hosts: list[int]) -> None:
        """Of any length, and on top of whatever else is wrong."""
        do = self.random.choice(["kill_host", "stop_host", "kill_daemon", "freeze_host",
                                 "freeze_host", "cut", "cut", "cut"])
        if do in ("kill_host", "stop_host"):
            return self._power_off(at, do, hosts)
        fields: Json = {"for_": min(self._length(), self.end - at)}
        if do == "cut":
            fields["disks"] = sorted(self.random.sample(DISKS, self.random.randint(1, 3)))
            fields["mode"] = self.random.choice(CUT_MODES)
        elif do == "freeze_host":
            fields["only"] = self.random.choice([None, None, "daemon", "clients"])
        elif self.script.chance(0.2):
            fields = {}
            self.stranded.update(hosts)
        self.script.add(at, do, hosts=hosts, **fields)
        self._follow_up(at, at + self.plan.fence + 1, hosts)

    def _length(self) -> float:
        return self.random.uniform(0.002, self.random.choice([0.4, 1.5])) * self.plan.fence

    def _power_off(self, at: float, do: str, hosts: list[int]) -> None:
        worst_phase = do == "kill_host" and self.script.chance(0.3)
        self.script.add(at, do, hosts=hosts, after_renewal=worst_phase or None)
        self._follow_up(at, at + self._length(), hosts)

    def _follow_up(self, at: float, back: float, hosts: list[int]) -> None:
        """If a host outlives its fault, the rescuers time out and the start is skipped."""
        self.victims.update(hosts)
        fence = self.plan.fence
        wait = min(2 * fence, self.end + 1.2 * fence - at)
        for host in hosts:
            self.script.add(at, "acquire", hosts=[self.script.host() for _ in range(RESCUERS)],
                            leases=own_leases(host), wait=wait, hold=0.1 * fence, write_every=2,
                            tag="rescue")
            if back < self.end:
                self._start(back, host)

    def _start(self, at: float, host: int) -> None:
        state = self.random.choice(["intact", "intact", "empty", {"clone_of": self.script.host()}])
        if self.plan.changes and isinstance(state, dict):
            state = "empty"
        host_id = 1 + self.script.host() if self.script.chance(0.05) else None
        if host_id:
            self.stranded.add(host)
        self.script.add(at, "start_host", hosts=[host], state=state, host_id=host_id,
                        clock_rate=1 + self.random.uniform(-MOST_SKEW, MOST_SKEW))
        take_own_leases(self.script, host, at, at + 1.5 * self.plan.fence)

    def _sweep(self) -> None:
        """Every victim starts and takes its leases back, so that each calm is like the first."""
        if self.stranded:
            self.script.add(self.end, "kill_host", hosts=sorted(self.stranded))
        at = self.end + SETTLED
        self.script.add(at, "start_host", hosts=sorted(self.victims))
        for host in sorted(self.victims):
            take_own_leases(self.script, host, at, self.end + (RECOVERY - 0.1) * self.plan.fence)
