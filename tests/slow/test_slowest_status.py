"""Status on arrays that are nearly as slow as Tenure allows."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from stand_in_disk import Control

HOSTS = 12


def test_every_host_can_say_who_holds_a_lease_on_the_slowest_arrays(cluster):
    controls = [Control(cluster.folder / f"control{number}") for number in range(3)]
    for number, control in enumerate(controls):
        cluster.stop_disk(number)
        server = cluster.start(cluster.bin_dir / "tenure-disk", cluster.folder / f"disk{number}",
                               "--port", 0, "--no-sync", "--control", control.path,
                               stdout=subprocess.PIPE)
        cluster.disks[number] = server.stdout.readline().strip()
    cluster.tenure("format", *cluster.disks, "--hosts", str(HOSTS), check=True)
    hosts = cluster.join(*(f"host-{number}" for number in range(HOSTS)))
    hosts[0].hold("vm")
    for control in controls:
        control.ask("slow", id="drives", latency_ms=1950)

    def problems(number):
        found = []
        for _ in range(6):
            time.sleep(5 + number / 2)
            found.append(hosts[number].status("vm")["problem"])
        return list(filter(None, found))

    time.sleep(20)
    with ThreadPoolExecutor(HOSTS) as pool:
        assert sum(pool.map(problems, range(HOSTS)), []) == []
