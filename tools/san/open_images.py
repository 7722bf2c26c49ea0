"""An image's lease lasts until nobody on its host has it open, as the device mapper counts."""

import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from qemu.cluster import Host, expect, expect_text
from qemu.guest import wait_for
from san.migrations import Guest
from san.rig import IMAGE, ISCSI, LUN_SECTORS, NVME, San, Transport

VOLUME, THIN, PARTITION = "/dev/vg/vm", "/dev/vg/thin", "/dev/mapper/*3-part1"
DRAIN = 10
BLOCK = 9  # Where a story leaves a dirty page.
TO_CLOSE = "to close its image"

PROGRAM = """import os, sys, time, tenure
client, image = tenure.Client(), sys.argv[1]
def step(name):
    open(f"/run/{name}", "w").close()
    while os.path.exists(f"/run/{name}"): time.sleep(0.05)
"""
# Its peer never reads, so its bytes stay. Linux 6.1 shows a closed socket as root's.
LEAVE_A_SOCKET = """import socket, time
server = socket.create_server(("127.0.0.1", 10809))
client = socket.create_connection(server.getsockname())
client.setblocking(False)
client.send(bytes(1 << 24))
client.close()
open("/run/closed", "w").close()
time.sleep(3600)
"""
IS_OPENED_BY_A_GRANT = """import ctypes, select, subprocess, sys
libc, in_open = ctypes.CDLL(None), 0x20
opens = libc.inotify_init()
assert libc.inotify_add_watch(opens, sys.argv[1].encode(), in_open) > 0
with subprocess.Popen("tenure run other --wait 60 -- sh -c 'echo; cat'", shell=True,
                      stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
    assert holder.stdout.readline() and not select.select([opens], [], [], 0)[0]
"""


def make_volumes(san: San) -> None:
    san.hosts[0].run(f"vgcreate -y vg $(realpath {IMAGE}); lvcreate -y -n vm -L 16M vg")
    san.hosts[1].run("vgchange -ay vg")


class Pair:
    """A host that holds the image, and a rival."""

    def __init__(self, san: San, image: str) -> None:
        self.san, self.image = san, image
        self.holder, self.rival = san.hosts

    def hold(self, option: str = "--image", unit: str = "holder") -> None:
        self.holder.run(f"""rm -f /run/{unit} /run/{unit}.end
            systemd-run -Gu {unit} tenure run {option} {self.image} --wait 60 -- sh -c \\
              'touch /run/{unit}; until [ -e /run/{unit}.end ]; do sleep 0.1; done'""")
        wait_for("the grant", lambda: self.holder.has(f"/run/{unit}"))

    def end(self, unit: str = "holder") -> None:
        self.holder.run(f"touch /run/{unit}.end; while systemctl -q is-active {unit}; do :; done")

    def kill(self) -> None:
        self.holder.run("systemctl kill -s KILL holder")

    def start_program(self, code: str) -> None:
        self.holder.run("systemd-run -Gu program -E PYTHONPATH=/share/usr/lib/python3/dist-packages"
                        " -E LD_LIBRARY_PATH=/share/usr/lib/x86_64-linux-gnu "
                        f"python3 {self.san.share('program.py', PROGRAM + code)} {self.image}")

    @contextmanager
    def at_step(self, name: str) -> Iterator[None]:
        wait_for(f"the program's step {name}", lambda: self.holder.has(f"/run/{name}"), 60)
        yield
        self.holder.run(f"rm /run/{name}")

    @contextmanager
    def opened(self, redirection: str, first: str = "") -> Iterator[str]:
        """Gives the words by which the status names that opener."""
        self.holder.run(f"rm -f /run/open; systemd-run -Gu opener bash -c "
                        f"'exec {redirection}; {first or ':'}; touch /run/open; exec sleep 3600'")
        wait_for("the opener", lambda: self.holder.has("/run/open"))
        pid = self.holder.run("systemctl show --value -p MainPID opener").strip()
        yield f"process {pid} {TO_CLOSE}"
        self.holder.run("systemctl stop opener")

    def moves(self, wait: float = 60) -> bool:
        ran = self.rival.attempt(f"tenure run --image {self.image} --wait {wait} -- true")
        expect(ran.status in (0, 75), ran.output)
        return ran.status == 0

    def who(self) -> str:
        return self.holder.attempt(f"tenure who --image {self.image}").output

    def expect_kept(self, cause: str) -> None:
        wait_for(f"the lease to wait for {cause}", lambda: cause in self.who(), 60)
        expect(not self.moves(4), f"the lease moved, and did not wait for {cause}")

    def expect_free(self) -> None:
        expect(self.moves(), f"the lease has stayed: {self.who()}")
        wait_for("the flag to go", lambda: not self.is_flagged(), 10)

    def is_flagged(self, device: str = "") -> bool:
        return self.holder.run(f"blockdev --getro {device or self.image}") == "1\n"

    def has_landed(self, text: str) -> bool:
        return self.san.storage_of("image").read_bytes().startswith(text.encode(), BLOCK * 4096)

    def await_flag(self) -> None:
        wait_for("the flag", self.is_flagged, DRAIN)


def replace_daemon(host: Host, how: str) -> None:
    if how == "reload":
        host.run("systemctl reload tenured")
    else:
        host.run("systemctl kill --kill-whom=main -s KILL tenured")
        host.wait_until_joined()


def boot(san: San, transport: Transport = ISCSI) -> Pair:
    san.boot(transport, formatting=f"--drain {DRAIN}", watches_image=False)
    for name in "libtenure1", "python3-tenure":
        [package] = san.deb.parent.glob(f"{name}_*.deb")
        subprocess.run(["dpkg-deb", "--extract", package, san.file("")], check=True)
    san.join_all()
    return Pair(san, IMAGE)


def check_openers(pair: Pair) -> None:
    for succeeds in True, False:
        with pair.opened(f"3<{VOLUME}") as reader:
            pair.hold()
            pair.end() if succeeds else pair.kill()
            pair.expect_kept(reader)
            expect_text(reader, pair.holder.run("tenure status"))
            expect(not pair.is_flagged(), "the flag came before the count")
        pair.expect_free()

    with pair.opened(f"3<>{VOLUME}") as writer:
        pair.hold("--shared-image", "first")
        pair.hold("--shared-image")
        pair.end("first")
        expect(TO_CLOSE not in pair.who() and not pair.is_flagged(), "a share minded another's")
        pair.end()
        pair.expect_kept(writer)
    pair.expect_free()

    pair.hold()
    pair.holder.run(f"mkfs.ext4 -q {VOLUME}; mount {VOLUME} /mnt")
    pair.kill()
    pair.expect_kept("to be unmounted")
    pair.holder.run("echo finishes > /mnt/file; umount /mnt")
    pair.expect_free()

    check_a_device_on_top(pair)

    pair.holder.run(f"systemd-run python3 {pair.san.share('socket_.py', LEAVE_A_SOCKET)}")
    wait_for("the closed socket", lambda: pair.holder.has("/run/closed"))
    pair.hold()
    pair.kill()
    pair.expect_free()
    expect(pair.holder.attempt(f"tenure run --image {VOLUME} --wait 30 -- false").status == 1,
           "a command that failed had no lease")
    pair.expect_free()


def check_a_device_on_top(pair: Pair) -> None:
    said = pair.holder.run(f"modprobe loop; losetup -r /dev/loop0 {VOLUME}\n"
                           f"tenure run --image {VOLUME} --wait 60 -- true")
    expect("not confirmed" not in said, "the release had no answer")
    pair.expect_kept("/dev/loop0, which is built on its image")
    pair.holder.run("losetup -d /dev/loop0")
    pair.expect_free()


def check_programs(pair: Pair) -> None:
    pair.start_program("""
for ending in "release", "scope", "offer":
    lease = client.acquire(image=image, wait=60)
    with open(image, "rb"):
        if ending == "release": lease.release()
        if ending == "scope":
            with lease: pass
        if ending == "offer":
            try: lease.offer()
            except tenure.Error as error: assert "no offer is made" in str(error), error
            else: raise AssertionError("offered")
        try: client.acquire(image=image, wait=60)
        except tenure.Refused as error: assert f"process {os.getpid()} waits" in str(error), error
        else: raise AssertionError("granted")
        step(ending)
    step("closed")
lease = client.acquire(image=image, wait=60)
for _ in range(10):
    with open(image, "r+b") as file: file.write(b"x")
    lease.offer()
    lease.take_back(wait=60)
step("offers")
""")
    for ending in "release", "scope", "offer":
        with pair.at_step(ending):
            pair.expect_kept(TO_CLOSE)
        with pair.at_step("closed"):
            pair.expect_free()
    with pair.at_step("offers"):
        expect(not pair.is_flagged(), "the flag has met its holder")


def check_partitions(pair: Pair) -> None:
    pair.holder.run(f"echo , | sfdisk -q --no-reread --no-tell-kernel {IMAGE}\n"
                    f"kpartx -asp -part {ISCSI.device('image')}; udevadm settle")
    with pair.opened(f"3<$(realpath {PARTITION})") as reader:
        pair.hold()
        pair.end()
        pair.expect_kept(reader)
    pair.expect_free()

    # The partition's map keeps the LUN open, so no close writes this page back.
    pair.hold()
    pair.holder.run(f"printf dirty | dd of={IMAGE} bs=4k seek={BLOCK} status=none")
    late = pair.holder.run(f"""devices=$(realpath {IMAGE} {PARTITION})
        systemctl kill -s KILL holder
        while blockdev --getro $devices | grep -q 0; do :; done
        for device in $devices; do echo x > $device || true; done""", 60)
    expect(late.count("not permitted") == 2, f"a late opener wrote during the drain: {late}")
    pair.expect_free()
    expect(pair.has_landed("dirty"), "a page stayed")
    expect(not pair.is_flagged(PARTITION), "the partition's flag has stayed")

    pair.holder.run(f"blockdev --setro {IMAGE}")
    pair.hold()
    pair.end()
    expect(pair.moves() and pair.is_flagged(), "somebody else's flag was cleared")
    expect(not pair.is_flagged(PARTITION), "the partition's flag has stayed")
    pair.holder.run(f"blockdev --setrw {IMAGE}; udevadm settle; dmsetup remove {PARTITION}")


def check_paths(pair: Pair) -> None:
    """No count has a path's openers."""
    paths = pair.holder.run(f"ls /sys/block/$(basename $(realpath {IMAGE}))/slaves").split()
    for pair.image in f"/dev/{paths[0]}", IMAGE:
        with pair.opened(f"3<>/dev/{paths[1]}") as writer:
            pair.hold()
            pair.end()
            wait_for("the lease to wait for a path's writer", lambda: writer in pair.who(), 60)
        wait_for("the release", lambda: "free" in pair.who(), 60)


def check_restarts(pair: Pair) -> None:
    pair.holder.run(f"dmsetup create idle --table '0 8 linear {ISCSI.device('image')} 2048'")
    for how in "crash", "reload":
        with pair.opened(f"3<>{IMAGE}") as writer:
            pair.hold()
            pair.end()
            replace_daemon(pair.holder, how)
            pair.expect_kept(writer)
        pair.await_flag()
        replace_daemon(pair.holder, how)  # During the drain.
        pair.expect_free()

        pair.hold()
        pair.san.array.lay("image", f"0 {LUN_SECTORS} delay $disk 0 0 $disk 0 25000 $disk 0 0")
        pair.holder.run(f"printf {how} | dd of={IMAGE} bs=4k seek={BLOCK} status=none")
        pair.kill()
        wait_for("the write-back", lambda: "written back" in pair.who() and pair.is_flagged(), 20)
        replace_daemon(pair.holder, how)
        expect(pair.moves(), "the lease has stayed")
        expect(pair.has_landed(how), "the lease moved before the page had landed")
        pair.san.array.mend("image")
        pair.expect_free()
    pair.holder.run("udevadm settle; dmsetup remove idle")
    pair.holder.expect_no_reset()


def check_a_thin_volume(pair: Pair) -> None:
    """Only one host may have a thin pool active, so the rival is on that host too."""
    pair.holder.run("lvcreate -y -T vg/pool -L 32M -V 16M -n thin; lvcreate -y -T vg/pool -V 8M "
                    "-n other; udevadm settle")
    pair.image, pair.rival = THIN, pair.holder
    pair.holder.run("systemd-run sh -c 'while dd if=/dev/urandom of=/dev/vg/other oflag=direct "
                    "count=1; do sleep 0.2; done; touch /run/refused'")
    with pair.opened(f"3<>{THIN}", "printf thin >&3") as writer:
        pair.hold()
        pair.kill()
        pair.expect_kept(writer)
    pair.expect_free()
    pair.holder.run(f"tenure run --image {THIN} -- sh -ec 'head -c 4 {THIN} | grep thin\n"
                    f"echo more > {THIN}'; lvcreate -s -n copy vg/thin; lvremove -y vg/thin")
    expect(not pair.holder.has("/run/refused"), "another volume of the pool was refused a write")


def check_a_guest(pair: Pair) -> None:
    san = pair.san
    with open(san.storage_of("image"), "r+b") as image:
        image.write(bytes(512))
    san.watch_image(san.storage_of("image"), 0)
    for pauses in False, True:
        guest = Guest(san, IMAGE)
        with pair.opened(f"3<{IMAGE}") as reader:
            if pauses:
                guest.pause()
                wait_for("the offer", lambda: "offer" in pair.who())
            pair.holder.run("systemctl kill -s KILL qemu")
            pair.expect_kept(reader)
            replace_daemon(pair.holder, "reload")
            pair.expect_kept(reader)
        pair.expect_free()
        for host in san.hosts:
            host.run("rm -r /etc/libvirt; systemctl reset-failed")
        san.writes.clear()


def drains_after_a_write(pair: Pair) -> bool:
    """The command succeeds, so only its host can know that the write has failed."""
    time.sleep(6)  # For so long after a complaint, the kernel's log may leave more out.
    pair.hold()
    pair.holder.start(f"dd if=/dev/zero of={IMAGE} bs=4k seek=500 count=1 oflag=direct")
    time.sleep(5)
    pair.san.array.mend("image")
    pair.holder.run("touch /run/holder.end")
    state = wait_for("the end", lambda: re.search("draining|free", pair.who()))
    pair.expect_free()
    return state[0] == "draining"


def check_a_failed_write(pair: Pair) -> None:
    expect(not drains_after_a_write(pair), "it drained with no failure")
    pair.san.array.lay("image", "0 4000 linear $disk 0", "4000 8 error",
                       f"4008 {LUN_SECTORS - 4008} linear $disk 4008")
    expect(drains_after_a_write(pair), "it did not drain after a failed write")


def check_a_closed_volume_stays_closed(pair: Pair) -> None:
    """Whoever removed it while another lease's grant had it open would find it busy."""
    watch = pair.san.share("watch.py", IS_OPENED_BY_A_GRANT)
    pair.holder.run(f"udevadm settle; python3 {watch} {VOLUME}")


def open_volume(san: San) -> str:
    pair = boot(san)
    make_volumes(san)
    pair.image = VOLUME
    check_a_closed_volume_stays_closed(pair)
    check_programs(pair)
    check_openers(pair)
    check_a_thin_volume(pair)
    return "each opener kept the lease, and nothing else did"


def open_multipath_map(san: San) -> str:
    pair = boot(san)
    check_a_failed_write(pair)
    check_paths(pair)
    check_restarts(pair)
    check_partitions(pair)
    check_a_guest(pair)
    return "no flag stayed, and no lease moved early"


def shares_of_a_lun_and_its_partition(san: San) -> str:
    """K721. The partition's share counts only the partition's openers."""
    pair = boot(san)
    pair.holder.run(f"echo , | sfdisk -q --no-reread --no-tell-kernel {IMAGE}\n"
                    f"kpartx -asp -part {ISCSI.device('image')}; udevadm settle")
    with pair.opened(f"3<>{IMAGE}") as writer:
        pair.hold("--shared-image")
        pair.end()
        pair.expect_kept(writer)
        pair.holder.run(f"tenure run --shared-image {PARTITION} --wait 60 -- sleep 1")
        expect(not pair.moves(2 * DRAIN), "the LUN moved under its opener")
        expect(not pair.is_flagged(), "the flag came before the count")
    pair.expect_free()
    return "the LUN's share did its own count"


def failed_write_on_nvme(san: San) -> str:
    check_a_failed_write(boot(san, NVME))
    return "a release drained only after a failed write"


STORIES = [open_volume, open_multipath_map, shares_of_a_lun_and_its_partition,
           failed_write_on_nvme]
