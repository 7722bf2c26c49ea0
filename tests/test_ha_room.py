"""What tenure-ha makes of a host's memory."""

import os

import pytest
from small_cluster import eventually

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it needs a mount namespace")
SHOW = 'mount --bind "$0" /proc/meminfo; mount --bind "$1" /sys/kernel/mm; shift; exec "$@"'
DEFAULT_POOL = f"HugePages_Free: 240\nHugepagesize: {1 << 20} kB\n"


def is_started(cluster, default_pool):
    """Whether a guest of 235 GiB is, on a host whose memory is in 240 free pages of 1 GiB."""
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    meminfo, sysfs, config, log, tried = (cluster.folder / name for name in
                                          ("meminfo", "mm", "ha.toml", "ha.log", "tried"))
    meminfo.write_text(f"MemTotal: {256 << 20} kB\nMemAvailable: {12 << 20} kB\n{default_pool}"
                       f"Hugetlb: {240 << 20} kB\n")
    (pool := sysfs / f"hugepages/hugepages-{1 << 20}kB").mkdir(parents=True)
    (pool / "free_hugepages").write_text("240\n")
    config.write_text(f'[ha]\nstart = ["/usr/bin/touch", "{tried}"]\n')
    alpha.hold("vm", "--wait", "30", "--definition", config, "--memory", "235GiB")
    alpha.daemon.kill()
    with open(log, "w") as errors:
        cluster.start("unshare", "--mount", "sh", "-ec", SHOW, meminfo, sysfs,
                      cluster.bin_dir / "tenure-ha", "--config", config, env=beta.environment,
                      stderr=errors)
    eventually(lambda: tried.exists() or "no room" in log.read_text())
    return tried.exists()


@pytest.mark.parametrize("default_pool", [DEFAULT_POOL, "Hugepagesize: 2048 kB\n"],
                         ids=["of the default size", "of another"])
def test_free_huge_pages_are_room(cluster, default_pool):
    assert is_started(cluster, default_pool)


class Started(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Started, reason="R426")
def test_but_not_for_a_guest_that_used_none(cluster):
    if is_started(cluster, DEFAULT_POOL):
        raise Started
