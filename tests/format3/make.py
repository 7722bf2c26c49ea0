"""Writes disks with the programs of Tenure 0.4.0 (commit 462efb08) or 0.4.1 (9ee57ad1).

    python3 tests/format3/make.py OLD_PROGRAMS tests/format3/RELEASE

The cluster has 54 host IDs, so that its notices take several sectors, and the `fast` timers. Two
hosts are dead. "judged" has a verdict, and held "plain" and the guest "db". "last" has none, and
held the guest "web". Their generations are in generations.json.
"""

import json
import lzma
import sys
import tempfile
from pathlib import Path

KEPT = Path(sys.argv[2])
sys.path.insert(0, str(Path(__file__).parent.parent))
from small_cluster import Cluster, Host, eventually  # noqa: E402

OPTIONS = ["--hosts", "40", "--will-size", "64KiB", "--timers", "fast", "--allow-no-wwid"]


def run_guest(cluster: Cluster, name: str, host_id: int, guest: str) -> Host:
    host = Host(cluster, name)
    host.start_daemon("--host-id", str(host_id))
    eventually(lambda: host.event("voting"))
    (cluster.folder / guest).write_text(f"<{guest}/>")
    host.hold(guest, "--definition", cluster.folder / guest, "--memory", "2GiB", "--wait", "30")
    return host


def write_disks(cluster: Cluster) -> None:
    size = int(cluster.tenure("format", "--size", *OPTIONS).stdout)
    cluster.disks = files = [cluster.folder / f"lock{number}" for number in range(3)]
    for file in files:
        file.write_bytes(bytes(size))
    assert cluster.tenure("format", *files, *OPTIONS).returncode == 0
    judged, last = run_guest(cluster, "judged", 40, "db"), run_guest(cluster, "last", 1, "web")
    judged.hold("plain", "--wait", "30")
    generations = {lease["name"]: lease["holder"]["generation"]
                   for lease in judged.status("db", "plain", "web")["leases"]}
    assert not last.gets("plain", wait=15)  # By then the will lists it.
    judged.daemon.kill()
    eventually(lambda: "plain" in last.tenure("lost").stdout)
    last.daemon.kill()
    last.daemon.wait()
    for file in files:
        (KEPT / f"{file.name}.xz").write_bytes(lzma.compress(file.read_bytes()))
    (KEPT / "generations.json").write_text(json.dumps(generations) + "\n")


with tempfile.TemporaryDirectory(prefix="tenure-") as folder:
    old = Cluster(Path(sys.argv[1]).resolve(), Path(folder))
    try:
        write_disks(old)
    finally:
        old.stop()
