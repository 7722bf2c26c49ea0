"""What one client process does. src/blackbox/main.cc carries it out."""

import itertools
import json
from collections.abc import Sequence
from dataclasses import asdict, dataclass, field

from ..cluster.boot import Boot
from ..cluster.cluster import Cluster
from ..cluster.processes import Process
from ..record import now

_numbers = itertools.count()


@dataclass(frozen=True)
class Lease:
    name: str
    disk: int | None  # its image's, or None for an election


@dataclass
class Job:
    leases: Sequence[Lease]
    via: str = "one"  # or "each" or "all" in the library, or "command" under `tenure`
    wait: float = 0
    hold: float = 0
    rounds: int = 1
    # Or "die" with a write in flight, "fork" and let the child write, or "offer" for `linger`
    # seconds and then release. "offer_and_exit" and "offer_and_resume" end the offer otherwise.
    ending: str = "release"
    linger: float = 0
    presents: int = 0
    patience: float = 1  # for an image write, before it is aborted
    names_no_disk: bool = False
    job: int = field(default_factory=lambda: next(_numbers))

    def start(self, cluster: Cluster, boot: Boot) -> Process:
        return boot.group.spawn(self.command(cluster, boot))

    def command(self, cluster: Cluster, boot: Boot) -> Sequence[object]:
        spec = asdict(self) | {"boot": boot.number, "asked": now()}
        cluster.record.note("job", **spec)
        spec |= {"record": str(cluster.record.path), "images": boot.exports("images")}
        command = [cluster.build / "tests/blackbox-client", json.dumps(spec)]
        if self.via == "command":
            command = [cluster.build / "bin/tenure", *self._tenure_words(), "--", *command]
        return command

    async def run(self, cluster: Cluster, boot: Boot) -> None:
        await self.start(cluster, boot).exited.wait()

    def _tenure_words(self) -> list[str]:
        if self.leases[0].disk is None:
            return ["elect", self.leases[0].name, f"--wait={self.wait}"]
        named = set() if self.names_no_disk else {lease.disk for lease in self.leases}
        return ["run", f"--wait={self.wait}", *(f"--lease={lease.name}" for lease in self.leases),
                *(f"--image-disk={disk}" for disk in named)]
