"""The package on hosts whose watchdog cannot be stopped, beside users who are in its way."""

from qemu.cluster import I6300ESB, Cluster, Host, expect, expect_text
from qemu.devices import DEVICE
from qemu.guest import wait_for
from qemu.late_watchdogs import STOP_ON_REBOOT

NOWAYOUT = "modprobe -r i6300esb; modprobe i6300esb nowayout=1"


def boot_and_join(cluster: Cluster) -> Host:
    [host] = cluster.boot(I6300ESB)
    host.run(NOWAYOUT)
    host.join()
    return host


def expect_to_be_fed(host: Host) -> None:
    """A parked device would take ten minutes to fire, so this has the kernel trace its feeds."""
    expect(host.run(f"cat {DEVICE}/state {DEVICE}/timeout") == "active\n600\n", "not parked")
    host.run("cd /sys/kernel/tracing; : > trace; echo 1 > events/watchdog/watchdog_ping/enable")
    wait_for("the feeder to feed",
             lambda: host.run("cat /sys/kernel/tracing/trace").count("tenure-watchdog") > 5, 60)
    host.expect_no_reset()


def outsiders_at_the_device(cluster: Cluster) -> str:
    """An O_PATH descriptor needs no permission on the device, and does not open it."""
    script = cluster.share("name.pl", 'sysopen(my $f, "/dev/watchdog0", 010000000) or die; sleep;')
    [host] = cluster.boot(I6300ESB)
    host.run(f"{NOWAYOUT}; useradd outsider\n"
             f"systemd-run -u outsider --uid=outsider flock {DEVICE}/state perl {script}\n"
             "until ls -l /proc/$(pidof perl)/fd | grep /dev/watchdog0; do sleep 0.1; done")
    host.join()
    host.run("systemctl stop tenured; dpkg -i /share/tenure.deb")
    expect_to_be_fed(host)
    expect_text("is fed by tenure-watchdog", host.findings("watchdog"))
    return "the host joined, and a new feeder took the parked device over"


def install_under_systemds_watchdog(cluster: Cluster) -> str:
    [host] = cluster.boot(I6300ESB)
    host.run(f"dpkg --purge tenure; {NOWAYOUT}\n"
             "echo RuntimeWatchdogSec=60 >> /etc/systemd/system.conf; systemctl daemon-reexec")
    wait_for("systemd to feed", lambda: host.run(f"cat {DEVICE}/state") == "active\n")
    expect_text("Tenure was not installed", host.attempt("dpkg -i /share/tenure.deb").output)
    expect_text("/dev/watchdog", host.run("systemctl daemon-reload; ls -l /proc/1/fd"))
    host.expect_no_reset()
    return "it was refused, and systemd kept the device"


def remove_with_nowayout(cluster: Cluster) -> str:
    host = boot_and_join(cluster)
    expect_text("runs on until the next boot", host.run("dpkg --purge tenure"))
    expect_to_be_fed(host)
    host.run("dpkg -i /share/tenure.deb")
    expect_to_be_fed(host)
    return "the feeder ran on, and that of the next installation took over"


def upgrade_a_parked_host_that_needs_a_reboot(cluster: Cluster) -> str:
    """As after 0.1.0, the kernel lacks stop_on_reboot=0."""
    host = boot_and_join(cluster)
    host.run("systemctl stop tenured; echo -1 > /run/fake\n"
             f"mount --bind /run/fake {STOP_ON_REBOOT}; dpkg -i /share/tenure.deb")
    expect_to_be_fed(host)
    expect_text("refusing to join", host.attempt("timeout 60 tenured").output)
    return "the new feeder fed the device, and refused to arm it"


def upgrade_a_parked_host_with_bad_settings(cluster: Cluster) -> str:
    host = boot_and_join(cluster)
    host.run("systemctl stop tenured; echo '[' >> /etc/tenure/tenure.toml\n"
             "dpkg -i /share/tenure.deb")
    expect_to_be_fed(host)
    return "the old feeder ran on"


STORIES = [outsiders_at_the_device, install_under_systemds_watchdog, remove_with_nowayout,
           upgrade_a_parked_host_that_needs_a_reboot, upgrade_a_parked_host_with_bad_settings]
