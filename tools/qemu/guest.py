"""One guest with no network: boots it, runs commands in it, and records QEMU's events."""

import base64
import json
import queue
import re
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from qemu.image import Image

T = TypeVar("T")
PATIENCE = 180.0


class Failure(Exception):
    """Something that a test expected did not happen."""


def wait_for(what: str, probe: Callable[[], T | None], patience: float = PATIENCE) -> T:
    end = time.monotonic() + patience
    while not (found := probe()):
        if time.monotonic() > end:
            raise Failure(f"waited {patience:.0f} s in vain for {what}")
        time.sleep(0.1)
    return found


def clock_options() -> str:
    """Has a guest read the CPU's counter, as real hosts do. Otherwise it would use an emulated
    HPET, and each look at the clock would be a slow system call.

    QEMU passes on this machine's counter, which ticks at half of its BogoMIPS.
    """
    bogomips = re.findall(r"bogomips\s*: (\S+)", Path("/proc/cpuinfo").read_text())
    return f"tsc=reliable tsc_early_khz={float(bogomips[0]) * 500:.0f}"


@dataclass(frozen=True)
class Ran:
    status: int
    output: str  # Both stdout and stderr.


class Monitor:
    """QEMU's monitor, which also reports events."""

    def __init__(self, path: Path) -> None:
        self.events: list[tuple[str, float]] = []  # With QEMU's own time.time().
        self._answers: queue.Queue[dict[str, Any]] = queue.Queue()
        self._socket = socket.socket(socket.AF_UNIX)
        wait_for("QEMU's monitor", lambda: self._socket.connect_ex(str(path)) == 0, 30)
        threading.Thread(target=self._listen, daemon=True).start()
        self.call("qmp_capabilities")

    def call(self, command: str, **arguments: Any) -> Any:
        self._socket.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        answer = self._answers.get(timeout=PATIENCE)
        if "error" in answer:
            raise Failure(f"{command}: {answer['error']}")
        return answer["return"]

    def times_of(self, event: str, since: float = 0) -> list[float]:
        return [when for name, when in self.events if name == event and when >= since]

    def _listen(self) -> None:
        with self._socket:
            for line in self._socket.makefile():
                message = json.loads(line)
                if stamp := message.get("timestamp"):
                    when = stamp["seconds"] + stamp["microseconds"] / 1e6
                    self.events.append((message["event"], when))
                elif "QMP" not in message:
                    self._answers.put(message)


class Guest:
    """Its files are in `folder`, whose path must be short. It sees `share` as /share, read-only."""

    def __init__(self, name: str, image: Image, folder: Path, share: Path,
                 options: Sequence[str] = ()) -> None:
        self.name = name
        self.console = folder / f"{name}.console"
        self._agent = folder / f"{name}.agent"
        self._calls = 0
        root, monitor = folder / f"{name}.qcow2", folder / f"{name}.qmp"
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-F", "raw", "-b", image.root,
                        root], check=True)
        # Later options override these.
        self.process = subprocess.Popen([
            "qemu-system-x86_64", "-accel", "tcg", "-smp", "2", "-m", "768", "-nodefaults",
            "-display", "none", "-serial", f"file:{self.console}",
            "-qmp", f"unix:{monitor},server=on,wait=off",
            "-kernel", image.kernel, "-initrd", image.initrd,
            "-append", f"root=LABEL=root rw console=ttyS0 quiet mitigations=off no_timer_check "
                       f"{clock_options()} systemd.hostname={name}",
            "-drive", f"file={root},if=none,id=root,cache=unsafe",
            "-device", "virtio-blk-pci,drive=root,id=root-disk", "-device", "virtio-rng-pci",
            "-virtfs", f"local,path={share},mount_tag=share,security_model=none,readonly=on",
            "-chardev", f"socket,id=agent,path={self._agent},server=on,wait=off",
            "-device", "virtio-serial-pci",
            "-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0",
            *options], stdin=subprocess.DEVNULL)
        try:
            self.monitor = Monitor(monitor)
        except Failure:
            self.stop()
            raise

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def wait_until_up(self) -> None:
        try:
            wait_for(f"{self.name} to boot", self.answers)
        except Failure:  # A kernel that hangs early prints nothing.
            registers = self.monitor.call("human-monitor-command",
                                          **{"command-line": "info registers -a"})
            self.console.with_suffix(".registers").write_text(registers)
            raise
        self.attempt("systemctl is-system-running --wait")

    def start(self, script: str) -> int:
        """Starts a bash script as root, and returns its process ID."""
        started = self._ask("guest-exec", {"path": "/bin/bash", "capture-output": True,
                                           "arg": ["-euc", "exec 2>&1\n" + script]})
        return int(started["pid"])

    def attempt(self, script: str, patience: float = PATIENCE) -> Ran:
        pid, began = self.start(script), time.monotonic()

        def ended() -> Any:
            # Each question costs an emulated guest much of what a long script needs.
            time.sleep(min(max(time.monotonic() - began - 2, 0) / 20, 1))
            state = self._ask("guest-exec-status", {"pid": pid})
            return state if state["exited"] else None

        state: Any = wait_for(f"{self.name} to run: {script}", ended, patience)
        return Ran(state.get("exitcode", 128 + state.get("signal", 0)),
                   base64.b64decode(state.get("out-data", "")).decode(errors="replace"))

    def run(self, script: str, patience: float = PATIENCE) -> str:
        """Returns the output of a script that must succeed."""
        ran = self.attempt(script, patience)
        if ran.status != 0:
            raise Failure(f"{self.name}: `{script}` exited with {ran.status}:\n{ran.output}")
        return ran.output

    def answers(self) -> bool:
        try:
            self._ask("guest-ping", {}, patience=1)
        except TimeoutError:
            return False
        return True

    def _ask(self, command: str, arguments: dict[str, Any], patience: float = PATIENCE) -> Any:
        self._calls += 1
        request = {"execute": command, "arguments": arguments, "id": self._calls}
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(str(self._agent))
            agent.settimeout(patience)
            agent.sendall(json.dumps(request).encode() + b"\n")
            # Answers to calls that timed out may come first, and a reset may cut one short.
            for line in agent.makefile():
                answer = json.loads(line) if line.startswith("{") and line.endswith("}\n") else {}
                if answer.get("id") != self._calls:
                    continue
                if "error" in answer:
                    raise Failure(f"{self.name}: {command}: {answer['error']}")
                return answer["return"]
        raise Failure(f"{self.name}'s QEMU has ended")
