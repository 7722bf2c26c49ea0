"""A program that waits for its own code to be read from a stalled local disk cannot renew."""

import re
import subprocess
from pathlib import Path

import pytest
from small_cluster import Host


def linked_by(pid):
    headers = subprocess.check_output(["readelf", "--dynamic", f"/proc/{pid}/exe"], text=True)
    return set(re.findall(r"\(NEEDED\).*\[(.+?\.so)", headers))


def wholly_in_memory(pid):
    """The libraries of which it has all the code."""
    code = re.findall(r" r-xp .*/(.+?\.so).*\nSize: +(\d+) kB\n(?:.*\n)*?Rss: +(\d+) kB",
                      Path(f"/proc/{pid}/smaps").read_text())
    return {name for name, size, resident in code if resident == size}


def test_every_library_that_daemon_and_feeder_link_is_in_memory(cluster):
    """R371."""
    cluster.format()
    host = Host(cluster, "alpha")
    host.start_daemon()
    host.await_event()
    for pid in host.daemon.pid, host.feeder.pid:
        if re.search(r"VmLck:\s+0 kB", Path(f"/proc/{pid}/status").read_text()):
            pytest.skip("memory cannot be locked here")
        assert "libc.so" in linked_by(pid)
        assert not linked_by(pid) - wholly_in_memory(pid)
