"""Guests that run the installed package on three shared disks, and an image that they guard."""

import json
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from qemu.guest import Failure, Guest, wait_for
from qemu.image import Image, build_image

# The default fence times, as docs/reference/timers.md gives them.
FENCE = 36.0
FENCE_ON_ISCSI = 44.0
FENCE_ON_ITCO = 48.0
REFRESH = 10.0  # Even on slow disks, a host renews twice in this time, and does its chores once.
I6300ESB = ["-device", "i6300esb"]
ITCO = ["-machine", "q35", "-global", "ICH9-LPC.noreboot=false"]

# Disk 0 also holds the image, disk 1 has two SCSI paths under multipath, and disk 2 is 4Kn.
DISKS = ["/dev/disk/by-id/virtio-array-a", "/dev/mapper/35000c50015ea71ac",
         "/dev/disk/by-id/virtio-array-c"]
DRIVES = {
    "a": (0, "virtio-blk-pci,serial=array-a"),
    "b1": (1, "scsi-hd,wwn=0x5000c50015ea71ac"),
    "b2": (1, "scsi-hd,wwn=0x5000c50015ea71ac"),
    "c": (2, "virtio-blk-pci,serial=array-c,logical_block_size=4096,physical_block_size=4096"),
}
DISK_BYTES = 256 << 20
IMAGE_SECTOR = (200 << 20) // 512

MULTIPATH = r"""
printf 'defaults {\n find_multipaths greedy\n no_path_retry 8\n}\n' > "$1/etc/multipath.conf"
printf 'blacklist {\n devnode "^vd"\n}\n' >> "$1/etc/multipath.conf"
"""


def writer(image: str, sector: int | str = 0) -> str:
    """A script that tags one sector with its host and generation, until it is told to stop."""
    return f"""
trap 'exit 0' TERM
while :; do
  echo "$HOSTNAME $TENURE_GENERATION $EPOCHREALTIME" |
    dd of={image} seek={sector} conv=sync,notrunc oflag=direct,dsync status=none
  sleep 0.2
done
"""


def expect(truth: object, complaint: str) -> None:
    if not truth:
        raise Failure(complaint)


def expect_text(wanted: str, text: str) -> None:
    expect(wanted in text, f"expected {wanted!r} in:\n{text}")


def needed_by(deb: Path) -> list[str]:
    depends = subprocess.check_output(["dpkg-deb", "--field", deb, "Depends"], text=True)
    return [first_choice.split()[0] for first_choice in depends.split(",")]


def image_for(deb: Path, cache: Path) -> Image:
    return build_image(cache, [*needed_by(deb), "multipath-tools", "stress-ng"], MULTIPATH)


@dataclass(frozen=True)
class Write:
    host: str
    generation: int
    after: float  # It landed between these times.
    before: float


class Host(Guest):
    def install(self, disks: Sequence[str] = tuple(DISKS)) -> None:
        self.wait_until_up()
        # Emulation takes minutes to make an initramfs, and QEMU boots its own copy anyway.
        self.run("echo update_initramfs=no >> /etc/initramfs-tools/update-initramfs.conf")
        self.run(f"dpkg -i /share/tenure.deb\n"
                 f"sed -i 's|^#disks = .*|disks = {json.dumps(disks)}|' /etc/tenure/tenure.toml",
                 600)
        wait_for("the disks", lambda: self.attempt("ls -L " + " ".join(disks)).status == 0)

    def status(self) -> Any:
        ran = self.attempt("tenure status --json")
        return json.loads(ran.output) if ran.status == 0 else {}

    def has(self, path: str) -> bool:
        return self.attempt(f"test -e {path}").status == 0

    def findings(self, check: str) -> str:
        """What `tenure doctor` says under that name, a line for each."""
        found = json.loads(self.attempt("tenure doctor --json").output)["findings"]
        return "\n".join(f"{f['level']}: {f['summary']}: {f['remedy']}" for f in found
                         if f["check"] == check)

    def log(self) -> str:
        return self.run("journalctl -b -o cat -u tenured -u tenure-watchdog")

    def join(self) -> None:
        self.run("systemctl enable --now tenured")
        self.wait_until_joined()

    def wait_until_joined(self) -> None:
        wait_for(f"{self.name} to join", lambda: bool(self.status().get("state") == "joined"))

    def want_image(self, *more_leases: str) -> None:
        """Starts a service that waits for the image's lease, and then writes to it."""
        self.run(f"systemd-run -u writer -p OOMScoreAdjust=-1000 tenure run vm "
                 f"{' '.join(more_leases)} --wait forever --image-disk 0 -- bash /share/writer")

    def stall(self, devices: Sequence[str], stalled: bool = True) -> None:
        """QEMU holds their requests, and serves them at the end of the stall or at a reset."""
        for device in devices:
            self.monitor.call("block_set_io_throttle", device=device, bps=int(stalled), bps_rd=0,
                              bps_wr=0, iops=0, iops_rd=0, iops_wr=0)

    def wait_for_reset(self, since: float) -> float:
        """Returns when QEMU had reset the machine, at its watchdog's bidding."""
        fired = wait_for("the watchdog", lambda: self.monitor.times_of("WATCHDOG", since))
        return wait_for("the reset", lambda: self.monitor.times_of("RESET", fired[0]))[0]

    def expect_no_reset(self) -> None:
        expect(not self.monitor.times_of("WATCHDOG"), f"{self.name} was reset")


class Rig:
    """One story's guests and files, and the writes that have landed on its image."""

    def __init__(self, image: Image, deb: Path, folder: Path) -> None:
        self.hosts: list[Host] = []
        self.writes: list[Write] = []
        self.deb = deb
        self._image = image
        self._folder = folder
        self._share = folder / "share"
        self._share.mkdir(parents=True)
        shutil.copy(deb, self._share / "tenure.deb")
        self._stopped = threading.Event()

    def use_image(self, image: Image) -> None:
        """For the hosts that have yet to boot."""
        self._image = image

    def guests(self) -> Sequence[Guest]:
        return self.hosts

    def share(self, name: str, text: str) -> str:
        """Gives every guest a file to read, and returns its path there."""
        (self._share / name).write_text(text)
        return f"/share/{name}"

    def file(self, name: str) -> Path:
        """Where the file is that guests see as /share/NAME."""
        return self._share / name

    def start_contest(self, *leases: str) -> tuple[Host, Host]:
        """Returns a host that writes to the image, and one that waits for its lease."""
        holder, rival = self.hosts
        with ThreadPoolExecutor() as pool:
            list(pool.map(Host.join, self.hosts))
        holder.want_image(*leases)
        self.first_write(holder)
        rival.want_image()
        wait_for("the rival's wait", lambda: holder.name in rival.run("journalctl -u writer"))
        return holder, rival

    def writes_of(self, host: Host) -> list[Write]:
        return [write for write in self.writes if write.host == host.name]

    def first_write(self, host: Host) -> Write:
        return wait_for(f"{host.name} to write to the image", lambda: self.writes_of(host))[0]

    def expect_no_interleaving(self) -> None:
        for old, new in zip(self.writes, self.writes[1:]):
            expect(new.generation > old.generation or
                   (new.host, new.generation) == (old.host, old.generation), f"{new} follows {old}")

    def stop_watching(self) -> None:
        """For a story that writes other things to the image."""
        self._stopped.set()

    def stop(self) -> None:
        self.stop_watching()
        for guest in self.guests():
            guest.stop()

    def watch_image(self, file: Path, offset: int) -> None:
        threading.Thread(target=self._record_writes, args=(file, offset), daemon=True).start()

    def _record_writes(self, file: Path, offset: int) -> None:
        with open(file, "rb") as disk:
            seen, looked = bytes(512), time.time()
            while not self._stopped.wait(0.002):
                began = time.time()
                sector = os.pread(disk.fileno(), 512, offset)
                # Reading twice keeps out a sector that is half copied.
                if sector != os.pread(disk.fileno(), 512, offset):
                    continue
                if sector != seen:
                    host, generation, _ = sector.split(maxsplit=2)
                    self.writes.append(Write(host.decode(), int(generation), looked, time.time()))
                seen, looked = sector, began


class Cluster(Rig):
    def __init__(self, image: Image, deb: Path, folder: Path) -> None:
        super().__init__(image, deb, folder)
        self.share("writer", writer(DISKS[0], IMAGE_SECTOR))
        self.make_disks(DISK_BYTES)
        self.watch_image(folder / "disk0", IMAGE_SECTOR * 512)

    def make_disks(self, size: int) -> None:
        """Before any host boots."""
        for number in range(len(DISKS)):
            with open(self._folder / f"disk{number}", "ab") as disk:
                disk.truncate(size)

    def boot(self, *watchdogs: Sequence[str],
             formatting: str = "--allow-no-wwid --hosts 4") -> list[Host]:
        """Boots a host for each, installs the package, and formats the disks."""
        options = ["-device", "virtio-scsi-pci"]
        for name, (number, device) in DRIVES.items():
            options += ["-drive", f"file={self._folder}/disk{number},format=raw,if=none,id={name},"
                                  "cache=unsafe,file.locking=off",
                        "-device", f"{device},drive={name},share-rw=on"]
        for name, watchdog in zip(["alpha", "beta", "gamma"], watchdogs):
            self.hosts.append(Host(name, self._image, self._folder, self._share,
                                   [*watchdog, *options]))
        with ThreadPoolExecutor() as pool:
            list(pool.map(Host.install, self.hosts))
        self.hosts[0].run(f"tenure format {formatting} " + " ".join(DISKS))
        return self.hosts

    def contest(self, watchdog: Sequence[str] = tuple(I6300ESB), *leases: str) -> tuple[Host, Host]:
        """Returns a host that writes to the image, and one that waits for its lease."""
        self.boot(watchdog, I6300ESB)
        return self.start_contest(*leases)
