"""What Tenure makes of guests' images on real transports. There is no libvirt, only its files."""

import json

from qemu.cluster import Host, expect, expect_text
from san.rig import IMAGE, ISCSI, NVME, San

A_GUEST = """
mkdir -p /run/libvirt/qemu; cd /run/libvirt/qemu
systemd-run -u {name} sh -c 'sleep 1d; :' -name guest={name},
pid=$(systemctl show --value -p MainPID {name})
echo $pid > {name}.pid
echo "<domstatus state='running' pid='$pid'><domain><name>{name}</name><devices>
  <lease><key>{name}</key></lease><disk type='file'><source file='{path}'/></disk>
</devices></domain></domstatus>" > {name}.xml
"""
MAP = "sed -i 's|^#\\?image_disks = .*|image_disks = {}|' /etc/tenure/tenure.toml"


def adopt(host: Host, name: str, path: str) -> str:
    host.run(A_GUEST.format(name=name, path=path))
    lines = [json.loads(line) for line in host.attempt("tenure adopt --json").output.splitlines()]
    [line] = [line for line in lines if line.get("guest") == name]
    return str(line["reason"] or line["outcome"])


def expect_one_image(alpha: Host, beta: Host, other_path: str) -> None:
    for host in alpha, beta:
        host.join()
    expect_text("adopted", adopt(alpha, "first", IMAGE))
    expect_text("held by host alpha", adopt(beta, "second", other_path))


def expect_array_0(host: Host) -> None:
    expect(host.findings("guest-arrays") == "", host.findings("guest-arrays"))
    host.run(MAP.format(f'{{ "{IMAGE}" = [1] }}'))
    expect_text("on the array of Tenure's disk 0", host.findings("guest-arrays"))
    host.run(MAP.format("{}") + "\nsed -i '/^disks/s/a0\"/a9\"/' /etc/tenure/tenure.toml")
    expect_text("has none of the disks", host.findings("guest-arrays"))


def images_on_iscsi(san: San) -> str:
    alpha, beta = san.boot(ISCSI)
    path = beta.run(f"ls /sys/block/$(basename $(realpath {IMAGE}))/slaves").split()[0]
    expect_one_image(alpha, beta, f"/dev/{path}")
    expect_text("adopted", adopt(beta, "third", san.disks[1]))
    expect_array_0(alpha)
    return "a multipath device and another host's path are one image, on disk 0's array"


def images_on_nvme(san: San) -> str:
    alpha, beta = san.boot(NVME)
    expect_one_image(alpha, beta, beta.run(f"realpath {IMAGE}").strip())
    expect_array_0(alpha)
    return "a namespace is one image by any name, on disk 0's array"


def images_on_nfs(san: San) -> str:
    alpha, beta = san.boot(ISCSI, nfs=True)
    beta.run("mount --mkdir -t nfs4 10.0.4.1:/ /mnt/elsewhere")
    expect_one_image(alpha, beta, "/mnt/elsewhere/vm")
    expect_array_0(alpha)
    return "a file is one image at any address and mount point, on disk 0's array"


STORIES = [images_on_iscsi, images_on_nvme, images_on_nfs]
