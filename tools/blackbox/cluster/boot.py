"""One life of a host, from power-on until none of its processes can run."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from ..record import Event, Record, now, read_events
from .disk import Disk
from .processes import Group, Process, Reaper
from .watchdog import Device, Tap


class Boot:
    daemon: Process
    feeder: Process

    def __init__(self, number: int, host: int, programs: Path, folder: Path,
                 disks: Sequence[Disk], reaper: Reaper, record: Record) -> None:
        self.number = number
        self.host = host
        self.born = now()
        self.status: Event | None = None  # the latest
        self.takes_jobs = True
        self.ended = asyncio.Event()
        self._folder = folder / f"boot{number}"
        self._folder.mkdir()
        self._programs = programs
        self._disks = disks
        self._record = record
        self._cause: Event = {}
        self._servers: list[asyncio.AbstractServer] = []
        self._events = self._folder / "events.jsonl"
        self._events.touch()
        self.group = Group(reaper, self._folder / "log",
                           {"TENURE_SOCKET": str(self._folder / "tenured")})
        self.device = Device(self._folder / "device", lambda due: self.kill("reset", due=due))
        self.tap = Tap(self._folder / "feeder")

    def exports(self, space: str) -> list[str]:
        return [f"{disk.address}/{space}-{self.host}" for disk in self._disks]

    @property
    def host_id(self) -> int | None:
        joins = [e["host_id"] for e in read_events(self._events) if e["ev"] == "joined"]
        return joins[0] if joins else None

    async def power_on(self, host_id: int | None) -> None:
        # Names are shared in pairs, as between clones.
        self._name = f"host-{self.host // 2}"
        self._record.note("boot", boot=self.number, host=self.host, name=self._name, wants=host_id)
        self._servers = [await asyncio.start_unix_server(self.device.serve, self.device.path),
                         await asyncio.start_unix_server(self.tap.serve, self._folder / "tap")]
        await self.start_feeder()
        self.daemon = self.start_daemon(*([] if host_id is None else ["--host-id", host_id]))

    async def start_feeder(self) -> None:
        self.feeder, _ = await self.group.start(
            [self._programs / "tenure-watchdog", "--socket", self._folder / "feeder",
             "--stand-in", self.device.path])

    def start_daemon(self, *options: object) -> Process:
        return self.group.spawn(
            [self._programs / "tenured", "--watchdog", self._folder / "tap", "--name", self._name,
             "--events", self._events, *options, *self.exports("locks")])

    async def tenure(self, *words: object) -> tuple[int | None, str]:
        return await self.group.run([self._programs / "tenure", *words])

    async def next_renewal(self) -> None:
        self.tap.renewed.clear()
        while self.group.alive and not self.tap.renewed.is_set():
            await asyncio.sleep(0.005)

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
        for server in self._servers:
            server.close()
        await asyncio.gather(*(disk.send(do="abort", hosts=[self.host]) for disk in self._disks))
        self.device.stop()
