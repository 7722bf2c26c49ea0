"""The daemon crashes while the kernel has its writes, and only a host that must be is reset."""

import time

from qemu.cluster import REFRESH, Host, expect, expect_text
from qemu.guest import wait_for
from san.outliving_writes import drop, stop_dropping
from san.paths import NO_PINGS, expect_undisturbed, is_healthy, start_holder
from san.rig import NVME, SETTINGS, San
from san.wrong_luns import LOSE_ARRAY_2

# As many arrays' vendors ask.
QUEUE_FOR_EVER = """
sed -i 's/no_path_retry 8/no_path_retry queue/' /etc/multipath.conf
multipathd reconfigure all
"""
# Only a write makes so long a packet, and TCP then holds back all that follows it.
LOSE_A_WRITE_TO_ARRAY_1 = """
nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }
     add rule ip cut in ip daddr 10.0.1.11 ip length > 512 counter drop'
"""


def crash_in_a_write(san: San, host: Host, disk: int) -> float:
    """Kills the daemon once that disk has kept a write for 2 s. Returns how long it was down."""
    writes = f"read -r _ writes < /sys/block/$(basename $(realpath {san.disks[disk]}))/inflight"
    wait_for("a stuck write", lambda: host.attempt(
        f"{writes}; (( writes )); sleep 2; {writes}; (( writes ))").status == 0)
    host.run("kill -KILL $(systemctl show --value -p MainPID tenured)")
    killed = time.time()

    def resumed() -> bool:
        host.expect_no_reset()
        return "resuming as host ID" in host.log()

    wait_for("the next daemon", resumed)
    expect_text(f"still in the kernel, so disk {disk}", host.log())
    return time.time() - killed


def crash_while_multipath_queues(san: San) -> str:
    [host] = san.boot(hosts=1)
    host.run(QUEUE_FOR_EVER)
    wait_for("multipath to queue", lambda: "queues for ever" in host.findings("multipath"))
    start_holder(san)
    san.array.run(LOSE_ARRAY_2)
    down = crash_in_a_write(san, host, 2)
    time.sleep(san.transport.fence)
    host.run("systemctl reload tenured")
    expect_undisturbed(san, host)
    san.array.run("nft delete table ip cut")
    wait_for("the disk to recover", lambda: is_healthy(host))
    host.run("systemctl stop writer tenured")
    host.expect_no_reset()
    return f"resumed after {down:.1f} s, then reloaded, and left once the disk was back"


def crash_while_a_path_hangs(san: San) -> str:
    """The new daemon must renew over the other link, and not wait for the old one's writes."""
    [host] = san.boot(hosts=1)
    host.run(NO_PINGS)
    san.wait_for_paths(host)
    start_holder(san)
    # Multipath avoids a path once a request is stuck on it, so the first must not be a read.
    san.array.run(LOSE_A_WRITE_TO_ARRAY_1)
    wait_for("a write on the first link",
             lambda: "packets 0 " not in san.array.run("nft list table ip cut"))
    san.cut(host, [0])
    down = crash_in_a_write(san, host, 1)
    time.sleep(2 * san.transport.fence)
    expect_undisturbed(san, host)
    return f"resumed after {down:.1f} s"


def crash_while_nfs_has_a_write(san: San) -> str:
    """The write goes on without its daemon. It holds up the next one's drain check, and no more."""
    [host] = san.boot_all_on_nfs(NVME, hosts=1)
    start_holder(san)
    drop(host, 2049)
    time.sleep(REFRESH + 1)
    host.run("kill -KILL $(systemctl show --value -p MainPID tenured)")
    wait_for("the next daemon", lambda: "resuming as host ID" in host.log())
    stop_dropping(host)
    time.sleep(san.transport.fence)
    expect_undisturbed(san, host)
    wait_for("the disks to recover", lambda: is_healthy(host))
    return "it resumed"


def nfs_write_outlives_its_daemon(san: San) -> str:
    """Alpha is cut off, and is told to leave. That hangs, so its daemon is killed."""
    alpha, beta = san.boot_all_on_nfs(NVME)
    alpha.join()
    beta.run(f"sed -i 's/^#host_id.*/host_id = {alpha.status()['host_id']}/' {SETTINGS}\n"
             "systemctl start tenured")
    wait_for("beta to wait for the ID", lambda: "is in use" in beta.log())

    drop(alpha, 2049)
    alpha.run("tenure leave &>/dev/null & sleep 3; kill $!\n"
              "kill -KILL $(systemctl show --value -p MainPID tenured)")
    beta.wait_until_joined()
    expect(bool(alpha.monitor.times_of("WATCHDOG")),
           "alpha's ID has moved, and its kernel can still send the dead daemon's record")
    return "alpha was reset before its ID moved"


STORIES = [crash_while_multipath_queues, crash_while_a_path_hangs, crash_while_nfs_has_a_write,
           nfs_write_outlives_its_daemon]
