"""Debian's libvirtd as it comes: under systemd, and confined by AppArmor."""

import shutil

from qemu.cluster import I6300ESB, MULTIPATH, Cluster, Host, expect, expect_text, needed_by
from qemu.image import build_image
from qemu.suite import ROOT

PACKAGES = ["multipath-tools", "apparmor", "libvirt-daemon-system", "libvirt-clients",
            "libvirt-sanlock", "qemu-system-x86", "qemu-utils", "iproute2", "python3"]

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


# To Tenure, the same library under this name is a release that it has never met.
UPGRADE = """
cd /usr/lib/*-linux-gnu
mv libvirt.so.0.9000.0 libvirt.so.0.9001.0 && ln -sf libvirt.so.0.9001.0 libvirt.so.0
"""


def boot_with_libvirt(cluster: Cluster, *options: str) -> Host:
    cluster.use_image(
        build_image(ROOT / "build" / "qemu", [*needed_by(cluster.deb), *PACKAGES], MULTIPATH))
    shutil.copy(next(cluster.deb.parent.glob("tenure-libvirt_*.deb")),
                cluster.file("tenure-libvirt.deb"))
    cluster.share("vm.xml", GUEST)
    [host] = cluster.boot([*I6300ESB, *options])
    host.join()
    host.run(SET_UP, 600)
    return host


def libvirt_under_apparmor(cluster: Cluster) -> str:
    host = boot_with_libvirt(cluster, "-m", "1536")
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


def upgrade_of_libvirt(cluster: Cluster) -> str:
    host = boot_with_libvirt(cluster, "-m", "3072", "-smp", "4")
    host.run("virsh start vm", 600)
    host.run(UPGRADE)
    host.run("systemctl restart libvirtd", 900)
    trials = host.run("journalctl -b -o cat -u tenure-qualify")
    expect("libvirt 9.1.0 is qualified" in trials and "refused" not in trials, trials)
    expect_text("running", host.run("virsh domstate vm", 600))
    host.run("virsh destroy vm; virsh start vm", 600)

    # With no result, and trials that cannot run, the host says that it is stuck.
    host.run("rm -r /var/lib/tenure/libvirt; mv /usr/bin/qemu-nbd /root")
    # Asking QEMU waits until libvirtd has found the guest again, which a destroy does not.
    host.run("systemctl restart libvirtd; virsh domblkstat vm vda", 600)
    expect_text("running", host.run("virsh domstate vm", 600))
    host.run("virsh destroy vm", 600)
    expect_text("9.1.0 is not qualified", host.attempt("virsh start vm", 600).output)
    expect_text("tenure_libvirt_blocked 1", host.run(
        "systemd-run -qP -p DynamicUser=yes -p SupplementaryGroups=tenure tenure metrics"))
    host.run("mv /root/qemu-nbd /usr/bin; dpkg-trigger --no-await /usr/sbin/libvirtd")
    host.run("dpkg --triggers-only --pending", 900)
    host.run("virsh start vm", 600)
    host.expect_no_reset()
    return "a new libvirt was qualified before it started, and again by the package's trigger"


STORIES = [libvirt_under_apparmor, upgrade_of_libvirt]
