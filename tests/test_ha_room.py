"""What tenure-ha makes of a host's memory."""

import contextlib
import os
import sys

import pytest
from libvirtd_files import LostClient
from small_cluster import eventually

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it needs a mount namespace")
SHOW = 'mount --bind "$0" /proc/meminfo; mount --bind "$1" /sys/kernel/mm; shift; exec "$@"'
DEFAULT_POOL = f"HugePages_Free: 240\nHugepagesize: {1 << 20} kB\n"
MAP_MEMORY = """
import mmap, os, sys, time
memory = mmap.mmap(-1, 235 << 30, mmap.MAP_PRIVATE, 0)
print("mapped", flush=True)
while not os.path.exists(sys.argv[1] + "/ha.log") and os.path.exists(sys.argv[1]):
    time.sleep(0.1)
"""


def is_started(cluster, default_pool, start_guest=None):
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
    words = "vm", "--wait", "30", "--definition", config, "--memory", "235GiB"
    start_guest(alpha, words, config) if start_guest else alpha.hold(*words)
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


def is_known(host):
    with contextlib.closing(LostClient(host.socket)) as client:
        guests, *_ = client.ask_about(client.LIST_GUESTS)[2]
    return any(facts[5] for _, _, _, _, _, _, _, facts, *_ in guests)


def map_ordinary_memory(host, words):
    run = host.start_tenure("run", *words, "--", sys.executable, "-c", MAP_MEMORY,
                            host.cluster.folder)
    assert run.stdout.readline() == "mapped\n"


def await_next_will(host, config):
    assert host.tenure("run", "x", "--definition", config, "--", "true").returncode == 0


def test_but_not_for_a_guest_that_used_none(cluster):
    def start_guest(host, words, config):
        map_ordinary_memory(host, words)
        cluster.start(cluster.bin_dir / "tenure-ha", "--config", config, env=host.environment)
        eventually(lambda: is_known(host))
        await_next_will(host, config)

    assert not is_started(cluster, DEFAULT_POOL, start_guest)


def test_even_if_its_own_host_runs_no_service(cluster):
    def start_guest(host, words, config):
        map_ordinary_memory(host, words)
        eventually(lambda: is_known(host))
        await_next_will(host, config)

    assert not is_started(cluster, DEFAULT_POOL, start_guest)
