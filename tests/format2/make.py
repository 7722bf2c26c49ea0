"""Writes this folder's disks with the programs of Tenure 0.3.0 (commit 8d02686).

    python3 tests/format2/make.py OLD_CHECKOUT

Both clusters have had a maintenance, renew every 2 s and have a fence time of 16 s. Their disks
are of just the size that they need, and the narrow one's disk 2 has been replaced. One host has
left, and one is dead and has a verdict. One joined while disk 2 was down, so its record is tagged,
and was killed last while it held "vm", whose generation is in generations.json.
"""

import gzip
import json
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
OLD = Path(sys.argv[1]).resolve()
sys.path.insert(0, str(OLD / "tests"))
from small_cluster import SIZE, Cluster, Host, eventually  # noqa: E402


def blank(path: Path, size: int) -> None:
    path.with_suffix(".new").write_bytes(bytes(size))
    path.with_suffix(".new").rename(path)


def keep(file: Path) -> None:
    (HERE / f"{file.name}.gz").write_bytes(gzip.compress(file.read_bytes(), mtime=0))


def kill(host: Host) -> None:
    host.daemon.kill()
    host.daemon.wait()


def write_disks(cluster: Cluster, name: str, *options: str) -> int:
    size = int(cluster.tenure("format", "--size", *SIZE, *options).stdout)
    cluster.disks = files = [cluster.folder / f"{name}{number}" for number in range(3)]
    for file in files:
        blank(file, size)
    cluster.format("--renew", "1", "--fence", "16", *options)
    assert cluster.tenure("maintain", "--renew", "2", "--fence", "16", *files).returncode == 0
    holder, leaver, victim = cluster.join("holder", "leaver", "victim")
    victim.hold("db")
    if not options:  # A repair lays a file out for small sectors.
        blank(files[2], size)
        eventually(lambda: holder.tenure("disk", "repair", "2").returncode == 0)
    kill(victim)
    assert holder.gets("db", wait=40)
    eventually(lambda: {disk["state"] for disk in holder.status()["disks"]} == {"ok"})
    assert leaver.tenure("leave").returncode == 0
    holder.hold("web")
    kill(holder)
    blind = Host(cluster, "blind")
    blind.start_daemon(disks=[*files[:2], cluster.folder / "missing"])
    eventually(lambda: blind.event("joined"))
    blind.hold("vm", "--image-disk", "0", "--wait", "60")
    generation = blind.status("vm")["leases"][0]["holder"]["generation"]
    kill(blind)
    for file in files:
        keep(file)
    return generation


def write_unused_disk(cluster: Cluster) -> None:
    """For 100 hosts, with the default timers, and of just the size that they need."""
    file = cluster.folder / "hundred"
    blank(file, int(cluster.tenure("format", "--size").stdout))
    assert cluster.tenure("format", file).returncode == 0
    keep(file)


with tempfile.TemporaryDirectory(prefix="tenure-") as folder:
    old = Cluster(OLD / "build/bin", Path(folder))
    try:
        write_unused_disk(old)
        generations = {"narrow": write_disks(old, "narrow"),
                       "wide": write_disks(old, "wide", "--sector-size", "4096")}
    finally:
        old.stop()
(HERE / "generations.json").write_text(json.dumps(generations) + "\n")
