"""Guests that run Debian's lvmlockd, with a shared group on two more LUNs."""

import shutil
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

from qemu.cluster import I6300ESB, MULTIPATH, Cluster, Host, expect, expect_text, needed_by
from qemu.guest import wait_for
from qemu.image import build_image
from qemu.suite import ROOT

PACKAGES = ["multipath-tools", "lvm2-lockd", "thin-provisioning-tools", "sanlock", "iproute2",
            "libvirt-daemon-system", "libvirt-clients", "libvirt-sanlock", "qemu-system-x86",
            "qemu-utils", "e2fsprogs"]
WWNS = ["5000c50015ea71b0", "5000c50015ea71b1"]
LUNS = [f"/dev/mapper/3{wwn}" for wwn in WWNS]

# LVM reads every device that its filter lets through, and would wait for one that has stalled.
IN_IMAGE = MULTIPATH + r"""
chroot "$1" systemctl disable sanlock wdmd lvmlockd lvmlocks libvirtd libvirt-guests
cat > "$1/etc/lvm/lvmlocal.conf" <<END
global { use_lvmlockd = 1 }
devices { global_filter = [ "a|/dev/mapper/35000c50015ea71b|", "r|.*|" ] }
END
"""

REPLACE_SANLOCK = r"""
dpkg --force-depends --purge sanlock libsanlock-client1
dpkg -i /share/tenure-libvirt.deb
printf '[image_disks]\n"/dev/shared/" = [0, 1]\n' >> /etc/tenure/tenure.toml
systemctl daemon-reload
systemctl enable --now tenured lvmlockd lvmlocks
sync
"""


def on_each(hosts: Sequence[Host], script: str) -> list[str]:
    with ThreadPoolExecutor() as pool:
        return list(pool.map(Host.run, hosts, repeat(script), repeat(600)))


def succeeds(host: Host, script: str) -> None:
    wait_for(f"`{script}` to succeed on {host.name}", lambda: host.attempt(script).status == 0)


def boot(cluster: Cluster, *hosts_options: Sequence[str]) -> list[Host]:
    """The hosts still have sanlock, and run no lock manager."""
    cluster.use_image(
        build_image(ROOT / "build" / "qemu", [*needed_by(cluster.deb), *PACKAGES], IN_IMAGE))
    shutil.copy(next(cluster.deb.parent.glob("tenure-libvirt_*.deb")),
                cluster.file("tenure-libvirt.deb"))
    luns = ["-device", "virtio-scsi-pci,id=luns"]
    for number, wwn in enumerate(WWNS):
        with open(cluster.file(f"lun{number}"), "wb") as lun:
            lun.truncate(2 << 30)
        luns += ["-drive", f"file={lun.name},format=raw,if=none,id=lun{number},cache=unsafe,"
                           "file.locking=off",
                 "-device", f"scsi-hd,bus=luns.0,wwn=0x{wwn},drive=lun{number},share-rw=on"]
    return cluster.boot(*([*I6300ESB, *luns, *options] for options in hosts_options))


def start_group(host: Host, group: str = "shared") -> None:
    """Its LUNs may have yet to appear, and lvmlockd gives udev only a second to make a link."""
    succeeds(host, f"vgchange --lock-start {group}")


def create_group(hosts: Sequence[Host], luns: Sequence[str]) -> None:
    hosts[0].run("vgcreate --shared shared " + " ".join(luns), 600)
    for host in hosts:
        start_group(host)


def share_a_group(cluster: Cluster, *hosts_options: Sequence[str]) -> list[Host]:
    hosts = boot(cluster, *hosts_options)
    on_each(hosts, REPLACE_SANLOCK)
    for host in hosts:
        host.wait_until_joined()
    create_group(hosts, LUNS)
    return hosts


def expect_refusal(host: Host, script: str, reason: str = "locked by other host") -> None:
    ran = host.attempt(script)
    expect(ran.status != 0, f"{host.name} was allowed to run `{script}`:\n{ran.output}")
    expect_text(reason, ran.output)
