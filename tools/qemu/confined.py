"""Debian's libvirtd as it comes: under systemd, and confined by AppArmor."""

import shutil

from qemu.cluster import I6300ESB, MULTIPATH, Cluster, expect, expect_text, needed_by
from qemu.image import build_image
from qemu.suite import ROOT

PACKAGES = ["multipath-tools", "apparmor", "libvirt-daemon-system", "libvirt-clients",
            "libvirt-sanlock", "qemu-system-x86", "qemu-utils"]

SET_UP = """
dpkg --force-depends --purge sanlock libsanlock-client1
dpkg -i /share/tenure-libvirt.deb
echo 'lock_manager = "sanlock"' >>/etc/libvirt/qemu.conf
systemctl daemon-reload && systemctl restart libvirtd
virsh pool-create-as images dir --target /var/lib/libvirt/images
virsh vol-create-as images boot 16M --format qcow2
virsh vol-create-as images data 16M
virsh define /share/vm.xml
"""

GUEST = """
<domain type='qemu'>
  <name>vm</name>
  <memory unit='MiB'>32</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os>
  <features><acpi/></features>
  <devices>
    <disk type='file'>
      <driver type='qcow2'/><source file='/var/lib/libvirt/images/boot'/><target dev='vda'/>
    </disk>
    <lease><lockspace>guests</lockspace><key>vm</key><target path='/tenure'/></lease>
  </devices>
</domain>
"""


def libvirt_under_apparmor(cluster: Cluster) -> str:
    cluster.use_image(
        build_image(ROOT / "build" / "qemu", [*needed_by(cluster.deb), *PACKAGES], MULTIPATH))
    shutil.copy(next(cluster.deb.parent.glob("tenure-libvirt_*.deb")),
                cluster.file("tenure-libvirt.deb"))
    cluster.share("vm.xml", GUEST)
    [host] = cluster.boot([*I6300ESB, "-m", "1536"])
    host.join()
    host.run(SET_UP, 600)
    expect_text("libvirtd (enforce)", host.run("cat /proc/$(pidof -s libvirtd)/attr/current"))

    host.run("virsh start vm", 600)
    expect_text("(enforce)", host.run("cat /proc/$(cat /run/libvirt/qemu/vm.pid)/attr/current"))
    host.run("virsh attach-disk vm /var/lib/libvirt/images/data vdb")
    for command in "vol-wipe data", "vol-resize boot 32M":
        expect_text("held by host", host.attempt(f"virsh {command} --pool images").output)
    host.run("virsh suspend vm; virsh resume vm; virsh save vm /var/lib/libvirt/vm.saved")
    host.run("virsh restore /var/lib/libvirt/vm.saved")
    findings = host.findings("guests")
    expect(findings.startswith("ok") and "\n" not in findings, findings)
    host.run("virsh destroy vm; virsh vol-resize boot 32M --pool images")
    denials = host.attempt("journalctl -b -o cat | grep 'apparmor=.DENIED. .*/tenur[e]'").output
    expect(not denials, denials)
    host.expect_no_reset()
    return "a guest started, gained a disk, was saved and restored, and its volumes were guarded"


STORIES = [libvirt_under_apparmor]
