"""A disk goes away and comes back, while multipath or a hard mount keeps every error from us."""

import time
from collections.abc import Sequence

from qemu.cluster import REFRESH, Host, expect
from qemu.guest import wait_for
from qemu.open_bugs import open_bug
from san.paths import expect_undisturbed, is_healthy, start_holder
from san.rig import FILES_ON_NFS, ISCSI, LINKS, NVME, San

NOTICED = "has been out of reach"
ISCSI_GROUP = "/sys/kernel/config/target/iscsi/iqn.2027-01.test:array1/tpgt_1"
END_SESSIONS = f"echo 0 > {ISCSI_GROUP}/enable; sleep 3; echo 1 > {ISCSI_GROUP}/enable"
# The sessions stand, and multipath takes each path back as soon as its checker passes.
FAIL_THE_LUN = f"""
table=$(dmsetup table lock1)
dmsetup wipe_table --nolockfs lock1; sleep {REFRESH + 2}
dmsetup load lock1 --table "$table"; dmsetup resume --nolockfs lock1
"""
# A link lets us watch the old file. It prints when that took its last write.
RENAME_A_COPY = f"""
file={FILES_ON_NFS[1]}; cp $file $file.copy; ln $file $file.old; mv $file.copy $file
began=$SECONDS old=0 last=$(cksum < $file.old)
while ((SECONDS < began + 70)); do
  sleep 1; now=$(cksum < $file.old)
  [ "$now" = "$last" ] || old=$((SECONDS - began)); last=$now
done
echo $old
"""


def set_online(array: int, hosts: Sequence[Host], online: bool) -> str:
    """A script for an NVMe array. Going offline ends those hosts' connections, and refuses more."""
    name = f"nqn.2027-01.test:array{array}"
    ports = [f"ports/{link}{array}/subsystems" for host in hosts for link in LINKS[host.name]]
    steps = [f"ln -s $PWD/subsystems/{name} {port}/" if online else f"rm {port}/{name}"
             for port in ports]
    return "\n".join(["cd /sys/kernel/config/nvmet", *steps, ""])


def restore_while_offline(san: San) -> str:
    """The example of docs/dev/safety.md, over NVMe. Alpha has disks 0 and 1, and beta 0 and 2."""
    alpha, beta = san.boot(NVME)
    san.join_all()
    time.sleep(REFRESH)
    san.array.run(set_online(2, [alpha], False) + set_online(1, [beta], False))
    time.sleep(2 * REFRESH)

    san.array.run(set_online(0, [beta], False) +
                  "dd if=/dev/mapper/lock0 of=/run/copy bs=1M count=10 iflag=direct")
    alpha.want_image()
    san.first_write(alpha)
    san.array.run(set_online(0, [alpha], False) +
                  "dd if=/run/copy of=/dev/mapper/lock0 bs=1M oflag=direct,dsync\n" +
                  set_online(0, [beta], True))
    beta.want_image()
    back = time.time() + 15
    while time.time() < back and not san.writes_of(beta):
        time.sleep(0.1)
    san.array.run(set_online(0, [alpha], True))
    time.sleep(san.transport.fence + REFRESH)
    san.expect_no_interleaving()
    for host in san.hosts:
        host.expect_no_reset()
    return "one writer"


def expect_a_reconnection(san: San, host: Host, outage: str) -> None:
    before = host.log().count(NOTICED)
    san.array.run(outage)
    wait_for("the reconnection", lambda: host.log().count(NOTICED) > before, 90)
    san.wait_for_paths(host)
    wait_for("the disk to recover", lambda: is_healthy(host))
    expect_undisturbed(san, host)


def outages_on_iscsi(san: San) -> str:
    [host] = san.boot(ISCSI, hosts=1)
    start_holder(san)
    san.cut(host, [0])
    time.sleep(2 * REFRESH)
    san.restore(host)
    san.wait_for_paths(host)
    time.sleep(REFRESH)
    expect(NOTICED not in host.log(), f"one path's break was a reconnection:\n{host.log()}")
    expect_a_reconnection(san, host, END_SESSIONS)
    expect_a_reconnection(san, host, FAIL_THE_LUN)
    return "ended sessions and an offline LUN were reconnections, and one broken path was not"


@open_bug("a refused query was a reconnection")
def refused_query(san: San) -> str:
    """T33. A monitor asks each path of disk 1 for a log page that the array does not have."""
    [host] = san.boot(ISCSI, hosts=1)
    host.join()
    time.sleep(REFRESH)
    expect(NOTICED not in host.log(), f"it reconnected for nothing:\n{host.log()}")
    # Both paths must refuse between two renewals, however slowly a program starts.
    host.run(f"paths=$(ls /sys/block/$(basename $(realpath {san.disks[1]}))/slaves)\n"
             "for _ in $(seq 10); do\n"
             "  for path in $paths; do sg_logs --temperature /dev/$path & done; wait\ndone")
    time.sleep(2 * REFRESH)
    expect(NOTICED not in host.log(), "a refused query was a reconnection")
    return "no reconnection"


def outage_on_nfs(san: San) -> str:
    [host] = san.boot_all_on_nfs(NVME, hosts=1)
    start_holder(san)
    time.sleep(REFRESH)
    expect(NOTICED not in host.log(), f"it reconnected for nothing:\n{host.log()}")
    expect_a_reconnection(san, host, "ss --kill sport = :2049")
    return "a new connection to the server was a reconnection"


def rename_on_nfs(san: San) -> str:
    """A copy is renamed into place, once the hosts' caches of the folder have grown old."""
    san.boot_all_on_nfs(NVME)
    san.join_all()
    time.sleep(2 * san.transport.fence)
    old = int(san.array.run(RENAME_A_COPY))
    expect(old <= REFRESH + 2, f"the old file took writes until {old} s after the rename")
    return f"the old file took its last write after {old} s"


def leave_while_one_array_is_down(san: San) -> str:
    """The host holds nothing, and NVMe keeps its writes for 600 s."""
    [host] = san.boot(NVME, hosts=1)
    host.join()
    san.array.run(set_online(2, [host], False))
    time.sleep(2 * REFRESH)
    host.run("systemctl stop --no-block tenured")
    time.sleep(2 * san.transport.fence)
    host.expect_no_reset()
    san.array.run(set_online(2, [host], True))
    wait_for("the leave",
             lambda: host.attempt("systemctl is-active tenured").output == "inactive\n")
    time.sleep(san.transport.fence)
    host.expect_no_reset()
    return "no reset, and it left once the array was back"


STORIES = [restore_while_offline, outages_on_iscsi, outage_on_nfs, rename_on_nfs,
           leave_while_one_array_is_down, refused_query]
