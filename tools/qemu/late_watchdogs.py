"""Watchdogs that fire late or never, and the ways in which the kernel would stop one."""

import struct
import time

from qemu.cluster import FENCE, I6300ESB, ITCO, Cluster, Host, expect, expect_text
from qemu.devices import DEVICE, expect_refusal
from qemu.fencing import expect_fencing, signal
from qemu.guest import wait_for

STOP_ON_REBOOT = "/sys/module/watchdog/parameters/stop_on_reboot"
KDUMP_TIMEOUT = "/sys/module/hpwdt/parameters/kdumptimeout"


def wdat_over_tco() -> bytes:
    """The body of the ACPI table by which firmware hands q35's TCO timer to wdat_wdt."""
    def port(number: int) -> bytes:
        return struct.pack("<4BQ", 1, 16, 0, 2, number)

    reload, control, countdown, halted = port(0x660), port(0x668), port(0x672), 1 << 11
    chipset, no_reboot = struct.pack("<4BQ", 0, 32, 0, 3, 0xfed1f410), 1 << 5
    ping, set_countdown, start, stop, allow_reboot = 1, 6, 9, 11, 17
    write_value, write_countdown, keep_other_bits = 2, 3, 0x80
    steps = [(ping, write_value, reload, 1, 1),
             (set_countdown, write_countdown | keep_other_bits, countdown, 0, 0x3ff),
             (start, write_value | keep_other_bits, control, 0, halted),
             (stop, write_value | keep_other_bits, control, halted, halted),
             (allow_reboot, write_value | keep_other_bits, chipset, 0, no_reboot)]
    tick_ms, most_ticks, least_ticks, enabled = 600, 1023, 4, 1
    header = struct.pack("<IHBBB3xIIIB3xI", 32, 0xff, 0xff, 0xff, 0xff, tick_ms, most_ticks,
                         least_ticks, enabled, len(steps))
    return header + b"".join(struct.pack("<BB2x12sII", *step) for step in steps)


def kill_frozen_feeder_on_wdat(cluster: Cluster) -> str:
    """Both programs freeze as the timeout shrinks. The feeder dies just before the second one."""
    def freeze_and_kill(host: Host) -> None:
        host.start("daemon=$(systemctl show --value -p MainPID tenured)\n"
                   "feeder=$(systemctl show --value -p MainPID tenure-watchdog)\n"
                   f"kill -STOP $daemon; sleep 0.5; first=$(<{DEVICE}/timeout)\n"
                   f"while [ $(<{DEVICE}/timeout) = $first ]; do sleep 0.1; done\n"
                   f"kill -STOP $feeder; sleep $((2 * $(<{DEVICE}/timeout) - 2))\n"
                   "kill -KILL $feeder")
        wait_for("the freeze", lambda: host.attempt("pgrep -r T -x tenured").status == 0)

    table = cluster.file("wdat")
    table.write_bytes(wdat_over_tco())
    holder, _ = cluster.contest([*ITCO, "-acpitable", f"sig=WDAT,data={table}"])
    expect_text("wdat_wdt", holder.findings("watchdog"))
    time.sleep(FENCE)
    holder.expect_no_reset()
    return expect_fencing(cluster, freeze_and_kill, "this host was reset")


def inert_chip(cluster: Cluster) -> str:
    """The chip fires and nothing happens, as when firmware holds it. The feeder has to reset."""
    holder, _ = cluster.contest()
    holder.monitor.call("watchdog-set-action", action="none")
    return expect_fencing(cluster, lambda host: signal(host, "STOP", "tenured"), "did not fire")


def expect_reset_after(cluster: Cluster, last_words: str) -> str:
    cluster.contest()
    return expect_fencing(cluster, lambda host: host.start(last_words), "crashed or hung",
                          mend=lambda host: None)


def halt(cluster: Cluster) -> str:
    """It passes the same hook in the kernel as a reboot and a kexec do, and then stays there."""
    return expect_reset_after(cluster, "sleep 1; systemctl halt --force --force")


def panic(cluster: Cluster) -> str:
    return expect_reset_after(cluster, "sync; sleep 1; echo c > /proc/sysrq-trigger")


def stop_on_reboot(cluster: Cluster) -> str:
    [host] = cluster.boot(I6300ESB)
    expect(host.run(f"cat {STOP_ON_REBOOT}") == "0\n", "installing did not set it")
    host.run("modprobe -r i6300esb; modprobe watchdog stop_on_reboot=-1; modprobe i6300esb")
    host.run("modprobe hpwdt kdumptimeout=-1")  # QEMU has no such chip, but the driver loads.
    expect_refusal(host, "watchdog.stop_on_reboot=0")
    host.run("dpkg -i /share/tenure.deb")
    expect(host.run(f"cat {KDUMP_TIMEOUT}") == "0\n", "installing did not set hpwdt's option")
    host.join()
    host.want_image()
    cluster.first_write(host)

    host.run(f"echo -1 > /run/fake; mount --bind /run/fake {STOP_ON_REBOOT}\n"
             "dpkg -i /share/tenure.deb")
    expect_text("resuming, though this host could not join", host.log())
    expect(host.run(f"cat {DEVICE}/state") == "active\n", "installing stopped the device")
    expect(host.status()["leases"], "the lease was lost")
    host.run(f"umount {STOP_ON_REBOOT}; systemctl stop writer tenured\n"
             "mkdir -p /run/systemd/system.conf.d\n"
             "printf '[Manager]\\nRebootWatchdogSec=600\\n' > /run/systemd/system.conf.d/z.conf\n"
             "systemctl daemon-reload")
    expect_text("RebootWatchdogSec=off", host.attempt("timeout 60 tenured").output)
    host.expect_no_reset()
    return "no join without it, and a resume only warned"


STORIES = [kill_frozen_feeder_on_wdat, inert_chip, halt, panic, stop_on_reboot]
