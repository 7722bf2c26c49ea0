"""One life of a host, from power-on until none of its processes can run."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from ..record import Event, Record, now, read_events
from .clock import HostClock
from .disk import Disk
from .processes import Group, Process, Reaper
from .programs import Programs
from .watchdog import Device, Tap


class Boot:
    daemon: Process
    feeder: Process

    def __init__(self, number: int, host: int, programs: Programs, folder: Path,
                 disks: Sequence[Disk], reaper: Reaper, record: Record) -> None:
        self.number = number
        self.host = host
        self.born = now()
        self.status: Event | None = None  # the latest
        self.takes_jobs = True
        self.awaits_daemon = False  # The last one was killed, and the next has not started.
        self.lingers = 0.0  # Its reset takes this long to bite, as with a slower device.
        self.ended = asyncio.Event()
        self._folder = folder / f"boot{number}"
        self._folder.mkdir()
        self._programs = programs
        self._disks = disks
        self._record = record
        self._cause: Event = {}
        self._events = self._folder / "events.jsonl"
        self._events.touch()
        clock = HostClock(host, number)
        self.group = Group(reaper, self._folder / "log",
                           {"TENURE_SOCKET": str(self._folder / "tenured"),
                            "TENURE_CONFIG": "/dev/null", "PYTHONPATH": str(programs.python_path),
                            **clock.environment(programs.clock)})
        self.program = self._folder / "program"
        self.install(programs.daemons[0])
        self.device = Device(self._folder / "device", self._reset)
        self.tap = Tap(self._folder / "tap", self._folder / "feeder", clock, self.device)

    def install(self, daemon: Path) -> None:
        """Replaces the daemon's program, as a package does."""
        staged = self.program.with_suffix(".new")
        staged.hardlink_to(daemon)
        staged.rename(self.program)
        staged.unlink(missing_ok=True)  # A rename onto the same file leaves both names.

    def exports(self, space: str) -> list[str]:
        return [f"{disk.image_address if space == 'images' else disk.address}/{space}-{self.host}"
                for disk in self._disks]

    @property
    def host_id(self) -> int | None:
        joins = [e["host_id"] for e in read_events(self._events) if "host_id" in e]
        return joins[0] if joins else None

    async def power_on(self, host_id: int | None) -> None:
        # Names are shared in pairs, as between clones.
        self._name = f"host-{self.host // 2}"
        self._record.note("boot", boot=self.number, host=self.host, name=self._name, wants=host_id)
        self._device_server = await asyncio.start_unix_server(self.device.serve, self.device.path)
        await self.start_feeder()
        self.daemon = self.start_daemon(*([] if host_id is None else ["--host-id", host_id]))

    async def start_feeder(self) -> None:
        self.feeder, _ = await self.group.start(
            [self._programs.feeder, "--socket", self._folder / "feeder",
             "--stand-in", self.device.path])

    def start_daemon(self, *options: object) -> Process:
        return self.group.spawn(
            [self.program, "--watchdog", self._folder / "tap", "--name", self._name,
             "--events", self._events, *options, *self.exports("locks")])

    async def tenure(self, *words: object, with_errors: bool = False) -> tuple[int | None, str]:
        return await self.group.run([self._programs.tenure, *words], with_errors)

    async def next_renewal(self) -> None:
        self.tap.renewed.clear()
        while self.group.alive and not self.tap.renewed.is_set():
            await asyncio.sleep(0.005)

    def _reset(self, due: float) -> None:
        if self.lingers:
            asyncio.get_running_loop().call_later(self.lingers, lambda: self.kill("reset", due=due))
        else:
            self.kill("reset", due=due)

    def kill(self, why: str, **details: float) -> None:
        if self.group.alive:
            self._cause = {"why": why, "deadline": self.tap.deadline, **details}
            self.group.kill()
            self.ended.set()

    async def bury(self) -> None:
        await self.group.gone()
        self._record.note("down", boot=self.number, **self._cause)
        for event in read_events(self._events):
            self._record.note(**event, boot=self.number)
        self._device_server.close()
        self.tap.close()
        self.program.unlink()
        await asyncio.gather(*(disk.send(do="abort", hosts=[self.host]) for disk in self._disks))
        self.device.stop()
