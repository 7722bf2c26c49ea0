"""Both sides of a feeder, as docs/dev/feeder.md describes them."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable
from pathlib import Path

from ..record import now
from .clock import HostClock


class Device:
    """A watchdog device. `fire` gets the time at which the reset was due."""

    def __init__(self, path: Path, fire: Callable[[float], None]) -> None:
        self.path = path
        self._fire = fire
        self._timeout = 5
        self._timer: asyncio.TimerHandle | None = None
        self._open = False
        self.stop()

    @property
    def running(self) -> bool:
        return self._timer is not None

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None
        Path(f"{self.path}.state").write_text("inactive\n")

    def _ping(self) -> None:
        if self._timer:
            self._timer.cancel()
        else:
            Path(f"{self.path}.state").write_text("active\n")
        due = now() + self._timeout
        self._timer = asyncio.get_running_loop().call_at(due, self._fire, due)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            if self._open:
                writer.write(b"error busy\n")
                return
            self._open = True
            self._ping()
            writer.write(b"ok %d\n" % self._timeout)
            words: list[bytes] = []
            with contextlib.suppress(ConnectionError):
                while (words := (await reader.readline()).split()) and words != [b"stop"]:
                    sets_timeout = words[0] == b"timeout"
                    if sets_timeout:
                        self._timeout = int(words[1])
                    self._ping()
                    writer.write(b"ok %d\n" % self._timeout if sets_timeout else b"ok\n")
            self._open = False
            if words == [b"stop"]:
                self.stop()
                writer.write(b"ok\n")
            else:
                self._ping()


class Tap:
    """Relays the daemon's connection to the feeder, and so learns of each renewal's deadline."""

    def __init__(self, path: Path, feeder: Path, clock: HostClock, device: Device) -> None:
        self.deadline: float | None = None
        self._standing: float | None = None  # the last deadline, while an `arm` is unanswered
        self._device = device
        self.renewed = asyncio.Event()
        self._feeder = feeder
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(str(path))
        self._listener.listen()
        self._loop.add_reader(self._listener, self._accept)

    def close(self) -> None:
        self._hang_up(self._listener)

    def _hang_up(self, *ends: socket.socket) -> None:
        for end in ends:
            self._loop.remove_reader(end)
            end.close()

    def _accept(self) -> None:
        daemon, feeder = self._listener.accept()[0], socket.socket(socket.AF_UNIX)
        daemon.setblocking(False)
        feeder.setblocking(False)
        if feeder.connect_ex(str(self._feeder)) != 0:
            self._hang_up(daemon, feeder)
            return
        self._loop.add_reader(daemon, self._relay, daemon, feeder)
        self._loop.add_reader(feeder, self._relay, feeder, daemon)

    def _relay(self, source: socket.socket, sink: socket.socket) -> None:
        """With any file, since the daemon's notebook travels both ways."""
        files: list[int] = []
        try:
            data, files, _, _ = socket.recv_fds(source, 1 << 16, 1)
            if not data:
                raise ConnectionResetError
            socket.send_fds(sink, [data], files)
        except OSError:
            self._hang_up(source, sink)
            return
        finally:
            for file in files:
                os.close(file)
        for line in data.splitlines():
            self._overhear(line)

    def _overhear(self, line: bytes) -> None:
        """A daemon that cannot resume tries to arm a running device. That moves no deadline."""
        if line.startswith(b"error") and self._standing is not None:
            self.deadline = self._standing
        arms_again = line.startswith(b"arm ") and self._device.running
        self._standing = self.deadline if arms_again else None
        if line.startswith((b"arm ", b"extend ")):
            self.deadline = self._clock.in_the_record(int(line.split()[1]) / 1e6)
            self.renewed.set()
