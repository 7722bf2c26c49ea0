"""Builds a Debian 12 root disk with systemd, and extracts its kernel. It needs root."""

import fcntl
import hashlib
import os
import shutil
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

HOST_PACKAGES = ["qemu-system-x86", "qemu-utils", "mmdebstrap", "e2fsprogs"]
BASE_PACKAGES = ["systemd-sysv", "udev", "dbus", "kmod", "procps", "linux-image-amd64",
                 "initramfs-tools", "zstd", "qemu-guest-agent"]

# A small initramfs boots in a fraction of the time.
BEFORE_PACKAGES = r"""
mkdir -p "$1/etc/initramfs-tools/conf.d"
printf 'MODULES=list\nRESUME=none\n' > "$1/etc/initramfs-tools/conf.d/small"
printf 'virtio_pci\nvirtio_blk\next4\ncrc32c_generic\n' > "$1/etc/initramfs-tools/modules"
"""

AFTER_PACKAGES = r"""
cd "$1"
rm -f etc/hostname etc/resolv.conf
: > etc/machine-id
mkdir -p share etc/systemd/system/qemu-guest-agent.service.d
cat > etc/fstab <<END
LABEL=root / ext4 defaults 0 0
share /share 9p trans=virtio,version=9p2000.L,msize=262144,ro 0 0
END
printf '[Service]\nOOMScoreAdjust=-1000\n' > etc/systemd/system/qemu-guest-agent.service.d/oom.conf
chroot . systemctl mask getty.target serial-getty@.service timers.target e2scrub_reap.service
"""


@dataclass(frozen=True)
class Image:
    root: Path  # A raw ext4 file system. Guests write to overlays of it.
    kernel: Path
    initrd: Path


def install_host_packages() -> None:
    states = subprocess.run(["dpkg-query", "-Wf", "${db:Status-Status}\n", *HOST_PACKAGES],
                            capture_output=True, text=True, check=False).stdout.split()
    if states == ["installed"] * len(HOST_PACKAGES):
        return
    apt = ["apt-get", "-qq", "-o", "DPkg::Lock::Timeout=300"]
    subprocess.run([*apt, "update"], check=True)
    subprocess.run([*apt, "install", "--no-install-recommends", *HOST_PACKAGES], check=True,
                   env={**os.environ, "DEBIAN_FRONTEND": "noninteractive"})


def build_image(cache: Path, packages: Iterable[str] = (), hook: str = "") -> Image:
    """Returns an image with those packages too, which it builds unless `cache` has it.

    `hook` is a last shell script, which gets the root folder as $1.
    """
    options = ["--include=" + ",".join(sorted({*BASE_PACKAGES, *packages})),
               "--essential-hook=" + BEFORE_PACKAGES, "--customize-hook=" + AFTER_PACKAGES,
               "--customize-hook=" + (hook or "true")]
    folder = cache.resolve() / hashlib.sha256(repr(options).encode()).hexdigest()[:12]
    image = Image(folder / "root.img", folder / "vmlinuz", folder / "initrd.img")
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not image.root.exists():
            _bootstrap(image, options)
    return image


def _run_quietly(*command: str | Path) -> None:
    ran = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                         stderr=subprocess.STDOUT, text=True, errors="replace", check=False)
    if ran.returncode != 0:
        raise RuntimeError(f"{command[0]} failed:\n{ran.stdout[-4000:]}")


def _bootstrap(image: Image, options: list[str]) -> None:
    install_host_packages()
    tree = image.root.with_name("tree")
    partial = image.root.with_suffix(".partial")
    subprocess.run(["rm", "-rf", "--one-file-system", tree, partial], check=True)
    _run_quietly("mmdebstrap", "--variant=apt", "--dpkgopt=force-unsafe-io", *options, "bookworm",
                 tree)
    shutil.copy(max(tree.glob("boot/vmlinuz-*")), image.kernel)
    shutil.copy(max(tree.glob("boot/initrd.img-*")), image.initrd)
    _run_quietly("mke2fs", "-t", "ext4", "-L", "root", "-d", tree, partial, "4G")
    subprocess.run(["rm", "-rf", "--one-file-system", tree], check=True)
    partial.rename(image.root)
