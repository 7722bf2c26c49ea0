"""A host's own clocks, which tools/blackbox/client/host_clock.cc gives to its processes."""

import time
from pathlib import Path

from ..record import now
from ..timers import DRIFT


class HostClock:
    """Every other host runs fast, and no two boots have the same origin."""

    def __init__(self, host: int, boot: int) -> None:
        self._rate = 1 + (DRIFT if host % 2 else -DRIFT) / 2
        self._ahead = 1000 * (boot * 37 % 101) + boot

    def environment(self, library: Path) -> dict[str, str]:
        return {"LD_PRELOAD": str(library), "BLACKBOX_CLOCK": f"{self._rate} {self._ahead}"}

    def in_the_record(self, reading: float) -> float:
        """When this host's CLOCK_MONOTONIC_RAW has that reading."""
        raw = (reading - self._ahead) / self._rate
        return raw - time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + now()
