"""Guests share their host's turn at an array that serves hosts by turns."""

import time

import nbd
from lab import ARRAY, LiveCluster

HOSTS = 20
BACKLOG = 4  # A long one does reset hosts, as O10's story shows.


def keep_reading(guests, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for guest in guests:
            while guest.aio_in_flight() and guest.poll(0):
                pass
            while guest.aio_in_flight() < BACKLOG:
                guest.aio_pread(nbd.Buffer(512), 0, completion=lambda error: 1)
        time.sleep(0.05)


def test_a_short_backlog_does_not_reset_its_host(bin_dir, tmp_path):
    """One array is down. Another has 2.5 IOPS for each host, and fails for 1 s in every minute."""
    with LiveCluster(bin_dir, tmp_path, hosts=HOSTS, timers="default",
                     disk=ARRAY | {"queue": "fair"}) as lab:
        guests = [nbd.NBD() for _ in range(HOSTS)]
        for host, guest in enumerate(guests):
            guest.connect_uri(f"{lab.status()['disks'][1]['address']}locks-{host}")
        lab.do("kill_disk", disks=[0])
        lab.do("slow", disks=[1], for_=600, latency_ms=50, iops=2.5 * HOSTS)
        try:
            for _ in range(2):
                keep_reading(guests, 15)
                lab.do("cut", hosts="all", disks=[1], for_=1, mode="error")
                time.sleep(1)
                keep_reading(guests, 45)
        finally:  # A reset also breaks its guest's connection.
            assert not lab.history().all("down")
