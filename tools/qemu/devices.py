"""Real drivers that are unfit or unusual, and set-ups that `tenure doctor` must object to."""

import re
import time

from qemu.cluster import DISKS, FENCE, I6300ESB, ITCO, Cluster, Host, expect, expect_text
from qemu.fencing import expect_fencing, expect_reason, signal
from qemu.guest import wait_for

DEVICE = "/sys/class/watchdog/watchdog0"
TEST_FIRE = "tenure-watchdog --test-fire --state-dir /var/lib/tenure"


def expect_refusal(host: Host, reason: str) -> None:
    """Both the daemon and the doctor give it, and nothing is written to the disks."""
    checksum = f"dd if={DISKS[0]} bs=1M count=16 iflag=direct status=none | cksum"
    before = host.run(checksum)
    host.run("systemctl restart tenure-watchdog")
    daemon = host.attempt("timeout 60 tenured")
    expect(daemon.status == 1, f"the daemon ended with {daemon}")
    expect_text(reason, daemon.output)
    expect_text(reason, host.findings("watchdog"))
    expect(host.run(checksum) == before, "it wrote to the disks")


def refusals(cluster: Cluster) -> str:
    [host] = cluster.boot(I6300ESB)
    host.run("systemd-run -u squatter bash -c 'exec 3>/dev/watchdog; trap \"printf V >&3\" EXIT; "
             "while :; do echo >&3; sleep 1 3>&-; done'\n"
             f"until grep -qx active {DEVICE}/state; do sleep 0.1; done")
    expect_refusal(host, "Stop and disable bash")
    host.run("systemctl stop squatter; mkdir -p /run/systemd/system.conf.d\n"
             "printf '[Manager]\\nRuntimeWatchdogSec=120\\n' > /run/systemd/system.conf.d/z.conf\n"
             "systemctl daemon-reload")
    expect_refusal(host, "RuntimeWatchdogSec=off")
    expect_text("problem: RuntimeWatchdogSec is 2min", host.findings("systemd-watchdog"))
    host.run("rm /run/systemd/system.conf.d/z.conf; systemctl daemon-reexec; modprobe -r i6300esb")
    expect_refusal(host, "load its driver")
    host.run("modprobe softdog soft_noboot=1")
    expect_refusal(host, "Use a hardware watchdog")
    host.run("sed -i 's/^#allow_softdog.*/allow_softdog = true/' /etc/tenure/tenure.toml")
    expect_refusal(host, "softdog is inert")
    host.run("modprobe -r softdog; modprobe softdog")
    host.join()
    host.run("systemctl stop tenured; sed -i s/watchdog0/watchdog/ /etc/tenure/tenure.toml")
    expect_refusal(host, "one of: /dev/watchdog0")
    host.expect_no_reset()
    return "busy, held by systemd, missing, softdog, inert and unnumbered were each refused"


def unsafe_set_ups(cluster: Cluster) -> str:
    [host] = cluster.boot(I6300ESB)
    expect_text("4096-byte logical", host.findings("disk-path"))
    host.run("rm /usr/lib/systemd/{system,sleep}.conf.d/*tenure*; systemctl daemon-reexec\n"
             "echo 'write through' > /sys/block/vdb/queue/write_cache\n"
             "sed -i 's/no_path_retry 8/no_path_retry queue/' /etc/multipath.conf\n"
             "systemctl restart multipathd")
    expect_text("problem: RebootWatchdogSec is 10min", host.findings("systemd-watchdog"))
    expect_text("problem: this host can suspend", host.findings("suspend"))
    expect_text("problem: disk 0 has a write cache", host.findings("write-cache"))
    wait_for("multipath to queue", lambda: "queues for ever" in host.findings("multipath"))
    host.run("systemctl mask sleep.target")
    expect_text("ok: ", host.findings("suspend"))
    host.run(f"sed -i 's|{DISKS[1]}|/dev/sda|' /etc/tenure/tenure.toml")
    expect_text("only one path of a multipath device", host.findings("disk-path"))
    return "systemd's defaults, an unflushed cache, endless queueing and a bare path were found"


def systemds_default_timeout(cluster: Cluster) -> str:
    """`default` has systemd use the device, with the timeout that it has."""
    [host] = cluster.boot(I6300ESB)
    host.run("mkdir -p /run/systemd/system.conf.d; cd /run/systemd/system.conf.d\n"
             "printf '[Manager]\\nRebootWatchdogSec=default\\n' > z.conf\n"
             "systemctl daemon-reload; systemctl start tenure-watchdog")
    expect_text("problem: RebootWatchdogSec is default", host.findings("systemd-watchdog"))
    expect_text("refusing to join", host.attempt("timeout 60 tenured").output)
    return "the doctor and the daemon each refused it"


def nowayout(cluster: Cluster) -> str:
    """The host leaves, changes its feeder, stays up, joins again, and can still be fenced."""
    holder, rival = cluster.boot(I6300ESB, I6300ESB)
    holder.run("modprobe -r i6300esb; modprobe i6300esb nowayout=1")
    holder.join()
    holder.run("systemctl stop tenured; systemctl restart tenure-watchdog")
    rival.join()
    time.sleep(FENCE)
    expect(holder.run(f"cat {DEVICE}/state {DEVICE}/timeout") == "active\n600\n", "not parked")
    expect_text("is fed by tenure-watchdog", holder.findings("watchdog"))
    holder.join()
    holder.want_image()
    cluster.first_write(holder)
    rival.want_image()
    holder.expect_no_reset()
    return expect_fencing(cluster, lambda host: signal(host, "STOP", "tenured"), "frozen")


def sleep_and_wake(host: Host) -> float:
    host.start("sync; echo mem > /sys/power/state")
    wait_for("the suspend", lambda: host.monitor.times_of("SUSPEND"))
    time.sleep(3)
    host.monitor.call("system_wakeup")
    return wait_for("the wake", lambda: host.monitor.times_of("WAKEUP"))[0]


def suspend(cluster: Cluster) -> str:
    """Behind systemd's back. It does no harm to a host that has not joined."""
    joined, idle = cluster.boot(I6300ESB, I6300ESB)
    idle.run("systemctl start tenure-watchdog")
    idle_woke = sleep_and_wake(idle)
    joined.join()
    woke = sleep_and_wake(joined)
    reset = wait_for("the reset", lambda: joined.monitor.times_of("RESET", woke))[0]
    expect_reason(joined, "woke from a suspend")
    idle.run("systemctl is-active tenure-watchdog")
    expect(not idle.monitor.times_of("RESET", idle_woke), "an unarmed host was reset")
    return f"reset {reset - woke:.1f} s after QEMU began to wake it"


def fire(host: Host) -> str:
    began = time.time()
    host.start(TEST_FIRE)
    host.wait_for_reset(began)
    host.wait_until_up()
    found = host.findings("last-reset")
    expect_text("the watchdog was tested", found)
    expect_text("within the", found)
    return str(re.findall(r"still ran ([\d.]+ s)", found)[0])


def test_fire(cluster: Cluster) -> str:
    esb, tco = cluster.boot(I6300ESB, ITCO)
    figures = f"set to 5 s, i6300esb still ran after {fire(esb)} and iTCO after {fire(tco)}"
    esb.monitor.call("watchdog-set-action", action="none")
    expect_text("the watchdog device is inert", esb.attempt(TEST_FIRE).output)
    return figures


STORIES = [refusals, unsafe_set_ups, systemds_default_timeout, nowayout, suspend, test_fire]
