"""Reads a small cluster's disks as a machine that has not joined, and damages them."""

import json

from small_cluster import RawClient, eventually

SECTOR = 512
HEADER = 4352
IDS = 6  # Of a cluster of four hosts.
HEAD = 10
CELLS_AND_CALLS = 2 * 48 + 2


def door_sector(host_id, epoch):
    return HEADER + 2 + IDS + 2 * (host_id - 1) + epoch % 2


def record_sector(host_id):
    return HEADER + 2 + 3 * IDS + 2 + HEAD + host_id - 1


def pulse_sector(host_id, slot):
    return record_sector(IDS + 1) + slot * IDS + host_id - 1


def page_sector(host_id, row):
    return pulse_sector(1, 6) + row * IDS + host_id - 1


def area_sector(host_id):
    return page_sector(1, 48) + CELLS_AND_CALLS + 1024 * (host_id - 1)


def overwrite(path, sector, data=b"\xa5" * SECTOR):
    with open(path, "r+b") as file:
        file.seek(sector * SECTOR)
        file.write(data)


def disk_options(disks):
    return [f"--disk={disk}" for disk in disks]


def outside(cluster, *arguments, disks=None, unreachable=0):
    """The status, from a look in which no more disks than that were too slow."""
    def look():
        done = cluster.tenure("status", "--json", *disk_options(disks or cluster.disks), *arguments)
        assert done.returncode == 0, done.stderr
        status = json.loads(done.stdout)
        states = [disk["state"] for disk in status["disks"]]
        return states.count("unreachable") == unreachable and status
    return eventually(look)


def take(host, lease, shared=False, value=""):
    """Returns the client that holds it."""
    client = RawClient(host.socket)
    client.send("acquire", 1, [[lease, None, 0, shared, value]], 30_000_000)
    [[_, client.generation, error]] = client.receive()[3]
    assert error is None
    return client


def holders(status):
    return {lease["name"]: lease["holder"] and lease["holder"]["host_name"]
            for lease in status["leases"]}
