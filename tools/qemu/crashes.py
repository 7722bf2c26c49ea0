"""A daemon that crashes while systemd is busy with something else. None may reset the host."""

import time

from qemu.cluster import FENCE, I6300ESB, Cluster, Host, expect, expect_text
from qemu.fencing import signal
from qemu.guest import wait_for
from qemu.service import is_armed, state_of

# As a guest's unit, which follows the manual's advice and takes long to shut down.
SLOW_UNIT = "systemd-run -u guest -p After=tenured.service -p 'ExecStop=/bin/sleep 70' sleep 1d"


def boot_a_holder(cluster: Cluster) -> Host:
    [host] = cluster.boot(I6300ESB)
    host.join()
    host.want_image()
    cluster.first_write(host)
    return host


def expect_to_write_on(cluster: Cluster, host: Host) -> None:
    time.sleep(FENCE)
    host.expect_no_reset()
    expect(cluster.writes_of(host)[-1].before > time.time() - 10, "the holder has stopped")


def crash_while_another_unit_stops(cluster: Cluster) -> str:
    host = boot_a_holder(cluster)
    host.run(f"{SLOW_UNIT}; systemctl stop --no-block guest")
    signal(host, "KILL", "tenured")
    expect_to_write_on(cluster, host)
    expect(state_of(host) == "active", "the daemon's unit is not running")
    return "the daemon was back before the other unit had stopped"


def crash_during_a_stop(cluster: Cluster) -> str:
    host = boot_a_holder(cluster)
    host.run("systemctl stop --no-block tenured")
    wait_for("the daemon to refuse", lambda: "refusing to stop" in host.log())
    signal(host, "KILL", "tenured")
    expect_to_write_on(cluster, host)
    host.run("systemctl stop writer")
    wait_for("the stop", lambda: state_of(host) in ("inactive", "failed"))
    expect(not is_armed(host), "the watchdog is still armed")
    return "the host kept its lease, and left after the release"


def crash_during_a_reboot(cluster: Cluster) -> str:
    host = boot_a_holder(cluster)
    began = time.time()
    host.start(f"{SLOW_UNIT}; daemon=$(systemctl show --value -p MainPID tenured)\n"
               "systemd-run -p DefaultDependencies=no bash -c \"until systemctl list-jobs | "
               "grep -q 'guest.service *stop *running'; do sleep 0.1; done; kill -KILL $daemon\"\n"
               "systemctl reboot")
    wait_for("the reboot", lambda: host.monitor.times_of("RESET", began))
    host.expect_no_reset()
    host.wait_until_up()
    log = host.run("journalctl -b -1 -o cat -u tenured")
    expect_text("resuming", log)
    expect_text("left the cluster", log)
    return "the host left, and rebooted by itself"


def crash_during_a_reload(cluster: Cluster) -> str:
    """The daemon dies before it has answered."""
    host = boot_a_holder(cluster)
    host.run("daemon=$(systemctl show --value -p MainPID tenured)\n"
             "kill -STOP $daemon; systemctl reload --no-block tenured\n"
             "until ls -l /proc/$(systemctl show --value -p ControlPID tenured)/fd/10; do :; done\n"
             "kill -KILL $daemon")
    crashed = time.time()
    wait_for("another daemon", lambda: "resumed" in host.log())
    down = time.time() - crashed
    expect(down < 15, f"the daemon was down for {down:.1f} s, which the fast timers do not allow")
    expect_to_write_on(cluster, host)
    return f"the daemon was back within {down:.1f} s"


def remove_while_the_daemon_is_down(cluster: Cluster) -> str:
    """The next daemon cannot start until the removal has been tried."""
    host = boot_a_holder(cluster)
    gate = cluster.share("gate.conf", "[Service]\nExecStartPre=/usr/bin/flock /run/gate true\n")
    host.run(f"install -D {gate} /run/systemd/system/tenured.service.d/gate.conf\n"
             "systemctl daemon-reload")
    host.run("dpkg --dry-run --remove tenure")  # The real one then starts sooner.
    removal = host.run("exec 9>/run/gate; flock 9\n"
                       "kill -KILL $(systemctl show --value -p MainPID tenured); sleep 1\n"
                       "timeout 20 dpkg --remove tenure || :; flock -u 9")
    expect_text("Tenure stays installed", removal)
    expect_to_write_on(cluster, host)
    return "it was refused"


STORIES = [crash_while_another_unit_stops, crash_during_a_stop, crash_during_a_reboot,
           crash_during_a_reload, remove_while_the_daemon_is_down]
