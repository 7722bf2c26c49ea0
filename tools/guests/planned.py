"""An operator who drains, parks, cordons, reloads and votes on a disk, and interrupts some."""

import random
import subprocess
import time

from .fleet import Boot, Fleet

# In each step of the chaos, for the whole fleet.
CHANCES = {"drain": 0.015, "park": 0.04, "unpark": 0.02, "cordon": 0.005, "uncordon": 0.03,
           "restart": 0.03, "disk remove": 0.005, "disk add": 0.01, "interrupt": 0.01}


class Planner:
    def __init__(self, fleet: Fleet, seed: int, places: dict[str, int], disk: int):
        """`places` is kept current by the caller. Only `disk` is voted out."""
        self._fleet, self._places, self._disk = fleet, places, str(disk)
        self._random = random.Random(f"planner {seed}")
        self._commands: list[subprocess.Popen[bytes]] = []
        self._parking: subprocess.Popen[bytes] | None = None
        self._cordoned: list[int] = []
        # A stop of one of these may park it.
        self.ever_parked: set[str] = set()

    def meddle(self) -> None:
        for verb, chance in CHANCES.items():
            if self._random.random() < chance:
                self.do(verb, self._random.choice(list(self._fleet.boots.values())))

    def do(self, verb: str, boot: Boot) -> subprocess.Popen[bytes] | None:
        running = [command for command in self._commands if command.poll() is None]
        words = verb.split()
        if verb == "interrupt":
            if running:
                boot.kill(self._random.choice(running))
            return None
        if verb == "park":
            own = [name for name, host in self._places.items()
                   if host == boot.host and "vm-" in name]
            words += self._random.sample(own, min(len(own), 2))
            self.ever_parked.update(words[1:])
        words += {"drain": ["--to=lab://{host}"], "unpark": ["--all"]}.get(verb, [])
        if verb.startswith("disk"):
            words.append(self._disk)
        if verb in ("drain", "cordon"):
            self._cordoned.append(boot.host)
        if verb == "cordon":
            words.append(f"host-{boot.host}")
        if verb == "uncordon":
            words.append(f"host-{self._cordoned.pop(0) if self._cordoned else boot.host}")
        if verb not in ("park", "unpark"):
            self._commands.append(boot.tenure(*words))
        # One at a time, so that the check knows which came last.
        elif self._parking not in running:
            self._fleet.records.append({"t": time.monotonic(), "ev": verb, "host": boot.host,
                                        "boot": boot.boot, "guest": ""})
            self._parking = boot.tenure(*words, "--timeout=12")
            self._commands.append(self._parking)
        return self._commands[-1]

    def stand_down(self) -> None:
        """Ends its commands, and lets everything run again."""
        for command in self._commands:
            if command.poll() is None and command is not self._parking:
                Boot.kill(command)
            command.wait()
        self._commands = []
        boots = self._fleet.boots.values()
        status = self._fleet.run(self._random.choice(list(boots)).host, "tenure", "status").stdout
        for boot in boots:
            if f"host-{boot.host}  cordoned" in status:
                boot.tenure("uncordon", f"host-{boot.host}").wait()
        self._fleet.records.append({"t": time.monotonic(), "ev": "unpark", "host": 0, "boot": 0,
                                    "guest": ""})
        for command in [boot.tenure("unpark", "--all", "--timeout=0") for boot in boots]:
            command.wait()
