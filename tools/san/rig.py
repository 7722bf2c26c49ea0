"""An array and two hosts. Each host has two links to the array, and no guest has any other."""

import json
import shutil
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from qemu.cluster import FENCE, FENCE_ON_ISCSI, I6300ESB, Host, Rig, needed_by, writer
from qemu.guest import Guest, wait_for
from qemu.image import Image, build_image

LOCKS = ["lock0", "lock1", "lock2"]
LUNS = [*LOCKS, "image"]
FILES = "files"  # The volume under the NFS server, which is no LUN.
LUN_SECTORS = (128 << 20) // 512
LINKS = {"alpha": (1, 2), "beta": (3, 4)}
IMAGE = "/dev/image"  # On each host, a link to the image's LUN or to its file on NFS.
FILES_ON_NFS = [f"/srv/images/{lock}" for lock in LOCKS]
SETTINGS = "/etc/tenure/tenure.toml"

PACKAGES = ["iproute2", "nftables", "dmsetup", "e2fsprogs", "fdisk", "python3", "open-iscsi",
            "multipath-tools", "sg3-utils", "nvme-cli", "nfs-kernel-server", "samba", "nbdkit",
            "nbd-client", "lvm2", "thin-provisioning-tools", "kpartx"]

# Each guest starts only the services of its part. multipath.conf has what the manual asks for, and
# the package brings the rest.
SET_UP = r"""
cd "$1"
ln -s /dev/null etc/systemd/network/99-default.link
rm usr/share/initramfs-tools/hooks/nbd*  # They add every network driver, and rename eth0.
rm usr/share/initramfs-tools/scripts/local-top/nbd
rm -f usr/share/initramfs-tools/hooks/lvm2 usr/share/initramfs-tools/hooks/thin*
chroot . update-initramfs -u
printf 'global {\n event_activation = 0\n}\n' > etc/lvm/lvmlocal.conf
printf 'defaults {\n find_multipaths greedy\n}\n' > etc/multipath.conf
printf 'blacklist {\n devnode "^(vd|nvme)"\n}\n' >> etc/multipath.conf
{
  echo 'multipaths {'
  printf ' multipath {\n  wwid 36001405aaaaaaaaaaaaaaaaaaaaaaaa%d\n  no_path_retry 8\n }\n' 0 1 2
  echo '}'
} >> etc/multipath.conf
chroot . systemctl disable multipathd.service multipathd.socket iscsid.service open-iscsi.service \
  nfs-server.service nfs-blkmap.service rpcbind.service nvmf-autoconnect.service \
  smbd.service nmbd.service
"""

ATTACH = """
cat > /etc/systemd/system/attach.service <<END
[Unit]
RequiresMountsFor=/share
Before=tenured.service
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=/bin/bash /share/attach {}
[Install]
WantedBy=multi-user.target
END
systemctl enable --now attach || {{ journalctl -u attach; false; }}
"""


@dataclass(frozen=True)
class Transport:
    name: str
    stem: str  # With a LUN's number after it, that LUN's device on a host.
    paths: str  # A script that prints a line for each working path.
    fence: float  # Of a host that reaches the lock LUNs this way.

    def device(self, lun: str) -> str:
        return f"{self.stem}{LUNS.index(lun)}"


ISCSI = Transport("iscsi", "/dev/mapper/36001405aaaaaaaaaaaaaaaaaaaaaaaa",
                  "multipathd show paths raw format '%t %T' | grep 'active ready'", FENCE_ON_ISCSI)
NVME = Transport("nvme", "/dev/disk/by-id/nvme-uuid.aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaa",
                 "grep live /sys/block/nvme*c*/device/state", FENCE)


def image_for(deb: Path, cache: Path) -> Image:
    return build_image(cache, [*needed_by(deb), *PACKAGES], SET_UP)


class Array(Guest):
    def lay(self, lun: str, *table: str) -> None:
        """Replaces the LUN's device-mapper table, in which $disk is its storage."""
        lines = "\n".join(table)
        self.run(f'disk=/dev/disk/by-id/virtio-{lun}; echo "{lines}" | dmsetup load {lun}\n'
                 f"dmsetup resume --nolockfs {lun}")

    def delay_writes(self, lun: str, seconds: float) -> None:
        self.lay(lun, f"0 {LUN_SECTORS} delay $disk 0 0 $disk 0 {seconds * 1000:.0f}")

    def writes_to(self, lun: str) -> int:
        stats = next(s for s in self.monitor.call("query-blockstats") if s["device"] == lun)
        return int(stats["stats"]["wr_operations"])

    def mend(self, lun: str) -> None:
        """Also lets go of the writes that it was delaying."""
        self.lay(lun, f"0 {LUN_SECTORS} linear $disk 0")


class San(Rig):
    def __init__(self, image: Image, deb: Path, folder: Path) -> None:
        super().__init__(image, deb, folder)
        self._arrays: list[Array] = []
        self._others: list[Guest] = []
        self.transport = ISCSI
        shutil.copytree(Path(__file__).with_name("guest"), self._share, dirs_exist_ok=True)
        self.share("writer", writer(IMAGE))

    @property
    def array(self) -> Array:
        return self._arrays[0]

    @property
    def disks(self) -> list[str]:
        return [self.transport.device(lock) for lock in LOCKS]

    def storage_of(self, lun: str) -> Path:
        return self._folder / lun

    def guests(self) -> Sequence[Guest]:
        return [*self._arrays, *self.hosts, *self._others]

    def boot(self, transport: Transport = ISCSI, nfs: bool = False, hosts: int = 2,
             options: Sequence[str] = tuple(I6300ESB), formatting: str = "",
             watches_image: bool = True, mounting: str = "") -> list[Host]:
        """Boots the guests, installs the package and formats the disks. No host joins yet.

        With `nfs`, the image is a file on NFS. `options` are QEMU's for each host, and
        `formatting` has more for `tenure format`. A watched image's first sector must have only
        the writers' tags. Each host runs `mounting` before the format, which takes its queue bound
        from the first one's mounts.
        """
        self.transport = transport
        self._arrays.append(Array("array", self._image, self._folder, self._share,
                                  [*self._drives(), *self._nics([1, 2, 3, 4], "on")]))
        for name in list(LINKS)[:hosts]:
            self.hosts.append(Host(name, self._image, self._folder, self._share,
                                   [*options, *self._nics(LINKS[name], "off")]))
        self.array.wait_until_up()
        self.array.run(f"bash /share/array {transport.name}")
        offset = int(self.array.run("bash /share/nfs-server")) if nfs else 0
        if watches_image:
            self.watch_image(self.storage_of(FILES if nfs else "image"), offset)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda host: self._attach(host, nfs, mounting), self.hosts))
        self.hosts[0].run(f"tenure format --hosts 4 {formatting} " + " ".join(self.disks))
        return self.hosts

    def boot_all_on_nfs(self, transport: Transport = ISCSI, hosts: int = 2) -> list[Host]:
        """Tenure's own disks are files on NFS too."""
        files = " ".join(FILES_ON_NFS)
        self.boot(transport, nfs=True, hosts=hosts)
        self.hosts[0].run(f"truncate --size 16M {files}\n"
                          f"tenure format --allow-no-wwid --hosts 4 {files}")
        for host in self.hosts:
            host.run(f"sed -i 's|^disks = .*|disks = {json.dumps(FILES_ON_NFS)}|' {SETTINGS}")
        return self.hosts

    def boot_bare_host(self, initrd: Path, options: Sequence[str]) -> Guest:
        """It has that initramfs, and neither the package nor a link to the array."""
        self._others.append(Guest("bare", replace(self._image, initrd=initrd), self._folder,
                                  self._share, options))
        self._others[-1].wait_until_up()
        return self._others[-1]

    def join_all(self) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(Host.join, self.hosts))

    def contest(self, transport: Transport = ISCSI, nfs: bool = False) -> tuple[Host, Host]:
        """Boots, and returns a host that writes to the image and one that waits for its lease."""
        self.boot(transport, nfs)
        return self.start_contest()

    def cut(self, host: Host, links: Sequence[int] = (0, 1), cut: bool = True) -> float:
        """Loses every packet on those of its links, as a switch would: the host keeps its carrier.

        Returns the time.
        """
        for link in links:
            self.array.monitor.call("set_link", name=f"nic{LINKS[host.name][link]}", up=not cut)
        return time.time()

    def restore(self, host: Host, links: Sequence[int] = (0, 1)) -> float:
        return self.cut(host, links, cut=False)

    def wait_for_paths(self, host: Host) -> None:
        wait_for(f"all of {host.name}'s paths",
                 lambda: host.attempt(self.transport.paths).output.count("\n") == 2 * len(LUNS))

    def _attach(self, host: Host, nfs: bool, mounting: str) -> None:
        host.wait_until_up()
        first, second = LINKS[host.name]
        host.run(ATTACH.format(f"{self.transport.name} {'nfs' if nfs else 'lun'} {first} {second}"))
        self.wait_for_paths(host)
        host.install(self.disks)
        if mounting:
            host.run(mounting)

    def _drives(self) -> list[str]:
        options = []
        for lun in [*LUNS, FILES]:
            with open(self._folder / lun, "wb") as disk:
                disk.truncate(LUN_SECTORS * 512)
            options += ["-drive", f"file={self._folder / lun},format=raw,if=none,id={lun},"
                                  "cache=unsafe",
                        "-device", f"virtio-blk-pci,drive={lun},serial={lun}"]
        return options

    def _nics(self, links: Sequence[int], server: str) -> list[str]:
        """A link is a Unix socket between two QEMUs, on which the array's listens."""
        options = []
        for link in links:
            mac = f"52:54:00:00:0{link}:0{1 if server == 'on' else 2}"
            options += ["-netdev", f"stream,id=link{link},server={server},addr.type=unix,"
                                   f"addr.path={self._folder}/link{link}",
                        "-device", f"virtio-net-pci,id=nic{link},netdev=link{link},mac={mac},"
                                   "romfile="]
        return options
