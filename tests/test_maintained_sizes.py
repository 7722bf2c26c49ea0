"""`tenure maintain` changes the sizes and times that it is given, and no others."""

import os

from test_maintenance import QUICK
from test_restored_backups import header, maintain


def format_one(cluster, megabytes, *words):
    disk = cluster.folder / "lun"
    disk.touch()
    os.truncate(disk, int(megabytes * 2**20))
    done = cluster.tenure("format", disk, *QUICK, "--hosts", "2", *words)
    assert done.returncode == 0, done.stderr
    return disk


def test_more_ids_are_taken_for_as_many_hosts(cluster):
    disk = format_one(cluster, 64, "--ids", "6")
    maintain(cluster, disk, "--hosts", "2", "--ids", "9")
    assert header(cluster, disk)["host_ids"] == 9


def test_more_hosts_are_refused_if_they_would_fit_only_without_wills(cluster):
    disk = format_one(cluster, 24.75)
    refused = cluster.tenure("maintain", disk, "--hosts", "30")
    assert refused.returncode == 2 and "Grow it" in refused.stderr, refused.stdout


def test_new_timers_keep_the_renewal_interval(cluster):
    cluster.format("--ride-out", "5", "--renew", "2", disks=cluster.disks[:1])
    maintain(cluster, cluster.disks[0], "--timers", "fast")
    assert header(cluster, cluster.disks[0])["renew"] == 2
