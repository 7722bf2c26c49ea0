"""One LUN of three has shrunk. The other two are a majority."""

import os

import pytest

from small_cluster import Host, eventually


@pytest.fixture
def alpha(cluster):
    cluster.disks = [cluster.folder / f"lun{number}" for number in range(3)]
    for lun in cluster.disks:
        with open(lun, "wb") as file:
            file.truncate(16 << 20)
    cluster.format("--renew", "1", "--fence", "16")
    [alpha] = cluster.join("alpha")
    os.truncate(cluster.disks[2], 6 << 20)
    eventually(lambda: "smaller" in alpha.status()["disks"][2]["detail"])
    assert alpha.gets("vm", wait=20)
    return alpha


def test_a_host_can_still_join_and_reload(cluster, alpha):
    beta = Host(cluster, "beta")
    daemon = beta.start_daemon()
    eventually(lambda: beta.event("joined") or daemon.poll() is not None)
    assert beta.event("joined"), beta.log()

    done = alpha.tenure("restart")
    assert done.returncode == 0, done.stderr
