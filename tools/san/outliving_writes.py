"""Writes that outlive their holder in its own kernel, and a kernel that outlives its reboot."""

import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from qemu.cluster import Host, expect
from qemu.guest import wait_for
from qemu.open_bugs import open_bug
from san.rig import ISCSI, San

WRONG_RELEASE_SHOWS = 12.0
MOVES_WITHIN = 5.0
RUN = "tenure run vm --image-disk 0"

READ_IN_A_LOOP = """
import contextlib, os
file = os.open(f"/proc/{open('/run/writer.pid').read()}/smaps_rollup", os.O_RDONLY)
while True:
    with contextlib.suppress(OSError):
        os.pread(file, 4096, 0)
"""

# The kill must come during a read, and one reader is sometimes between two. This one then ends.
READ_UNTIL_IT_ENDS = READ_IN_A_LOOP.replace("suppress(OSError)", "nullcontext()")

# Another guest, which always has writes out to the same server.
KEEP_BUSY = ("systemd-run bash -c 'for n in 1 2 3 4; do while :; do dd if=/dev/zero bs=4k "
             "count=1000 of=/srv/images/busy$n oflag=direct conv=notrunc; done & done; wait'")

SERVE_SMB = r"""
mount -o remount,sync /srv/images
printf '[images]\npath = /srv/images\nread only = no\noplocks = no\n' > /etc/samba/smb.conf
printf 'test\ntest\n' | smbpasswd -as root
systemctl start smbd
"""
MOUNT_NFS_4_0 = """
source=$(findmnt -no SOURCE /srv/images); umount /srv/images
mount -t nfs4 -o vers=4.0 $source /srv/images
"""
MOUNT_SMB = """
server=$(findmnt -no SOURCE /srv/images | cut -d: -f1); umount /srv/images
mount -t cifs //$server/images /srv/images -o username=root,password=test
"""


def drop(host: Host, port: int) -> None:
    host.run("nft add table ip cut\n"
             "nft add chain ip cut out '{ type filter hook output priority 0; }'\n"
             f"nft add rule ip cut out tcp dport {port} drop")


def stop_dropping(host: Host) -> None:
    host.run("nft delete table ip cut")


def set_paths(host: Host, state: str) -> None:
    host.run("map=$(basename $(realpath /dev/image))\n"
             f"echo {state} | tee /sys/block/$map/slaves/*/device/state")


def start(san: San, how: str, under: str = f"{RUN} --") -> tuple[Host, Host]:
    """Returns a holder whose last write is to come, and a rival that waits for its lease."""
    holder, rival = san.hosts
    with ThreadPoolExecutor() as pool:
        list(pool.map(Host.join, san.hosts))
    holder.run(f"systemd-run -u writer -p KillMode=none {under} python3 /share/last_write.py {how}")
    san.first_write(holder)
    rival.want_image()
    wait_for("the rival's wait", lambda: holder.name in rival.run("journalctl -u writer"))
    return holder, rival


def kill_in_its_last_write(san: San, cause: str) -> None:
    """The holder's process ends, and its lease stays."""
    holder, rival = san.hosts
    holder.run("touch /run/go; sleep 3; writer=$(</run/writer.pid)\n"
               "kill -KILL $(systemctl show --value -p MainPID writer) $writer\n"
               "timeout 10 sh -c \"while [ -e /proc/$writer ]; do sleep 0.1; done\"")
    time.sleep(WRONG_RELEASE_SHOWS)
    expect(len(san.writes_of(holder)) == 1, "the last write was not held back")
    expect(not san.writes_of(rival), "the lease has moved, with the last write still to land")
    status = holder.status()
    leases = [lease for lease in status.get("leases", []) if lease["name"] == "vm"]
    expect(len(leases) == 1 and cause in leases[0].get("waits_for", ""), f"status says {status}")


def await_safe_move(san: San, mend: Callable[[Host], object]) -> float:
    """Returns how long after the holder's last write the rival wrote."""
    holder, rival = san.hosts
    mend(holder)
    landed = wait_for("the last write", lambda: san.writes_of(holder)[1:])[0]
    gap = san.first_write(rival).before - landed.after
    time.sleep(3)
    san.expect_no_interleaving()
    for host in san.hosts:
        host.expect_no_reset()
    return gap


def expect_in_time(gap: float) -> str:
    expect(gap < MOVES_WITHIN, f"the lease moved {gap:.1f} s after the write")
    return f"held until the write landed, and the rival wrote {gap:.1f} s later"


def expect_late_by_a_long_check(gap: float) -> str:
    """W23 explains lateness, but not a minute of it."""
    expect(gap < 60, f"the lease took {gap:.1f} s to move")
    return open_bug("s after the write")(expect_in_time)(gap)


def expect_move_after_the_write(san: San, mend: Callable[[Host], object]) -> str:
    return expect_in_time(await_safe_move(san, mend))


def aio_with_a_reader(san: San) -> str:
    san.boot(ISCSI)
    holder, _ = start(san, "aio")
    holder.run(f"systemd-run python3 {san.share('second_reader.py', READ_UNTIL_IT_ENDS)}")
    holder.run(f"systemd-run python3 {san.share('reader.py', READ_IN_A_LOOP)}; sleep 3")
    set_paths(holder, "offline")
    kill_in_its_last_write(san, "(python3) still has")
    return expect_move_after_the_write(san, lambda host: set_paths(host, "running"))


def expect_held_after_its_last_write(san: San) -> None:
    holder, rival = san.hosts
    holder.run("touch /run/go")
    time.sleep(WRONG_RELEASE_SHOWS)
    expect(len(san.writes_of(holder)) == 1, "the last write was not held back")
    expect(not san.writes_of(rival), "the lease has moved, with the last write still to land")


def release_with_queued_aio(san: San) -> str:
    """Multipath counts none of the requests that it queues."""
    san.boot(ISCSI)
    [package] = san.deb.parent.glob("libtenure1_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, san.file("library")], check=True)
    shutil.copy(next(san.file("library").rglob("libtenure.so.1")), san.file("libtenure.so"))
    holder, _ = start(san, "release", under="")
    set_paths(holder, "offline")
    expect_held_after_its_last_write(san)
    return expect_move_after_the_write(san, lambda host: set_paths(host, "running"))


def success_with_a_cached_write(san: San) -> str:
    san.boot(ISCSI)
    holder, _ = start(san, "cached")
    # The last close of the device would write its cache back.
    holder.run("systemd-run sh -c 'exec sleep 3600 </dev/image'; sleep 2")
    set_paths(holder, "offline")
    expect_held_after_its_last_write(san)
    return expect_move_after_the_write(san, lambda host: set_paths(host, "running"))


def success_with_a_mapped_write_to_nfs(san: San) -> str:
    san.boot(ISCSI, nfs=True)
    holder, _ = start(san, "mapped")
    holder.run("systemd-run sh -c 'exec sleep 3600 <>/dev/image'; sleep 2")
    drop(holder, 2049)
    expect_held_after_its_last_write(san)
    return expect_move_after_the_write(san, stop_dropping)


def kill_in_a_direct_write_to_nfs(san: San) -> float:
    def mend(host: Host) -> None:
        host.run(KEEP_BUSY)
        stop_dropping(host)

    holder, _ = start(san, "direct")
    drop(holder, 2049)
    kill_in_its_last_write(san, "a write to the NFS server 10.0.1.1")
    return await_safe_move(san, mend)


def direct_write_to_nfs(san: San) -> str:
    """W23: a session of NFS 4.2 makes the drain check too long."""
    san.boot(ISCSI, nfs=True)
    return expect_late_by_a_long_check(kill_in_a_direct_write_to_nfs(san))


def direct_write_to_nfs_4_0(san: San) -> str:
    san.boot(ISCSI, nfs=True, mounting=MOUNT_NFS_4_0)
    return expect_in_time(kill_in_a_direct_write_to_nfs(san))


def direct_write_to_smb(san: San) -> str:
    """W23: the connection's credits make the drain check too long."""
    san.boot(ISCSI, nfs=True, formatting="--queue 10240")
    san.array.run(SERVE_SMB)
    for host in san.hosts:
        host.run(MOUNT_SMB)
    holder, _ = start(san, "direct")
    drop(holder, 445)
    kill_in_its_last_write(san, "write to an SMB server")
    return expect_late_by_a_long_check(await_safe_move(san, stop_dropping))


def discard_on_nfs(san: San) -> str:
    """The client gives up on a killed process's fallocate, which its socket sends all the same."""
    second_block = "dd if=/srv/images/vm bs=4096 skip=1 count=1 status=none | tr -d '\\0'"
    san.boot(ISCSI, nfs=True)
    san.array.run("echo data | dd of=/srv/images/vm bs=4096 seek=1 conv=notrunc,fsync")
    holder, rival = start(san, "punch")
    # The last process to have the file open would wait for the server as it closed it.
    holder.run("systemd-run -p Type=exec -p StandardOutput=file:/dev/image sleep 3600")
    drop(holder, 2049)
    kill_in_its_last_write(san, "port 2049")
    expect(san.array.run(second_block), "the discard was not held back")
    stop_dropping(holder)
    san.first_write(rival)
    expect(not san.array.run(second_block), "the lease moved before the discard")
    return "held until the discard had landed"


def dead_mount_with_no_write(san: San) -> str:
    """A process that hangs on it holds up no lease."""
    alpha, beta = san.boot(ISCSI, nfs=True)
    with ThreadPoolExecutor() as pool:
        list(pool.map(Host.join, san.hosts))
    alpha.run(f"systemd-run -u holder {RUN} -- sleep 3600")
    wait_for("the grant", lambda: bool(alpha.status()["leases"]))
    drop(alpha, 2049)
    alpha.run("systemd-run stat -f /srv/images; sleep 2; systemctl kill -s KILL holder")
    killed = time.time()
    beta.run(f"{RUN} --wait 20 -- true")
    return f"the lease moved {time.time() - killed:.1f} s after its holder was killed"


def forced_reboot_that_hangs(san: San) -> str:
    """It hangs in another LUN's cache flush. Programs run on, and their writes stay queued."""
    holder, rival = san.contest()
    holder.run("modprobe scsi_debug; udevadm settle\n"
               "disk=$(ls /sys/bus/pseudo/drivers/scsi_debug/adapter0/host*/target*/*/block)\n"
               "dd if=/dev/zero of=/dev/$disk count=1 oflag=direct\n"
               "until echo 1000000 > /sys/bus/pseudo/drivers/scsi_debug/delay; do sleep 0.1; done")
    cut = san.cut(holder)
    holder.start("reboot --force --no-sync")
    taken = san.first_write(rival)
    expect(holder.monitor.times_of("WATCHDOG", cut), "the rival wrote, and there was no reset")
    reset = holder.wait_for_reset(cut)
    expect(holder.monitor.times_of("RESET", cut)[0] == reset, "the reboot did not hang")
    expect(reset < min(taken.after, cut + san.transport.fence),
           f"reset at {reset}, and taken over by {taken}")
    san.restore(holder)
    holder.wait_until_up()
    holder.wait_until_joined()
    san.expect_no_interleaving()
    return f"reset {reset - cut:.1f} s after the cut, the rival wrote at {taken.after - cut:.1f} s"


STORIES = [aio_with_a_reader, direct_write_to_nfs, direct_write_to_nfs_4_0,
           direct_write_to_smb, discard_on_nfs,
           dead_mount_with_no_write, release_with_queued_aio, success_with_a_cached_write,
           success_with_a_mapped_write_to_nfs, forced_reboot_that_hangs]
