"""A client's notice of a loss, on a host whose system clock NTP slows down."""

import signal
import time

import pytest


def test_notice_of_a_loss_comes_in_time_while_ntp_slews_the_clock(cluster, python):
    """chrony slews by up to 8.3%. That slows CLOCK_BOOTTIME, but not the daemon's raw clock."""
    cluster.format()
    slew = {"LD_PRELOAD": str(cluster.bin_dir.parent / "lib/tenure/libtenure-lab-clock.so"),
            "TENURE_LAB_CLOCK": f"1.08 {time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)}"}
    with pytest.MonkeyPatch.context() as environment:
        for name, value in slew.items():
            environment.setenv(name, value)
        [host] = cluster.join("alpha")
    script = "trap 'echo warned; exit' TERM; echo held; while sleep 0.05; do :; done"
    run = host.start_tenure("run", "vm", "--notice", "2", "--", "sh", "-c", script)
    assert run.stdout.readline() == "held\n"
    for disk in cluster.disks[:2]:
        cluster.servers[disk].send_signal(signal.SIGSTOP)
    assert run.stdout.readline() == "warned\n", f"it ended with {run.wait()}, and had no notice"
