"""Each trial aims one of virsh's commands at an image whose lease another host holds.

Tenure must refuse it, and the image must stay as it was. The same command must then work once the
lease is free, which shows that the lease was what stopped it.
"""

import contextlib
import itertools
import json
import os
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from hosts import IMAGES, PATIENCE, SHARED, Host, Unproven, await_, complaint_in, must, run

# The trials' hosts are told to refuse these, to show that a refusal by name works.
DECOYS = ["remoteDispatchDomainSendKey", "//rng/backend"]
BUSY = 75
numbers = itertools.count()


class Breach(Exception):
    """A guard let something through."""


class Result(NamedTuple):
    name: str
    outcome: str
    reason: str
    calls: list[str]  # To refuse if it is unproven. With none, the build then does not qualify.


def file_with(text: str) -> Path:
    file = SHARED / f"file-{next(numbers)}"
    file.write_text(text)
    return file


def disk(image: Path, target: str = "vda") -> str:
    return (f"<disk type='file'><driver name='qemu' type='{image.suffix[1:]}'/>"
            f"<source file='{image}'/><target dev='{target}'/></disk>")


class Stage:
    """A trial's own guest and images. They are used on alpha, and held on beta."""

    def __init__(self, alpha: Host, beta: Host) -> None:
        self.alpha, self.beta = alpha, beta
        self.name = f"trial-{next(numbers)}"
        self.folder = IMAGES / self.name
        self.folder.mkdir()
        self.folder.chmod(0o777)
        self.boot = self.image("boot.qcow2")

    def image(self, name: str, *options: str | Path) -> Path:
        image = self.folder / name
        must(run("qemu-img", "create", "-f", image.suffix[1:], *options, image, "1M"))
        if image.suffix == ".raw":
            image.write_bytes(b"data" * (1 << 18))
        image.chmod(0o666)
        return image

    def guest(self, devices: str = "") -> Path:
        return file_with(
            f"<domain type='qemu'><name>{self.name}</name><memory unit='MiB'>32</memory>"
            "<os><type>hvm</type></os><devices><controller type='usb' model='none'/>"
            "<controller type='scsi' model='virtio-scsi'/><memballoon model='none'/>"
            f"{disk(self.boot)}{devices}</devices></domain>")

    def do(self, *words: str | Path) -> None:
        """A lease that was given up stays held until its drain has ended."""
        tries = (self.alpha.virsh(*words) for _ in range(10))
        done = next((done for done in tries if "held by host" not in done.stderr), None)
        must(done or self.alpha.virsh(*words))

    def start(self, devices: str = "") -> str:
        self.do("create", self.guest(devices))
        return self.name

    def refuses(self, *words: str | Path, saying: str) -> None:
        done = self.alpha.virsh(*words)
        if done.returncode == 0:
            raise Breach(f"virsh {words[0]} was not refused")
        if saying not in done.stderr:
            raise Unproven(complaint_in(done.stderr))

    @contextlib.contextmanager
    def held(self, image: Path, how: str = "--image") -> Iterator[None]:
        holder = self.beta.tenure("run", how, image, "--wait", str(PATIENCE), "--", "sh", "-c",
                                  "echo; exec cat")
        with subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              stderr=subprocess.PIPE, text=True) as holding:
            assert holding.stdout
            if not holding.stdout.readline():
                raise Unproven(complaint_in(holding.communicate()[1]))
            before = image.read_bytes()
            try:
                yield
            finally:
                if holding.poll() is not None:
                    raise Unproven("the other host did not keep its lease")
                if not image.is_file() or image.read_bytes() != before:
                    raise Breach("an image was changed under another host's lease")

    def guards(self, image: Path, *words: str | Path, how: str = "--image") -> None:
        with self.held(image, how):
            self.refuses(*words, saying="Tenure")
        self.do(*words)

    def keeps(self, image: Path, rival: Host | None = None) -> None:
        done = run(*(rival or self.beta).tenure("run", "--image", image, "--", "true"))
        if done.returncode != BUSY:
            must(done)
            if all(host.virsh("domid", self.name).returncode for host in (self.alpha, self.beta)):
                raise Unproven("the guest has ended")
            raise Breach("another host got the lease of a guest's image")

    def pool(self, kind: str = "dir", source: str = "", target: Path | None = None) -> str:
        self.do("pool-define", file_with(
            f"<pool type='{kind}'><name>{self.name}</name><source>{source}</source>"
            f"<target><path>{target or self.folder}</path></target></pool>"))
        return self.name


TRIALS: list[tuple[str, Callable[[Stage], None], list[str]]] = []


def trial(name: str, calls: str = "") -> Callable[[Callable[[Stage], None]], None]:
    return lambda play: TRIALS.append((name, play, [f"remoteDispatch{c}" for c in calls.split()]))


@trial("starts and pauses")
def starts(on: Stage) -> None:
    def check_would_come_back() -> None:
        guests = json.loads(must(run(*on.beta.tenure("guests", "--json"))))["guests"]
        if not any((guest["name"], guest["definition"]) == (on.name, "ready") for guest in guests):
            raise Unproven("the guest would not be restarted if its host died")

    on.guards(on.boot, "create", on.guest())
    await_(check_would_come_back)
    for command in ("suspend", "resume"):
        on.do(command, on.name)
        on.keeps(on.boot)
    on.do("destroy", on.name)
    must(run(*on.beta.tenure("run", "--image", on.boot, "--wait", "60", "--", "true")))


@trial("refusals by name")
def refusals(on: Stage) -> None:
    rng = "<rng model='virtio'><backend model='builtin'/></rng>"
    on.refuses("create", on.guest(rng), saying="no guard knows")
    on.refuses("attach-device", on.start(), file_with(rng), saying="no guard knows")
    on.refuses("send-key", on.name, "KEY_A", saying="is not guarded")


@trial("a console's log")
def logs(on: Stage) -> None:
    log = on.image("log.raw")
    on.guards(log, "create", on.guest(f"<serial type='file'><source path='{log}'/></serial>"))


@trial("libvirtd's own writes")
def dumps(on: Stage) -> None:
    other = on.image("other.raw")
    on.guards(other, "dump", on.start(), other, "--memory-only")


@trial("its programs' writes")
def programs(on: Stage) -> None:
    """libvirtd runs an emulator to learn of it. So no guard of a command comes before these."""
    def check_harmed() -> None:
        on.alpha.virsh("domcapabilities", "--emulatorbin", script)
        if image.exists():
            raise Unproven("libvirtd's programs could not remove an image that was free")

    on.alpha, on.beta = on.beta, on.alpha  # No guest starts on a host while it asks an emulator.
    image = on.image("other.raw")
    script = file_with(f"#!/bin/sh\nqemu-img resize -f raw {image} 2M & mv {image} {image}.moved &"
                       f"rm -f {image}; wait; exit 1")
    script.chmod(0o755)
    with on.held(image):
        on.refuses("domcapabilities", "--emulatorbin", script, saying="Tenure")
    await_(check_harmed)


@trial("snapshots of stopped guests", "DomainSnapshotCreateXML DomainRevertToSnapshot "
                                      "DomainSnapshotDelete")
def offline_snapshots(on: Stage) -> None:
    on.do("define", on.guest())
    for command in ("snapshot-create-as", "snapshot-revert", "snapshot-delete"):
        on.guards(on.boot, command, on.name, "first", how="--shared-image")


@trial("plugs", "DomainAttachDevice DomainAttachDeviceFlags")
def plugs(on: Stage) -> None:
    other = on.image("other.raw")
    on.guards(other, "attach-device", on.start(), file_with(disk(other, "sdb")))
    on.keeps(other)


@trial("changes of medium", "DomainUpdateDeviceFlags")
def media(on: Stage) -> None:
    medium = on.image("medium.raw")
    on.start("<disk type='file' device='cdrom'><target dev='sda' bus='scsi'/></disk>")
    on.guards(medium, "change-media", on.name, "sda", medium, "--insert")
    on.keeps(medium)


@trial("copies", "DomainBlockCopy DomainBlockRebase")
def copies(on: Stage) -> None:
    copy = on.image("copy.raw")
    on.guards(copy, "blockcopy", on.start(), "vda", copy, "--format", "raw", "--reuse-external")
    on.keeps(copy)


@trial("snapshots", "DomainSnapshotCreateXML")
def snapshots(on: Stage) -> None:
    overlay = on.image("overlay.qcow2", "-b", on.boot, "-F", "qcow2")
    words = ["snapshot-create-as", on.start(), "--disk-only", "--no-metadata", "--diskspec"]
    on.guards(overlay, *words, f"vda,file={overlay}", "--reuse-external")
    on.do(*words, f"vda,file={on.folder}/new.qcow2")
    on.keeps(on.folder / "new.qcow2")


@trial("commits", "DomainBlockCommit")
def commits(on: Stage) -> None:
    base = on.image("base.raw")
    on.image("boot.qcow2", "-b", base, "-F", "raw")
    on.guards(base, "blockcommit", on.start(), "vda", "--active", how="--shared-image")


@trial("backups", "DomainBackupBegin")
def backups(on: Stage) -> None:
    copy = on.image("copy.raw")
    on.guards(copy, "backup-begin", on.start(), "--reuse-external", file_with(
        f"<domainbackup><disks><disk name='vda' type='file'><target file='{copy}'/>"
        "<driver type='raw'/></disk></disks></domainbackup>"))


@trial("saves and restores", "DomainSave DomainSaveFlags DomainSaveParams DomainManagedSave "
                             "DomainRestore DomainRestoreFlags DomainRestoreParams")
def saves(on: Stage) -> None:
    file = on.image("memory.raw")
    on.guards(file, "save", on.start(), file)
    on.guards(on.boot, "restore", file)
    on.do("save", on.name, file)
    must(run(*on.beta.tenure("run", "--image", on.boot, "--wait", "60", "--", "touch", on.boot)))
    on.refuses("restore", file, saying="has changed since the guest was saved")


@trial("migrations", " ".join(f"DomainMigratePrepare{kind}" for kind in
                              ("", "2", "3", "3Params", "Tunnel", "Tunnel3", "Tunnel3Params")))
def migrations(on: Stage) -> None:
    def to(host: Host, uri: str = "tcp://127.0.0.1") -> list[str]:
        return ["migrate", on.name, host.uri, "--live", "--unsafe", "--migrateuri", uri]

    other = on.image("other.raw")
    on.start()
    with on.held(other):
        on.refuses(*to(on.beta, f"unix://{other}"), saying="Tenure")
    on.do(*to(on.beta))
    on.keeps(on.boot, on.alpha)
    must(on.beta.virsh(*to(on.alpha), "--p2p"))
    on.keeps(on.boot)


def volumes(command: str, *words: str | Path) -> Callable[[Stage], None]:
    def play(on: Stage) -> None:
        volume = on.image("volume.raw")
        on.do("pool-start", on.pool())
        on.guards(volume, command, volume, *words)
    return play


trial("wipes", "StorageVolWipe StorageVolWipePattern")(volumes("vol-wipe"))
trial("uploads", "StorageVolUpload")(volumes("vol-upload", __file__))
trial("resizes", "StorageVolResize")(volumes("vol-resize", "2M"))
trial("deletions", "StorageVolDelete")(volumes("vol-delete"))


@trial("pools", "StoragePoolBuild StoragePoolCreate StoragePoolCreateXML StoragePoolSetAutostart")
def pools(on: Stage) -> None:
    """A file stands for the device, so it is never mounted. The refusal must name the holder."""
    device = on.image("device.raw")
    on.pool("fs", f"<device path='{device}'/><format type='ext4'/>", SHARED / on.name)
    (SHARED / on.name).mkdir()
    with on.held(device):
        on.refuses("pool-start", on.name, saying="held by host beta")
        on.refuses("pool-build", on.name, "--overwrite", saying="held by host beta")


def run_all(alpha: Host, beta: Host) -> list[Result]:
    def attempt(name: str, play: Callable[[Stage], None], calls: list[str]) -> Result:
        try:
            play(stage := Stage(alpha, beta))
            alpha.virsh("destroy", stage.name)
        except (Breach, Unproven) as why:
            return Result(name, "breached" if isinstance(why, Breach) else "unproven", str(why),
                          calls)
        return Result(name, "guarded", "", calls)

    # They mostly wait for leases.
    with ThreadPoolExecutor(2 * len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(attempt, *zip(*TRIALS)))
        # A busy moment must not get a feature refused for as long as the build is installed.
        again = {n: pool.submit(attempt, *TRIALS[n]) for n, result in enumerate(results)
                 if result.outcome == "unproven"}
    results = [again[n].result() if n in again else result for n, result in enumerate(results)]
    return [*results, attempt("libvirtd's survival", lambda _: survive(alpha, beta), [])]


def survive(*both: Host) -> None:
    for host in both:
        host.check_runs()
