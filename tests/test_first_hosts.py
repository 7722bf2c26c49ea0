"""A host with no running peer waits out the limit, but for one that has the head start."""

import re
import signal

from small_cluster import Host, eventually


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
    for question in ("who", "elect"):
        assert rival.tenure(question, "vm").returncode == 69


def test_a_new_machine_outlasts_longer_timers_that_the_disks_forget(cluster):
    """T800."""
    cluster.format("--timers-limit", "600")
    copies = [cluster.start_of(f"disk{number}") for number in range(3)]
    [holder] = cluster.join("holder")
    assert holder.tenure("timers", "set", "--ride-out", "600").returncode == 0
    holder.daemon.send_signal(signal.SIGSTOP)
    for number, copy in enumerate(copies):
        cluster.swap_disk(number, start=copy)

    [host] = cluster.join("rival", until="listening")
    left = eventually(lambda: re.search(r"about (\d+) s are left", host.tenure("who", "vm").stderr))
    assert int(left[1]) > 500
