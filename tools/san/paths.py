"""Slow arrays and broken paths that must reset nobody. Each story returns its figures."""

import time

from qemu.cluster import Host, expect
from qemu.guest import wait_for
from san.rig import ISCSI, LOCKS, NVME, San, Transport

CUT = 22.0
# Reconnections back off, so a shorter cut can end at a worse moment.
CUTS = [16, 19, CUT]
# As on a routed network, where no failed ARP cuts TCP's back-off short.
PIN_NEIGHBOURS = """
ip neighbour | while read -r address _ nic _ mac _; do
  ip neighbour replace $address dev $nic lladdr $mac nud permanent
done
"""
# Attempts to connect then fail at once, so they follow another rhythm.
REFUSE = """
nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}
     add rule ip cut in meta l4proto tcp reject with tcp reset'
sleep {}
nft delete table ip cut
"""
# Eight clients on each host take turns at four leases.
CHURN = """
for client in {0..7}; do
  while :; do tenure run load-$((client % 4)) --wait 30 --image-disk none -- true; sleep 1; done &
done; wait
"""
# A busy session sends its first ping latest, and so is the last to notice a cut.
READER = "while :; do dd if=$1 of=/dev/null count=2 iflag=direct status=none; sleep 0.3; done"
NO_PINGS = r"""
iscsiadm --mode node --op update --name 'node.conn[0].timeo.noop_out_interval' --value 0
iscsiadm --mode node --op update --name 'node.conn[0].timeo.noop_out_timeout' --value 0
iscsiadm --mode node --logoutall all; iscsiadm --mode node --loginall all
"""


def start_holder(san: San) -> Host:
    host = san.hosts[0]
    host.join()
    host.want_image()
    san.first_write(host)
    return host


def expect_undisturbed(san: San, host: Host) -> None:
    """The guest still runs under its first generation, and has had no I/O error."""
    host.expect_no_reset()
    count = len(san.writes)
    wait_for("another write", lambda: len(san.writes) > count, 60)
    expect(len({write.generation for write in san.writes}) == 1, "the lease moved")
    expect("dd:" not in host.run("journalctl -u writer"), "a write to the image failed")


def is_healthy(host: Host) -> bool:
    return bool(host.status()["health"] == "healthy")


def next_renewal(san: San, host: Host) -> float:
    """Returns when a majority of the disks has had another write. `host` is the only one."""
    before = [san.array.writes_to(lock) for lock in LOCKS]

    def renewed() -> bool:
        host.expect_no_reset()
        return sum(san.array.writes_to(lock) > count for lock, count in zip(LOCKS, before)) >= 2

    wait_for("a renewal", renewed)
    return time.time()


def find_rhythm(san: San, host: Host) -> tuple[float, float]:
    """Waits until the host writes nothing but renewals. Returns the last, and their interval."""
    times = [next_renewal(san, host) for _ in range(3)]
    while (interval := times[-1] - times[-2]) < 0.5 or abs(times[-2] - times[-3] - interval) > 0.5:
        expect(times[-1] - times[0] < 120, "the host's writes have no rhythm")
        times.append(next_renewal(san, host))
    return times[-1], interval


def cut_at_the_worst_phase(san: San, host: Host, seconds: float = CUT,
                           refusing: bool = False) -> float:
    """Cuts both links just before a renewal. Returns how long the next one came after the cut."""
    timers = host.status()["timers"]
    wait_for("a quiet host", lambda: is_healthy(host))
    renewed, interval = find_rhythm(san, host)
    time.sleep(max(0, interval - (1 if refusing else 0.3)))
    if refusing:
        san.array.run(REFUSE.format(seconds))
    else:
        san.cut(host)
        time.sleep(seconds)
    restored = san.restore(host)
    late = next_renewal(san, host) - restored
    time.sleep(max(0, renewed + timers["fence"] - time.time()))
    expect_undisturbed(san, host)
    san.wait_for_paths(host)
    return late


def ride_out_cuts(san: San, transport: Transport) -> str:
    san.boot(transport, hosts=1)
    host = start_holder(san)
    for disk in san.disks:
        host.run(f"systemd-run bash {san.share('reader', READER)} {disk}")
    delays = [cut_at_the_worst_phase(san, host)]
    delays += [cut_at_the_worst_phase(san, host, refusing=True)]
    host.run(PIN_NEIGHBOURS)
    delays += [cut_at_the_worst_phase(san, host, seconds) for seconds in CUTS]
    return "renewed " + ", ".join(f"{delay:.1f}" for delay in delays) + " s after each cut"


def cut_iscsi(san: San) -> str:
    return ride_out_cuts(san, ISCSI)


def cut_nvme(san: San) -> str:
    figures = ride_out_cuts(san, NVME)
    for setting, wanted in [("reconnect_delay", "2"), ("ctrl_loss_tmo", "600")]:
        found = san.hosts[0].run(f"cat /sys/class/nvme/nvme*/{setting}").split()
        expect(found == [wanted] * 6, f"{setting} is {found}")
    return figures


def slow_writes(san: San) -> str:
    """Every array acknowledges a write after 2 s, and serves a read at once."""
    holder, rival = san.contest()
    for host in san.hosts:
        host.run(f"systemd-run -u churn bash {san.share('churn', CHURN)}")
    for lock in LOCKS:
        san.array.delay_writes(lock, 2)
    time.sleep(2.5 * holder.status()["timers"]["fence"])
    expect_undisturbed(san, holder)
    stopped = time.time()
    holder.run("systemctl stop writer")
    moved = san.first_write(rival).before - stopped
    san.expect_no_interleaving()
    for host in san.hosts:
        host.expect_no_reset()
    return f"no reset, and the lease moved {moved:.1f} s after its holder was stopped"


def hang_a_path(san: San) -> str:
    """With no pings, as on Fibre Channel, only SCSI's 30 s timer notices a link that is silent."""
    [host] = san.boot(hosts=1)
    host.run(NO_PINGS)
    san.wait_for_paths(host)
    start_holder(san)
    end = san.cut(host, [0]) + 2 * host.status()["timers"]["fence"]
    renewals = [time.time()]
    while renewals[-1] < end:
        renewals.append(next_renewal(san, host))
    expect_undisturbed(san, host)
    return f"at most {max(b - a for a, b in zip(renewals, renewals[1:])):.1f} s between renewals"


def hang_either_path(san: San) -> str:
    """Linux sends a device one flush at a time, so one on the silent path would stop every write.

    It is chance which path a request takes, so this also demands that no flush is sent.
    """
    def flushes() -> list[str]:
        return [host.run(f"cat /sys/block/$(basename $(realpath {disk}))/stat").split()[15]
                for disk in san.disks]

    [host] = san.boot(hosts=1)
    host.run(NO_PINGS)
    san.wait_for_paths(host)
    before = flushes()
    start_holder(san)
    for link in 0, 1:
        san.cut(host, [link])
        time.sleep(san.transport.fence)
        san.restore(host)
        expect_undisturbed(san, host)
        wait_for("the hung requests to end", lambda: not any(
            map(int, host.run("cat /sys/block/sd*/inflight").split())))
        san.wait_for_paths(host)
    expect(flushes() == before, f"the flushes went from {before} to {flushes()}")
    return "no reset, and no flush"


def resend_a_write(san: San, transport: Transport) -> str:
    """The array has a write when its path breaks, and multipath sends it down the other."""
    [host] = san.boot(transport, hosts=1)
    start_holder(san)
    san.array.delay_writes("lock1", 15)
    wait_for("a write", lambda: int(san.array.run("dmsetup status lock1").split()[4]))
    san.cut(host, [0])
    wait_for("the write to fail", lambda: "a path broke" in host.log() + str(host.status()), 90)
    san.array.mend("lock1")
    wait_for("the disk to recover", lambda: is_healthy(host))
    expect_undisturbed(san, host)
    return "the write was taken as failed, and the disk works over the other path"


def resend_on_iscsi(san: San) -> str:
    return resend_a_write(san, ISCSI)


def resend_on_nvme(san: San) -> str:
    return resend_a_write(san, NVME)


STORIES = [cut_iscsi, cut_nvme, slow_writes, hang_a_path, hang_either_path, resend_on_iscsi,
           resend_on_nvme]
