"""Faults that must end in a reset before the lease moves. Each returns its figures."""

import time
from collections.abc import Callable

from qemu.cluster import DRIVES, FENCE, FENCE_ON_ITCO, ITCO, Cluster, Host, expect, expect_text
from qemu.guest import wait_for

# A grant comes a little before its holder's first write, which is what can be seen from outside.
GRANT_TO_WRITE = 1.0


def signal(host: Host, name: str, unit: str) -> None:
    host.run(f"kill -{name} $(systemctl show --value -p MainPID {unit})")


def expect_reason(host: Host, reason: str) -> None:
    host.wait_until_up()
    wait_for("the reason in the log", lambda: "this host was reset" in host.log())
    expect_text(reason, host.log())
    expect_text(reason, host.run("tenure status"))
    expect_text(reason, host.findings("last-reset"))


def expect_fencing(cluster: Cluster, fault: Callable[[Host], object], reason: str,
                   mend: Callable[[Host], object] | None = None, fence: float = FENCE) -> str:
    """`mend` is for a fault of the disks. After any other, only the reset stops the writer."""
    holder, rival = cluster.hosts
    began = time.time()
    fault(holder)
    struck = time.time()
    reset = holder.wait_for_reset(began)
    if mend:
        mend(holder)
    taken = cluster.first_write(rival)
    expect(reset + GRANT_TO_WRITE < taken.after, f"reset at {reset}, and taken over by {taken}")
    expect(reset < struck + fence, f"the reset took {reset - struck:.1f} s")
    if not mend:
        expect(cluster.writes_of(holder)[-1].before > reset - 3, "the writer ended early")
    expect_reason(holder, reason)
    holder.wait_until_joined()
    cluster.expect_no_interleaving()
    rival.expect_no_reset()
    return f"reset after {reset - began:.1f} s, the rival wrote {taken.after - reset:.1f} s later"


def cut_disks(cluster: Cluster) -> str:
    cluster.contest()
    return expect_fencing(cluster, lambda host: host.stall(list(DRIVES)), "disk 2: no answer for",
                          mend=lambda host: host.stall(list(DRIVES), False))


def fail_disks(cluster: Cluster) -> str:
    """Disk 1 fails every request on both paths, so multipath queues, and disk 2 is unplugged."""
    def fail(host: Host) -> None:
        host.run("for path in /sys/block/sd?; do echo offline > $path/device/state; done\n"
                 "cd -P /sys/block/vdc/device; basename $PWD > driver/unbind")

    cluster.contest()
    return expect_fencing(cluster, fail, "could not renew on a majority of the disks",
                          mend=lambda host: None)


def freeze_daemon(cluster: Cluster) -> str:
    cluster.contest()
    return expect_fencing(cluster, lambda host: signal(host, "STOP", "tenured"), "frozen")


def kill_feeder(cluster: Cluster) -> str:
    """systemd starts another feeder, which must leave the reset alone."""
    cluster.contest()
    return expect_fencing(cluster, lambda host: signal(host, "KILL", "tenure-watchdog"),
                          "tenure-watchdog died")


def lose_daemon(cluster: Cluster) -> str:
    """The daemon dies, its runtime files are deleted, and no other can start in this boot."""
    def lose(host: Host) -> None:
        host.run("mount --bind /bin/false $(command -v tenured); rm -r /run/tenure/*")
        signal(host, "KILL", "tenured")

    cluster.contest()
    return expect_fencing(cluster, lose, "tenured died")


def kill_frozen_feeder(cluster: Cluster) -> str:
    """Its death feeds the device once more, as late as it can."""
    def freeze_and_kill(host: Host) -> None:
        host.start("daemon=$(systemctl show --value -p MainPID tenured)\n"
                   "feeder=$(systemctl show --value -p MainPID tenure-watchdog)\n"
                   "kill -STOP $daemon\n"
                   "until [ $(</sys/class/watchdog/watchdog0/timeout) = 8 ]; do sleep 0.1; done\n"
                   "kill -STOP $feeder; sleep 6.5; kill -KILL $feeder")
        wait_for("the freeze", lambda: host.attempt("pgrep -r T -x tenured").status == 0)

    cluster.contest()
    return expect_fencing(cluster, freeze_and_kill, "hung")


def freeze_daemon_on_itco(cluster: Cluster) -> str:
    holder, _ = cluster.contest(ITCO)
    expect_text("counts each timeout twice", holder.findings("watchdog"))
    time.sleep(FENCE_ON_ITCO)
    holder.expect_no_reset()
    return expect_fencing(cluster, lambda host: signal(host, "STOP", "tenured"), "frozen",
                          fence=FENCE_ON_ITCO)


STORIES = [cut_disks, fail_disks, freeze_daemon, kill_feeder, lose_daemon, kill_frozen_feeder,
           freeze_daemon_on_itco]
