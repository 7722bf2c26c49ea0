"""The record of a run: JSON lines, each with an `ev` and a `t` in seconds of CLOCK_MONOTONIC."""

import json
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]
now = time.monotonic


def read_events(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().split("\n") if line.strip()]


class Record:
    """Clients and disks append to the same file by themselves, so it is not in order of time."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = path.open("ab", buffering=0)

    def note(self, ev: str, **fields: Any) -> None:
        self._file.write(json.dumps({"ev": ev, "t": now(), **fields}).encode() + b"\n")
