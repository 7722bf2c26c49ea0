"""A cluster of two hosts, each with a libvirtd, that are only namespaces and memory."""

import json
import os
import socket
import subprocess
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path

SHARED = Path("/run/shared")
IMAGES = SHARED / "images"
DISK = f"nbd+unix:///?socket={SHARED}/disk.sock"
PATIENCE = 90

# With no cgroups and no devices in sight, neither libvirtd nor tenured can change the real ones.
HIDE_THE_HOST = f"""
ip link set lo up
mount -t tmpfs -o mode=755 none /run
mkdir -p {IMAGES} /run/dev
mount -t tmpfs -o mode=755 none /run/dev
cp -a /dev/full /dev/null /dev/random /dev/urandom /dev/zero /run/dev
mkdir -m 1777 /run/dev/shm
umount --lazy /dev /sys
mount --move /run/dev /dev
mount -t sysfs -o ro none /sys
truncate --size 256M {SHARED}/disk
qemu-nbd --fork --persistent --shared=0 --format=raw --socket={SHARED}/disk.sock {SHARED}/disk \
  >/dev/null 2>&1
"""
BOOT = f"""
cd {SHARED}/$1
mount --bind {SHARED} run/shared
for place in var/lib var/log var/cache etc/libvirt etc/tenure run; do
  mount --rbind $place /$place
done
echo $1 >/proc/sys/kernel/hostname
"$2/tenure-watchdog" --stand-in {SHARED}/$1/watchdog &
until [ -S /run/tenure/watchdog.sock ]; do sleep 0.1; done
"$2/tenured" &
setsid env LD_PRELOAD="$3" LD_LIBRARY_PATH="$2/../lib/libvirt" LIBVIRT_DRIVER_DIR=/run/drivers \
  TMPDIR=/run libvirtd &
wait -n
"""
SETTINGS = {
    "etc/tenure/tenure.toml": f"""disks = ["{DISK}"]
        image_names = {{ "{IMAGES}" = "images" }}
        image_disks = {{ "{IMAGES}/*" = [0] }}""",
    "etc/libvirt/libvirtd.conf": """auth_unix_rw = "none"
        max_workers = 64
        max_anonymous_clients = 64
        keepalive_interval = -1
        host_uuid = "@UUID@" """,
    "etc/libvirt/qemu.conf": """lock_manager = "sanlock"
        security_driver = "none"
        cgroup_controllers = []
        stdio_handler = "file" """,
    "etc/libvirt/qemu-sanlock.conf": "auto_disk_leases = 1\nhost_id = 1"}


class Unproven(Exception):
    """Something did not work, but no guard was seen to fail."""


def complaint_in(text: str) -> str:
    return " ".join(text.replace("error: ", "").split())[-400:]


def must(done: subprocess.CompletedProcess[str]) -> str:
    if done.returncode != 0:
        raise Unproven(complaint_in(done.stderr))
    return done.stdout


def run(*words: str | Path) -> subprocess.CompletedProcess[str]:
    try:
        return subprocess.run(words, capture_output=True, text=True, errors="replace",
                              timeout=PATIENCE)
    except subprocess.TimeoutExpired:
        raise Unproven(f"{' '.join(map(str, words))} took over {PATIENCE} s") from None


def await_(step: Callable[[], object], is_hopeless: Callable[[], object] = lambda: False) -> None:
    """Repeats the step until it works, or raises its last trouble."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            step()
            return
        except Unproven:
            if is_hopeless() or time.monotonic() > deadline:
                raise
        time.sleep(0.2)


def preload_beside(programs: Path) -> Path:
    return programs.parent / "libexec/tenure/tenure-libvirt-preload.so"


def play_watchdog(listener: socket.socket) -> None:
    """A stand-in device that agrees to everything, and never fires."""
    feeder = listener.accept()[0]
    Path(listener.getsockname() + ".state").write_text("active\n")
    feeder.sendall(b"ok 60\n")
    for line in feeder.makefile("rb"):
        feeder.sendall(line.replace(b"timeout", b"ok") if b" " in line else b"ok\n")


class Host:
    def __init__(self, name: str, programs: Path, library: Path, files: dict[str, str]) -> None:
        self.name, self.programs, self.folder = name, programs, SHARED / name
        self.uri = f"qemu+unix:///system?socket={self.folder}/run/libvirt/libvirt-sock"
        for place in ("run/shared", "run/tenure", "run/drivers", "var/lib/libvirt/sanlock",
                      "var/log", "var/cache", "etc/libvirt/hooks/qemu.d"):
            (self.folder / place).mkdir(parents=True)
        for place, text in files.items():
            (self.folder / place).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / place).write_text(text.replace("@UUID@", str(uuid.uuid4())) + "\n")
        # The other drivers would probe the machine's devices and networks.
        for driver in library.parent.glob("libvirt/connection-driver/*"):
            if driver.name in ("libvirt_driver_qemu.so", "libvirt_driver_storage.so"):
                (self.folder / "run/drivers" / driver.name).symlink_to(driver)
        hook = preload_beside(programs).with_name("tenure-libvirt-hook")
        (self.folder / "etc/libvirt/hooks/qemu.d/tenure").symlink_to(
            hook if hook.exists() else programs / hook.name)  # A build has it in bin.

        device = socket.create_server(f"{self.folder}/watchdog", family=socket.AF_UNIX)
        (self.folder / "watchdog.state").write_text("inactive\n")
        threading.Thread(target=play_watchdog, args=(device,), daemon=True).start()
        with open(self.folder / "log", "w") as log:
            self.process = subprocess.Popen(
                ["unshare", "--mount", "--propagation", "slave", "--uts", "--pid", "--mount-proc",
                 "--fork", "bash", "-ec", BOOT, "-", name, programs, preload_beside(programs)],
                stdout=log, stderr=log)

    def has_ended(self) -> bool:
        return self.process.poll() is not None

    def check_runs(self) -> None:
        if self.has_ended():
            raise Unproven("libvirtd or tenured ended: " +
                           complaint_in((self.folder / "log").read_text()))
        must(self.virsh("capabilities"))
        if json.loads(must(run(*self.tenure("status", "--json"))))["state"] != "joined":
            raise Unproven(f"tenured on {self.name} has not joined")

    def virsh(self, *words: str | Path) -> subprocess.CompletedProcess[str]:
        return run("virsh", "--quiet", "--keepalive-interval=0", "--connect", self.uri, *words)

    def tenure(self, *words: str | Path) -> list[str | Path]:
        inside = f"/proc/{self.process.pid}/ns"
        return ["nsenter", f"--mount={inside}/mnt", f"--uts={inside}/uts",
                f"--pid={inside}/pid_for_children", self.programs / "tenure", *words]


def start(programs: Path, library: Path, record: Path, standing: list[str]) -> tuple[Host, Host]:
    """Both hosts take the build to have that standing."""
    if os.getpid() != 1:
        raise Unproven("the trials run only in namespaces of their own")
    os.umask(0o022)
    must(run("sh", "-ec", HIDE_THE_HOST))
    must(run(programs / "tenure", "format", DISK, "--hosts", "2", "--ids", "4", "--allow-no-wwid"))
    files = {**SETTINGS, f"var/lib/tenure/libvirt/{record.name}": "\n".join(standing)}
    pair = Host("alpha", programs, library, files), Host("beta", programs, library, files)
    for host in pair:
        await_(host.check_runs, host.has_ended)
    return pair
