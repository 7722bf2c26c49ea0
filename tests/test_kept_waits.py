"""K619. A call for an image is several ballots in a row, which share the time that it has."""

import time

from small_cluster import PATIENCE, Host
from stand_in_disk import Disk


def test_a_call_for_an_image_gives_up_on_disks_that_crawl_and_keeps_nothing(cluster, request):
    arrays = []
    for number in range(3):
        (folder := cluster.folder / f"array{number}").mkdir()
        arrays.append(Disk(cluster.bin_dir, folder).start("--no-sync", size="256MiB"))
        request.addfinalizer(arrays[-1].kill)
    cluster.disks = [array.uri for array in arrays]
    cluster.format()
    (pool := cluster.folder / "pool").mkdir()
    (image := pool / "vm.img").touch()
    (config := cluster.folder / "tenure.toml").write_text(f'[image_names]\n"{pool}" = "pool"\n')
    alpha, beta = hosts = [Host(cluster, name) for name in ("alpha", "beta")]
    for host in hosts:
        host.start_daemon("--config", config)
    for host in hosts:
        host.await_event()
    # The hosts compare their [image_names] only once.
    assert alpha.tenure("run", "--image", image, "--wait", "20", "--", "true").returncode == 0

    for array in arrays:
        array.do("slow", id="crawl", latency_ms=2000)
    # So many claims take a dozen round trips to write.
    leases = ["--image", image, *(f"vm-{number}" for number in range(1000))]
    asked = time.monotonic()
    done = alpha.tenure("run", *leases, "--wait", "1", "--", "true")
    assert done.returncode == 69 and "no attempt ended in time" in done.stderr, done.stderr
    assert time.monotonic() - asked < 1 + PATIENCE

    for array in arrays:
        array.do("lift", id="crawl")
    assert beta.tenure("run", *leases, "--wait", "50", "--", "true").returncode == 0
