"""The connections that a drain check must outlast. Each story returns what it showed."""

import json

from qemu.cluster import Host, expect_text
from qemu.guest import wait_for
from san.outliving_writes import MOUNT_NFS_4_0, SERVE_SMB
from san.paths import start_holder
from san.rig import ISCSI, SETTINGS, San

SLOTS = "sysctl sunrpc.tcp_max_slot_table_entries"
EMPTY_TARGET = """
group=/sys/kernel/config/target/iscsi/iqn.2027-01.test:volume/tpgt_1
mkdir -p $group/np/10.0.1.11:3260
echo 0 > $group/attrib/authentication
echo 1 | tee $group/attrib/generate_node_acls $group/enable
"""


def expect_depths(host: Host, *depths: int) -> None:
    findings = host.findings("queue-depth")
    for disk, depth in enumerate(depths):
        expect_text(f"{depth} requests in flight to the array of disk {disk}", findings)


def queues_of_images(san: San) -> str:
    """The image is on NFS at array 0's address. Later the host makes more connections."""
    [host] = san.boot(ISCSI, nfs=True, hosts=1)
    start_holder(san)
    expect_depths(host, 226 + 1024, 226, 226)
    san.array.run(EMPTY_TARGET)
    host.run("node='iscsiadm -m node -T iqn.2027-01.test:volume -p 10.0.1.11'\n"
             "$node --op new; $node --login\n"
             f"{SLOTS}=2000\n"
             "mount --mkdir -t nfs4 -o vers=4.0 10.0.2.1:/ /srv/old")
    expect_depths(host, 226 + 1024 + 2000, 339, 226)
    expect_text("but a takeover outlasts only 1280", host.findings("queue-depth"))
    wait_for("the warning", lambda: "granting no more leases" in host.log())
    expect_text("--queue 3328", host.attempt("tenure run other -- true 2>&1").output)
    return "each session and mount counted for its own array, and the host was granted no more"


def network_disks_of_commands(san: San) -> str:
    """R104 and W20."""
    [host] = san.boot(ISCSI, hosts=1)
    host.join()
    ways = [f"tenure {way} --image nbd://10.9.9.9/vm --wait 60" for way in ("run", "elect job")]
    for way in ways:
        expect_text("[image_disks]", host.attempt(f"{way} -- true").output)
        expect_text("uncounted_queue", host.attempt(f"{way} --image-disk 0 -- true").output)
    host.run(f"sed -i '1i uncounted_queue = 16' {SETTINGS}; systemctl reload tenured")
    for way in ways:
        host.run(f"{way} --image-disk 0 -- true")
    return "each was refused until its array and its queue were given"


def nfs_with_default_slots(san: San) -> str:
    """The setting has been lowered since the mount was made."""
    [host] = san.boot(ISCSI, nfs=True, hosts=1)
    expect_text("tcp_max_slot_table_entries=128", host.run("modprobe --showconfig | grep sunrpc"))
    expect_text("= 128", host.run(SLOTS))
    host.run(f"{SLOTS}=65536{MOUNT_NFS_4_0}{SLOTS}=128")
    expect_text("problem: the NFS mount /srv/images has 65536 slots", host.findings("queue-depth"))
    host.attempt("systemctl start --no-block tenured")
    wait_for("the refusal", lambda: "refusing to join: the NFS mount /srv/images" in host.log())
    host.run(f"systemctl stop tenured{MOUNT_NFS_4_0}")
    host.join()
    expect_text("354 requests in flight", host.findings("queue-depth"))
    return "the host was refused until it had mounted again"


def idle_nfs_with_default_slots(san: San) -> str:
    """The same, once NFS 3 has closed its connection, as it does after five idle minutes."""
    [host] = san.boot(ISCSI, nfs=True, hosts=1)
    host.run(f"{SLOTS}=65536; mount --mkdir -t nfs -o vers=3,nolock 10.0.2.1:/srv/images /srv/old\n"
             f"{SLOTS}=128")
    close = "ss --kill dst 10.0.2.1 dport = :2049; sleep 2"
    host.run(close)
    expect_text("problem: the NFS mount /srv/old has 65536 slots", host.findings("queue-depth"))
    host.run(f"{close}; systemctl start --no-block tenured")
    wait_for("the refusal", lambda: "refusing to join: the NFS mount /srv/old" in host.log())
    return "the host was refused"


def queues_beside_disks_on_nbd(san: San) -> str:
    """No lock disk has a portal, so each connection counts for every array."""
    [host] = san.boot(ISCSI, nfs=True, hosts=1)
    san.array.run(f"for n in 0 1 2 3; do systemd-run nbdkit -f -p 1081$n memory 32M; done\n"
                  f"{SERVE_SMB}")
    disks = [f"nbd://10.0.1.1:1081{n}" for n in range(3)]
    host.run("umount /srv/images\n"
             f"tenure format --allow-no-wwid --hosts 4 --queue 16384 {' '.join(disks)}\n"
             f"sed -i 's|^disks = .*|disks = {json.dumps(disks)}|' {SETTINGS}")
    host.join()
    host.run("systemd-run tenure run vm --image-disk 0 -- sleep 1d")
    sessions = 6 * 113
    expect_depths(host, sessions)

    host.run("modprobe nbd; for n in 0 1; do nbd-client -N '' -C 2 10.0.1.1 10813 /dev/nbd$n; done")
    expect_depths(host, sessions + 512)

    host.run("systemd-run -p PrivateMounts=yes "
             "sh -c 'mount -t nfs4 10.0.1.1:/ /srv/images; touch /run/mounted; exec sleep 1d'\n"
             "until [ -e /run/mounted ]; do sleep 1; done; [ -z \"$(findmnt /srv/images)\" ]")
    expect_depths(host, sessions + 512 + 1024)

    host.run("mount --mkdir -t cifs //10.0.1.1/images /srv/smb -o username=root,password=test\n"
             "for n in $(seq 400); do echo $n > /srv/smb/file; done")
    expect_depths(host, sessions + 512 + 1024 + 8190)
    return "iSCSI, the kernel's NBD client, a container's NFS mount and SMB were all counted"


STORIES = [queues_of_images, network_disks_of_commands,
           nfs_with_default_slots, idle_nfs_with_default_slots,
           queues_beside_disks_on_nbd]
