"""What tenure-ha makes of a host's memory."""

import os

import pytest
from small_cluster import eventually


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a mount namespace")
def test_free_huge_pages_are_room(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    meminfo, config, tried = (cluster.folder / name for name in ("meminfo", "ha.toml", "tried"))
    meminfo.write_text(f"MemTotal: {256 << 20} kB\nMemAvailable: {12 << 20} kB\n"
                       f"HugePages_Free: 240\nHugepagesize: {1 << 20} kB\n"
                       f"Hugetlb: {240 << 20} kB\n")
    config.write_text(f'[ha]\nstart = ["/usr/bin/touch", "{tried}"]\n')
    alpha.hold("vm", "--wait", "30", "--definition", config, "--memory", "235GiB")
    alpha.daemon.kill()
    cluster.start("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"',
                  meminfo, cluster.bin_dir / "tenure-ha", "--config", config, env=beta.environment)
    eventually(tried.exists)
