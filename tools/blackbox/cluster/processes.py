"""Processes in groups that freeze and die together, and that never outlive this program."""

import asyncio
import contextlib
import ctypes
import os
import signal
from collections.abc import Callable, Sequence
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


class Process:
    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.status: int | None = None  # negative for a signal
        self.exited = asyncio.Event()

    def signal(self, number: int) -> None:
        if self.status is None:
            os.kill(self.pid, number)


class Reaper:
    """Adopts orphans too, so that an empty group proves that none of its processes can run."""

    def __init__(self, on_exit: Callable[[int, int], None]) -> None:
        self.children: dict[int, Process] = {}
        self._on_exit = on_exit
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._reap)

    def _reap(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                pid, status = ended[0], os.waitstatus_to_exitcode(ended[1])
                self._on_exit(pid, status)
                if process := self.children.pop(pid, None):
                    process.status = status
                    process.exited.set()


class Group:
    def __init__(self, reaper: Reaper, log: Path, environment: dict[str, str]) -> None:
        self.alive = True
        self._reaper = reaper
        self._environment = os.environ | environment
        self._log = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        # The leader keeps the group's ID ours, and kills the group if our end of the pipe closes.
        theirs, self._lifeline = os.pipe()
        self._id = os.posix_spawn(
            "/bin/sh", ["sh", "-c", "trap '' HUP; read _; kill -9 0"], self._environment,
            setpgroup=0, file_actions=[(os.POSIX_SPAWN_DUP2, theirs, 0)])
        os.close(theirs)

    def spawn(self, command: Sequence[object], stdout: int | None = None,
              stderr: int | None = None) -> Process:
        """In a dead group, returns a process that has been killed."""
        if not self.alive:
            process = Process(0)
            process.status = -signal.SIGKILL
            process.exited.set()
            return process
        words = [str(word) for word in command]
        pid = os.posix_spawn(
            words[0], words, self._environment, setpgroup=self._id, setsigdef=[signal.SIGPIPE],
            file_actions=[(os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                          (os.POSIX_SPAWN_DUP2, stdout or self._log, 1),
                          (os.POSIX_SPAWN_DUP2, stderr or self._log, 2)])
        return self._reaper.children.setdefault(pid, Process(pid))

    async def start(self, command: Sequence[object]) -> tuple[Process, str]:
        """Returns the first line that the program prints, which is empty if it dies first."""
        ours, theirs = os.pipe()
        process = self.spawn(command, theirs)
        os.close(theirs)
        reader = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(reader), os.fdopen(ours))
        return process, (await reader.readline()).decode().strip()

    async def run(self, command: Sequence[object],
                  with_errors: bool = False) -> tuple[int | None, str]:
        with os.fdopen(os.memfd_create("output")) as output:
            process = self.spawn(command, output.fileno(), output.fileno() if with_errors else None)
            await process.exited.wait()
            output.seek(0)
            return process.status, output.read()

    def signal(self, number: int) -> None:
        if self.alive:
            os.killpg(self._id, number)

    def kill(self) -> None:
        """Stops every process first, so that none sees another die."""
        if self.alive:
            self.signal(signal.SIGSTOP)
            self.signal(signal.SIGKILL)
            self.alive = False
            os.close(self._lifeline)
            os.close(self._log)

    async def gone(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            while True:
                os.killpg(self._id, 0)
                await asyncio.sleep(0.002)
