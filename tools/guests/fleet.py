"""A lab whose hosts each run tenure-ha, and made-up guests in tenure-lab-guests."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]

BIN = Path(os.environ.get("TENURE_BUILD", Path(__file__).resolve().parents[2] / "build")) / "bin"
START_SECONDS = 1
# A guest that ends after its start command has succeeded was stopped, and is rightly left alone.
# So where starts can fail, the command outlasts the guest's attempt, for up to 4 s.
FALLIBLE_START = f"""read -r version
echo "start $TENURE_GUEST $TENURE_RESCUE $version" >"$0"
for _ in $(seq 40); do
  grep -q "\\"$TENURE_GUEST\\".*:$TENURE_RESCUE" "${{0%/*}}/tenure-lab-guests.out" && break
  sleep 0.1
done
exec sleep {START_SECONDS}"""


class Boot:
    """What runs on one host, from a power-on until it is down."""

    def __init__(self, out: Path, host: int, boot: int, settings: Json, fail_one_in: int):
        self.host, self.boot = host, boot
        self._out = out
        self._folder = out / "guests" / f"host{host}.{boot}"
        self._folder.mkdir(parents=True)
        orders = self._folder / "orders"
        os.mkfifo(orders)
        self._orders = os.fdopen(os.open(orders, os.O_RDWR), "wb", buffering=0)
        start = (["/bin/sh", "-c", FALLIBLE_START, str(orders)] if fail_one_in else
                 [str(BIN / "tenure-lab-start"), str(orders), str(START_SECONDS)])
        settings = {**settings, "start": start}
        (self._folder / "tenure.toml").write_text(
            "[ha]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
        (self._folder / "usr/bin").mkdir(parents=True)
        (self._folder / "usr/bin/virsh").symlink_to(Path(__file__).with_name("virsh.py"))
        self._read = 0
        self.processes: list[subprocess.Popen[bytes]] = []
        self._run("tenure-lab-guests", str(orders), f"--fail-one-in={fail_one_in}")
        self.start_service()

    def _spawn(self, program: str, *words: str) -> subprocess.Popen[bytes]:
        with (open(self._folder / f"{program}.out", "a") as out,
              open(self._folder / f"{program}.log", "a") as log):
            return subprocess.Popen(
                [BIN / "tenure-lab", "exec", self._out, str(self.host), "--", BIN / program,
                 *words], stdout=out, stderr=log, process_group=0,
                env={**os.environ, "TENURE_LIBVIRT_ROOT": str(self._folder)})

    def _run(self, program: str, *words: str) -> None:
        self.processes.append(self._spawn(program, *words))

    def tenure(self, *words: str) -> subprocess.Popen[bytes]:
        return self._spawn("tenure", *words)

    def start_service(self) -> None:
        self._run("tenure-ha", "--config", str(self._folder / "tenure.toml"))

    def service_runs(self) -> bool:
        return self.processes[-1].poll() is None

    def kill_service(self) -> None:
        self.kill(self.processes[-1])

    @staticmethod
    def kill(process: subprocess.Popen[bytes]) -> None:
        if process.poll() is None:
            keeper = process.pid
            for child in Path(f"/proc/{keeper}/task/{keeper}/children").read_text().split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(child), signal.SIGKILL)

    def order(self, *orders: str) -> None:
        self._orders.write("".join(order + "\n" for order in orders).encode())

    def new_records(self) -> list[Json]:
        with open(self._folder / "tenure-lab-guests.out", "rb") as file:
            file.seek(self._read)
            *lines, _ = file.read().split(b"\n")
        self._read += sum(len(line) + 1 for line in lines)
        return [{**json.loads(line), "host": self.host, "boot": self.boot} for line in lines]


class Fleet:
    """For a `with` block. All its times are by the machine's monotonic clock."""

    def __init__(self, out: Path, cluster: Json, settings: Callable[[int], Json],
                 fail_one_in: int = 0):
        """`settings` gives each host's [ha]."""
        self.out = out
        self.records: list[Json] = []
        self.boots: dict[int, Boot] = {}
        self._past: list[Boot] = []
        self._settings, self._fail_one_in = settings, fail_one_in
        shutil.rmtree(out / "guests", ignore_errors=True)
        out.mkdir(parents=True, exist_ok=True)
        with open(out / "lab.log", "w") as log:
            self._lab = subprocess.Popen(
                [BIN / "tenure-lab", "up", json.dumps(cluster), "--out", out],
                stdout=subprocess.PIPE, stderr=log, text=True)
        if not any(line.startswith("ready") for line in self._lab.stdout or []):
            raise RuntimeError(f"the lab did not start: see {out / 'lab.log'}")
        self.time_zero: float = self._ask({"status": True})["time_zero"]

    def __enter__(self) -> "Fleet":
        return self

    def __exit__(self, *_: object) -> None:
        self._lab.send_signal(signal.SIGINT)
        (self.out / "verdict.txt").write_text(self._lab.communicate()[0])
        for boot in [*self._past, *self.boots.values()]:
            for process in boot.processes:
                process.wait()

    def broken_promises(self) -> list[str]:
        """By the lab's own checker, once it has ended."""
        return [f"A PROMISE BROKE: see {self.out / 'verdict.txt'}"] if self._lab.returncode else []

    def _ask(self, request: Json, wait: bool = True) -> Json:
        # The folder's path may be too long for a socket.
        with socket.socket(socket.AF_UNIX) as line, contextlib.chdir(self.out / "cluster"):
            line.connect("lab.sock")
            line.sendall(json.dumps(request).encode() + b"\n")
            answer: Json = json.loads(line.makefile().readline()) if wait else {}
        if "error" in answer:
            raise RuntimeError(answer["error"])
        return answer

    def play(self, event: Json, wait: bool = False) -> None:
        self._ask({"event": event}, wait)

    def run(self, host: int, program: str, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BIN / "tenure-lab", "exec", self.out, str(host), "--",
                               BIN / program, *words], capture_output=True, text=True)

    def create_guests(self, names: list[list[str]]) -> None:
        """Those of each host. Returns once each has its definition."""
        self.tend()
        for host, guests in enumerate(names):
            self.boots[host].order(*(f"create {guest}" for guest in guests))
        if left := self.await_each("defined", itertools.chain(*names), 300):
            raise RuntimeError(f"{len(left)} guests could not be created: see {self.out}")

    def tend(self) -> list[Json]:
        """Starts the programs of the hosts that have booted, and returns the new records."""
        for host in self._ask({"status": True})["hosts"]:
            last = self.boots.get(host["host"])
            if host["up"] and host["pids"]["daemon"] and (not last or last.boot != host["boot"]):
                self._past += [last] if last else []
                self.boots[host["host"]] = Boot(self.out, host["host"], host["boot"],
                                                self._settings(host["host"]), self._fail_one_in)
        # A service that was started just as its host rebooted runs in the new boot, with no guests
        # to obey it. This also reaps the others, as a large fleet needs nearly every process ID.
        for boot in self._past:
            for process in boot.processes:
                boot.kill(process)
        news = [record for boot in [*self._past, *self.boots.values()]
                for record in boot.new_records()]
        self.records += news
        return news

    def await_each(self, event: str, guests: Iterable[str], seconds: float) -> set[str]:
        """Returns those that have had no such record by then."""
        left = set(guests)
        deadline = time.monotonic() + seconds
        while left and time.monotonic() < deadline:
            time.sleep(0.5)
            left -= {record["guest"] for record in self.tend() if record["ev"] == event}
        return left

    def history(self) -> list[Json]:
        """The guests' records, and the lab's of hosts that went down or joined, in order."""
        text = subprocess.check_output([BIN / "tenure-lab", "history", self.out], text=True)
        downs = [{**record, "t": record["t"] + self.time_zero}
                 for record in map(json.loads, text.splitlines())
                 if record["ev"] in ("down", "joined")]
        self.tend()
        return sorted(self.records + downs, key=lambda record: float(record["t"]))
