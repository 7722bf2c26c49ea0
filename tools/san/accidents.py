"""What others do to a LUN or a host's settings. Each story returns what it showed."""

import time

from qemu.cluster import expect, expect_text, writer
from qemu.guest import wait_for
from san.paths import NO_PINGS, expect_undisturbed, is_healthy, start_holder
from san.rig import IMAGE, ISCSI, LOCKS, LUN_SECTORS, NVME, San

# 120 MiB in blocks of 64 KiB, under one volume for each lock LUN and one for a neighbour.
# A format writes 31 MiB of each LUN.
THIN_POOL = """
dmsetup create metadata --table '0 8192 linear /dev/mapper/files 0'
dmsetup create data --table '0 245760 linear /dev/mapper/files 8192'
dmsetup create pool --table \
  '0 245760 thin-pool /dev/mapper/metadata /dev/mapper/data 128 0 1 error_if_no_space'
for volume in 0 1 2 3; do dmsetup message pool 0 create_thin $volume; done
dmsetup create neighbour --table '0 262144 thin /dev/mapper/pool 3'
"""


def stray_partition_table(san: San) -> str:
    """An installer on another machine labels all three LUNs, under a holder."""
    holder, newcomer = san.boot()
    start_holder(san)
    for lock in LOCKS:
        san.array.run(f"printf 'label: gpt\n,\n' | sfdisk --force --no-tell-kernel "
                      f"/dev/mapper/{lock}; sync")
    holder.run("systemctl reload tenured")  # The new daemon must recognise the disks.
    newcomer.join()
    time.sleep(holder.status()["timers"]["fence"])
    expect_undisturbed(san, holder)
    wait_for("both hosts' health", lambda: is_healthy(holder) and is_healthy(newcomer))
    return "no reset, and a host joined afterwards"


def full_thin_pool(san: San) -> str:
    """The lock LUNs share a pool, which a neighbour fills before any host has joined."""
    holder, _ = san.boot()
    san.array.run(THIN_POOL)
    for volume, lock in enumerate(LOCKS):
        san.array.lay(lock, f"0 {LUN_SECTORS} thin /dev/mapper/pool {volume}")
    holder.run("tenure format --hosts 4 " + " ".join(san.disks))
    san.array.attempt("dd if=/dev/urandom of=/dev/mapper/neighbour bs=64k oflag=direct")
    expect_text("out_of_data_space", san.array.run("dmsetup status pool"))
    san.start_contest(*(f"vm-{number}-{'x' * 200}" for number in range(400)))
    time.sleep(holder.status()["timers"]["fence"])
    expect_undisturbed(san, holder)
    wait_for("both hosts' health", lambda: all(map(is_healthy, san.hosts)))
    return "two hosts joined, and one held 401 leases"


def held_write(san: San) -> str:
    """The array holds the last write of a host that crashes for 60 s, and serves all else.

    No host can see that, so the cluster must be formatted with a drain that outlasts it.
    """
    holder, rival = san.boot(formatting="--drain 30")
    san.share("writer", writer(IMAGE, "$(</run/sector)"))
    holder.run("echo 0 > /run/sector")
    rival.run("echo 8 > /run/sector")
    san.start_contest()
    # Sectors 0 and 8 are the same storage, and only the holder's way to it is slow.
    san.array.lay("image", "0 8 delay $disk 0 0 $disk 0 60000 $disk 0 0", "8 8 linear $disk 0",
                  f"16 {LUN_SECTORS - 16} linear $disk 16")
    wait_for("a held write", lambda: int(san.array.run("dmsetup status image").split()[4]))
    holder.monitor.call("stop")
    crashed = time.time()
    taken = san.first_write(rival)
    time.sleep(max(0, crashed + 65 - time.time()))
    landed = san.writes_of(holder)[-1].after
    expect(landed > crashed + 50, "the write was not held")
    san.expect_no_interleaving()
    return f"it landed {landed - crashed:.1f} s after the crash, {taken.after - landed:.1f} s early"


def local_snapshot(san: San) -> str:
    """A host's writes to disk 2 would go to a snapshot that only it has."""
    [host] = san.boot(hosts=1)
    host.run(f"modprobe brd; dmsetup create local --table "
             f"'0 {LUN_SECTORS} snapshot {san.disks[2]} /dev/ram0 N 8'\n"
             f"sed -i 's|{san.disks[2]}|/dev/mapper/local|' /etc/tenure/tenure.toml\n"
             "systemctl start tenured")
    wait_for("the refusal", lambda: "rests on dm-snapshot" in str(host.status().get("disks")))
    expect_text("rests on dm-snapshot", host.findings("disk-path"))
    return "the daemon refuses the disk, and the doctor says why"


def doctor_on_iscsi(san: San) -> str:
    [host] = san.boot(ISCSI, hosts=1)
    expect(host.findings("failover").count("ok: disk") == 3, host.findings("failover"))
    expect_text("ok: this host can have 226 requests", host.findings("queue-depth"))
    expect("warning" not in host.findings("multipath"), host.findings("multipath"))
    queueing = host.run("multipathd show maps raw format '%w %Q' | sort").splitlines()
    expect([line.split()[1] for line in queueing] == ["8", "8", "8", "12"], f"{queueing}")
    host.run("for session in /sys/class/iscsi_session/*; do echo 120 > $session/recovery_tmo; done")
    expect_text("recovery_tmo of 120 s", host.findings("failover"))
    host.run(NO_PINGS)
    san.wait_for_paths(host)
    expect_text("no iSCSI pings", host.findings("failover"))
    host.run("sed -i 's/^defaults {/&\\n polling_interval 30/' /etc/multipath.conf\n"
             "systemctl restart multipathd")
    wait_for("the new polling", lambda: "back only after 30 s" in host.findings("failover"))
    return "it passes the defaults, and names a long recovery_tmo, no pings and slow polling"


def doctor_on_nvme(san: San) -> str:
    [host] = san.boot(NVME, hosts=1)
    expect(host.findings("failover").count("has 2 paths") == 3, host.findings("failover"))
    expect_text("can have 508 requests in flight", host.findings("queue-depth"))
    host.run("echo 20 > /sys/class/nvme/nvme0/ctrl_loss_tmo")
    expect_text("for good after a cut of 20 s", host.findings("failover"))
    host.run("nvme disconnect --device nvme1\n"
             "nvme connect -t tcp -n nqn.2027-01.test:array1 -a 10.0.1.11 --keep-alive-tmo 120")
    wait_for("the new path", lambda: "keep-alive of 120 s" in host.findings("failover"))
    return "it passes the defaults, and names a short ctrl_loss_tmo and a long keep-alive"


STORIES = [stray_partition_table, full_thin_pool, held_write, local_snapshot, doctor_on_iscsi,
           doctor_on_nvme]
