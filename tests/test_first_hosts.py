"""A host with no running peer waits a fence time, but for one that has the head start."""

import re
import signal

from small_cluster import Host


def test_disks_that_go_back_to_their_format_give_no_second_holder(cluster):
    cluster.format()
    copies = [cluster.start_of(f"disk{number}") for number in range(3)]
    [holder] = cluster.join("holder")
    holder.hold("vm")
    holder.daemon.send_signal(signal.SIGSTOP)
    for number, copy in enumerate(copies):
        cluster.swap_disk(number, start=copy)

    rival = Host(cluster, "rival")
    rival.start_daemon()
    rival.await_event("listening")
    refused = rival.tenure("run", "vm", "--wait", "3", "--", "true")
    assert refused.returncode == 69
    assert re.search(r"has just started.*about \d+ s are left", refused.stderr)
    assert not rival.event("joined")
