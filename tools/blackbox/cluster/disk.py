"""One tenure-disk process, and its faults."""

import asyncio
import contextlib
import itertools
import json
import signal
import socket
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

from ..record import Event, Record
from .processes import Group, Process

_ids = itertools.count()


class Disk:
    def __init__(self, number: int, program: Path, stem: Path, size: int, group: Group,
                 record: Record) -> None:
        self.number = number
        self.file = stem.with_suffix(".img")
        self.snapshot = stem.with_suffix(".old")
        # The disk can bind these ports too. While it is down, the kernel gives them to nobody else.
        self._port_keepers = [socket.socket(), socket.socket()]
        for keeper in self._port_keepers:
            keeper.bind(("127.0.0.1", 0))
            keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port, image_port = (keeper.getsockname()[1] for keeper in self._port_keepers)
        self.address = f"nbd://127.0.0.1:{port}"
        # Each release of a client that had connected to the lock disk's port would drain.
        self.image_address = f"nbd://127.0.0.1:{image_port}"
        self._control = stem.with_suffix(".sock")
        self._command = [program, self.file, "--size", size, "--control", self._control,
                         "--records", stem.with_suffix(".jsonl"), "--disk", number,
                         "--port", port, "--image-port", image_port, "--no-sync", "--threads", 2,
                         "--latency-ms", 0.5, "--jitter-ms", 1]
        self._group = group
        self._record = record
        self._faults: dict[str, Event] = {}
        self._process: Process | None = None
        self._turn = asyncio.Lock()  # A command never meets a disk that is half started.

    async def start(self, *options: object) -> None:
        async with self._turn:
            faults = [word for f in self._faults.values() for word in ("--fault", json.dumps(f))]
            self._process, address = await self._group.start([*self._command, *faults, *options])
            if not address:
                raise RuntimeError(f"disk {self.number} does not start: see disks.log")

    async def kill(self) -> None:
        async with self._turn:
            assert self._process
            self._process.signal(signal.SIGKILL)
            await self._process.exited.wait()
            self._process = None

    async def send(self, **command: Any) -> None:
        async with self._turn:
            if command["do"] == "lift":
                del self._faults[command["id"]]
            elif "id" in command:
                self._faults[command["id"]] = command
            if not self._process:
                return
            reader, writer = await asyncio.open_unix_connection(self._control)
            with contextlib.closing(writer):
                writer.write(json.dumps(command).encode() + b"\n")
                reply = json.loads(await reader.readline())
            if not reply["ok"]:
                raise RuntimeError(f"disk {self.number} refused {command}: {reply['error']}")

    @contextlib.contextmanager
    def noted(self, kind: str, **fields: Any) -> Iterator[None]:
        """The record shows a fault only for as long as it is certainly in force."""
        number = next(_ids)
        self._record.note("disk_fault", id=number, disk=self.number, kind=kind, **fields)
        yield
        self._record.note("disk_fault_over", id=number)

    @contextlib.asynccontextmanager
    async def fault(self, kind: str, **fields: Any) -> AsyncIterator[None]:
        name = str(next(_ids))
        await self.send(do=kind, id=name, **fields)
        with self.noted(kind, **fields):
            yield
        await self.send(do="lift", id=name)

    @contextlib.asynccontextmanager
    async def frozen(self) -> AsyncIterator[None]:
        assert self._process
        self._process.signal(signal.SIGSTOP)
        with self.noted("frozen"):
            yield
        self._process.signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def crashed(self, *restart_options: object) -> AsyncIterator[None]:
        await self.kill()
        with self.noted("crashed"):
            yield
        await self.start(*restart_options)
