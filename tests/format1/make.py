"""Writes this folder's disks with the programs of Tenure 0.1.0 (commit 4b89b19).

    python3 tests/format1/make.py OLD_BUILD/bin

The narrow and the wide cluster have each had a maintenance, and the narrow one a replaced disk. One
host has left, one is dead and has a verdict, and one was killed last while it held "vm", whose
generation is in generations.json.
"""

import gzip
import json
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parent))
from small_cluster import SIZE, Cluster, eventually  # noqa: E402


def blank(path, size):
    path.with_suffix(".new").write_bytes(bytes(size))
    path.with_suffix(".new").rename(path)


def write_disks(cluster, name, *options):
    size = int(cluster.tenure("format", "--size", *SIZE, *options).stdout)
    cluster.disks = files = [cluster.folder / f"{name}{number}" for number in range(3)]
    for file in files:
        blank(file, size)
    cluster.format(*options)
    assert cluster.tenure("maintain", "--renew", "1", "--fence", "16", *files).returncode == 0
    holder, leaver, victim = cluster.join("holder", "leaver", "victim", until="joined")
    victim.hold("db")
    if not options:  # A repair lays a file out for small sectors.
        blank(files[2], size)
        eventually(lambda: holder.tenure("disk", "repair", "2").returncode == 0)
    victim.daemon.kill()
    assert holder.gets("db", wait=40)
    eventually(lambda: {disk["state"] for disk in holder.status()["disks"]} == {"ok"})
    assert leaver.tenure("leave").returncode == 0
    holder.hold("vm")
    generation = holder.status("vm")["leases"][0]["holder"]["generation"]
    holder.daemon.kill()
    holder.daemon.wait()
    for file in files:
        (HERE / f"{file.name}.gz").write_bytes(gzip.compress(file.read_bytes(), mtime=0))
    return generation


def write_unused_disk(cluster):
    """For 100 hosts, and of just the size that they need."""
    file = cluster.folder / "hundred"
    blank(file, int(cluster.tenure("format", "--size").stdout))
    assert cluster.tenure("format", "--renew", "1", "--fence", "16", file).returncode == 0
    (HERE / "hundred.gz").write_bytes(gzip.compress(file.read_bytes(), mtime=0))


with tempfile.TemporaryDirectory(prefix="tenure-") as folder:
    old = Cluster(Path(sys.argv[1]).resolve(), Path(folder))
    try:
        write_unused_disk(old)
        generations = {"narrow": write_disks(old, "narrow"),
                       "wide": write_disks(old, "wide", "--sector-size", "4096")}
    finally:
        old.stop()
(HERE / "generations.json").write_text(json.dumps(generations) + "\n")
