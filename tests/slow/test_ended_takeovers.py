"""R345. A small fleet that is overloaded, with one array away, as a takeover ends."""

import json
import subprocess

from simulated import simulate


def test_no_host_is_reset_when_the_fleet_stops_giving_way(bin_dir, tmp_path):
    for seed in range(1, 101):
        lines = subprocess.check_output(
            [bin_dir / "tenure-lab", "generate", "sick-failover", "--trouble", "one-away",
             "--rate", "25", "--hosts", "100", "--seed", str(seed)], text=True).splitlines()
        cluster, *events = map(json.loads, lines)
        cluster.setdefault("disk", {})["queue"] = "fair"
        folder = tmp_path / str(seed)
        folder.mkdir()
        assert not simulate(bin_dir, folder, cluster, events)["resets"], seed
