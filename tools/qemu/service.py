"""The package under a real systemd, from its installation to its removal."""

import shutil
import subprocess
import time

from qemu.cluster import I6300ESB, Cluster, Host, expect, expect_text
from qemu.guest import wait_for

SETTINGS = "/etc/tenure/tenure.toml"


def state_of(host: Host, unit: str = "tenured") -> str:
    return host.attempt(f"systemctl is-active {unit}").output.strip()


def is_armed(host: Host) -> bool:
    return host.run("cat /sys/class/watchdog/watchdog0/state").strip() == "active"


def expect_idle_after_installing(host: Host) -> None:
    expect([state_of(host), state_of(host, "tenure-watchdog")] == ["inactive"] * 2, "it started")
    expect(host.attempt("systemctl is-enabled tenured").status != 0, "it is enabled")
    host.run(f"cp {SETTINGS} /root/good.toml; sed -i s/^disks/discs/ {SETTINGS}")
    expect(host.attempt("systemctl start tenured").status != 0, "it started despite a typo")
    expect_text('unknown key "discs"', host.log())
    expect(not is_armed(host), "the watchdog is armed")
    host.run(f"cp /root/good.toml {SETTINGS}")


def expect_access_by_group(host: Host) -> None:
    host.run("useradd outsider; useradd --groups tenure member")
    host.run("runuser -u member -- tenure run mine -- true")
    expect_text("denied", host.attempt("runuser -u outsider -- tenure run mine -- true").output)
    host.run("systemctl start tenure-metrics")
    scrape = ("exec 3<>/dev/tcp/127.0.0.1/9742\n"
              r"printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3; cat <&3")
    wait_for("the metrics", lambda: "\ntenure_up 1" in host.attempt(scrape).output)


def expect_holders_to_come_first(host: Host) -> None:
    holder = host.status()["leases"]
    host.run(f"echo 'typo = 1' >> {SETTINGS}")
    expect_text("The old tenured is still running", host.run("dpkg -i /share/tenure.deb"))
    host.run(f"cp /root/good.toml {SETTINGS}; systemctl reload tenured")
    expect_text("Tenure stays installed", host.attempt("dpkg --remove tenure").output)
    host.run("systemctl stop --no-block tenured")
    wait_for("the daemon to refuse", lambda: "refusing to stop" in host.log())
    expect(state_of(host) == "deactivating" and state_of(host, "writer") == "active", "it stopped")
    expect(host.status()["leases"] == holder, "the lease changed")
    host.run("systemctl stop writer")
    wait_for("the daemon to leave", lambda: state_of(host) == "inactive")
    expect(not is_armed(host), "the watchdog is still armed")


def life_of_the_package(cluster: Cluster) -> str:
    [host] = cluster.boot(I6300ESB)
    expect_idle_after_installing(host)
    host.join()
    expect_access_by_group(host)
    host.want_image()
    cluster.first_write(host)
    expect_holders_to_come_first(host)
    host.join()
    host.run("dpkg --purge tenure")
    expect(not is_armed(host) and not host.attempt("pgrep tenure").output, "it still runs")
    host.expect_no_reset()
    return "a typo, an upgrade, a removal and a stop each left the holder running"


def refused_removal_keeps_the_libvirt_package(cluster: Cluster) -> str:
    """apt removes the dependent package first."""
    shutil.copy(next(cluster.deb.parent.glob("tenure-libvirt_*.deb")), cluster.file("libvirt.deb"))
    [host] = cluster.boot(I6300ESB)
    host.run("dpkg -i /share/libvirt.deb")
    host.join()
    host.want_image()
    cluster.first_write(host)
    expect_text("stays installed", host.attempt("apt-get remove --yes tenure").output)
    host.run("ls -L /etc/libvirt/hooks/qemu.d/tenure /usr/lib/*/libsanlock_client.so.1")
    host.run("systemctl stop writer")
    wait_for("the release", lambda: not host.status()["leases"])
    host.run("apt-get remove --yes tenure")
    return "nothing was removed until the lease was released"


def shut_down_with_a_mount(cluster: Cluster) -> str:
    """An idle file system on a disk that may be shared keeps the lease of a killed holder."""
    volume = cluster.file("volume")
    subprocess.run(["mke2fs", "-qt", "ext4", volume, "16M"], stdout=subprocess.DEVNULL, check=True)
    [host] = cluster.boot([*I6300ESB, "-drive", f"file={volume},format=raw,if=none,id=volume",
                           "-device", "virtio-blk-pci,drive=volume,serial=volume"])
    host.join()
    host.want_image()
    cluster.first_write(host)
    host.run("mount --mkdir /dev/disk/by-id/virtio-volume /srv/volume\n"
             "systemctl kill --signal KILL writer")
    wait_for("the lease to wait", lambda: "to be unmounted" in host.run("tenure status"))
    began = time.time()
    host.start("systemctl reboot")
    rebooted = wait_for("the reboot", lambda: host.monitor.times_of("RESET", began), 400)[0]
    host.expect_no_reset()
    expect(rebooted > began + 90, "other services did not get their 90 s")
    host.wait_until_up()
    expect_text("left the cluster", host.run("journalctl -b -1 -o cat -u tenured"))
    return f"it was unmounted, and the host left and rebooted after {rebooted - began:.0f} s"


STORIES = [life_of_the_package, refused_removal_keeps_the_libvirt_package, shut_down_with_a_mount]
