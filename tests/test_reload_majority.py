"""A reload with a slip in disk 1's address, while disk 2 is sick: one disk would take writes."""

import functools
import os
import time

import pytest

from small_cluster import PATIENCE, eventually
from test_restart import resumptions
from test_restart_hazards import configured  # noqa: F401

FENCE = 16


def await_state(host, number, state):
    eventually(lambda: host.status()["disks"][number]["state"] == state)


def reload(host, disks):
    host.configure(disks=disks)
    done = host.tenure("restart")
    assert done.returncode == 0, done.stderr


def assert_restart_is_refused(host, cause):
    holder, before = host.hold("vm", "--image-disk", "none"), resumptions(host)
    done = host.tenure("restart")
    assert done.returncode == 69 and cause in done.stderr, host.log()
    assert resumptions(host) == before
    assert holder.communicate(timeout=PATIENCE) == ("", "")


@pytest.fixture
def short_fence(cluster):
    """A new disk is admitted only after a fence time."""
    cluster.format = functools.partial(cluster.format, "--renew", "1", "--fence", str(FENCE))


@pytest.fixture
def host(configured):  # noqa: F811
    eventually(lambda: configured.status()["health"] == "healthy")
    return configured


@pytest.mark.quiet
def test_a_disk_that_fails_writes_does_not_count(cluster, host):
    full = cluster.folder / "full"
    pool = cluster.export(cluster.folder / "pool", "--filter=error", "--filter=fua", "file",
                          cluster.folder / "disk2", "fuamode=discard", "error-pwrite=ENOSPC",
                          "error-pwrite-rate=1", f"error-pwrite-file={full}")
    reload(host, [*cluster.disks[:2], pool])
    await_state(host, 2, "ok")
    full.touch()
    host.hold("a write")
    await_state(host, 2, "failing")

    host.configure(disks=[cluster.disks[0], cluster.add_disk("blank"), pool])
    assert_restart_is_refused(host, "1 of 3 would take writes")


@pytest.mark.quiet
def test_a_disk_that_has_shrunk_does_not_count(cluster, host):
    os.truncate(cluster.folder / "disk2", 6 << 20)
    host.configure(disks=[cluster.disks[0], cluster.disks[1] + "-typo", cluster.disks[2]])
    assert_restart_is_refused(host, "smaller than its format")


@pytest.mark.quiet
def test_a_disk_that_has_been_replaced_does_not_count(short_fence, cluster, host):
    reload(host, [cluster.disks[0], cluster.add_disk("new"), cluster.disks[2]])
    await_state(host, 1, "empty")
    assert host.tenure("disk", "repair", "1", "--vacated").returncode == 0
    time.sleep(FENCE)
    await_state(host, 1, "ok")
    cluster.stop_disk(2)

    host.configure(disks=cluster.disks)
    assert_restart_is_refused(host, "1 of 3 would take writes")
