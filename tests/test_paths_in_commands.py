"""Commands that look an image's path up without the daemon."""

import json

from small_cluster import eventually
from test_image_paths import hosts, pool  # noqa: F401
from test_lost import lost
from test_serve import listed, serve


def test_status_from_the_disks_shows_a_paths_holder(cluster, hosts, pool):  # noqa: F811
    hosts[0].hold("--image", pool / "old")
    done = cluster.tenure("status", "--config", cluster.folder / "tenure.toml", "--json",
                          *(f"--disk={disk}" for disk in cluster.disks),
                          "--", pool / "current", pool / "new")
    held, free = json.loads(done.stdout)["leases"]
    assert held["name"] == str(pool / "current")
    assert held["state"] in ("claimed", "held")
    assert free["state"] == "free"


def test_a_lost_image_is_listed_and_forgotten_by_its_path(cluster, hosts, pool):  # noqa: F811
    alpha, beta = hosts
    config = ("--config", cluster.folder / "tenure.toml")
    alpha.hold("--image", pool / "old")
    eventually(lambda: beta.status(pool / "old")["leases"][0]["state"] == "held")
    assert beta.tenure("fence", "alpha").returncode == 0
    eventually(lambda: lost(beta))
    assert lost(beta, *config, pool / "current") == lost(beta)
    assert not lost(beta, *config, pool / "new")
    port = serve(beta)
    assert listed(port, "lost", pool / "current") == listed(port, "lost") != []
    assert beta.tenure("lost", *config, "--forget", pool / "new").returncode == 76
    assert beta.tenure("lost", *config, "--forget", pool / "current").returncode == 0
    assert not lost(beta)
