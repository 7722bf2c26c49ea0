"""What a host must live through, or leave by, with no reset. Each returns its figures."""

import re
import shlex
import time
from collections.abc import Callable

from qemu.cluster import (DISKS, DRIVES, FENCE, I6300ESB, ITCO, REFRESH, Cluster, Host, expect,
                          expect_text)
from qemu.fencing import signal
from qemu.guest import wait_for
from qemu.open_bugs import open_bug

MOST_RESIDENT_MIB = 16
PRESSURE_SECONDS = 100
MOST_PRESSURE_SECONDS = 900
ADD_SWAP = "fallocate -l 128M /swap; chmod 600 /swap; mkswap /swap; swapon /swap"
# Without the unit's limit, only the daemon's own locking keeps it in memory.
ALLOW_SWAP = "systemctl set-property --runtime tenured MemorySwapMax=infinity"
# A guest on a busy machine takes longer to fill its memory, and its agent hardly runs under load.
# Nor does systemd, so a request to stop the load could time out.
END_LOAD = f"""
renice -n -20 $$
sleep {PRESSURE_SECONDS}
while grep -qx 'oom_kill 0' /proc/vmstat; do sleep 1; done
touch /run/enough
group=/sys/fs/cgroup/system.slice/stress.service
echo 1 > $group/cgroup.kill
while grep -q 'populated 1' $group/cgroup.events; do sleep 1; done
echo 'the load has ended' > /dev/console
"""
# A reclaim ends only when it finds nothing, and on a slow guest the running programs keep reading
# their pages back in. Tenure's own groups come last, and have to run dry.
PAGE_ALL_OUT = """
for _ in 1 2 3; do timeout 30 sh -c 'echo 1G > /sys/fs/cgroup/memory.reclaim' || true; done
for group in /sys/fs/cgroup/system.slice/tenure{d,-watchdog}.service; do
  while echo 1G > $group/memory.reclaim; do :; done
done
(( $(sed -n 's/^pswpout //p' /proc/vmstat) > 0 ))
"""
LEASES = [f"vm-{number}" for number in range(149)]


def pid_of(host: Host, unit: str) -> int:
    return int(host.run(f"systemctl show --value -p MainPID {unit}"))


def mib(host: Host, unit: str, field: str) -> float:
    return int(host.run(f"grep ^{field}: /proc/{pid_of(host, unit)}/status").split()[1]) / 1024


def longest_silence(host: Host, seconds: float,
                    longer: Callable[[], bool] = lambda: False) -> float:
    """Watches the host's writes to disk 2, which only its daemon uses, and goes on if `longer`."""
    longest, count, changed = 0.0, -1, time.monotonic()
    end = changed + seconds
    while (now := time.monotonic()) < end or longer():
        longest = max(longest, now - changed)
        stats = next(s for s in host.monitor.call("query-blockstats") if s["device"] == "c")
        if stats["stats"]["wr_operations"] != count:
            count, changed = stats["stats"]["wr_operations"], now
        time.sleep(0.1)
    return longest


def expect_still_held(cluster: Cluster) -> None:
    holder, _ = cluster.hosts
    count = len(cluster.writes)
    wait_for("another write", lambda: len(cluster.writes) > count)
    holder.expect_no_reset()
    writers = {(write.host, write.generation) for write in cluster.writes}
    expect(len(writers) == 1, f"the lease moved: {writers}")


def start_load(host: Host) -> None:
    host.run(f"{ADD_SWAP}; {ALLOW_SWAP}")
    host.run(f"systemd-run -u stress -p OOMPolicy=continue stress-ng -t {MOST_PRESSURE_SECONDS} "
             f"--temp-path /var/tmp --cpu 32 --fork 2 --bigheap 4 --vm 2 --vm-bytes 70% "
             f"--hdd 4 --hdd-bytes 800M --io 2\n"
             f"for i in $(seq 8); do for disk in {DISKS[0]} {DISKS[1]}; do\n"
             f"  bash -c \"until [ -e /run/enough ]; do\n"
             f"    dd if=$disk of=/dev/null bs=1M iflag=direct; done\" &>/dev/null &\n"
             f"done; done\n"
             f"bash -c {shlex.quote(END_LOAD)} &>/dev/null &")


@open_bug("an idle daemon has")
def idle_size(cluster: Cluster) -> str:
    """R372."""
    holder, _ = cluster.contest()
    resident = mib(holder, "tenured", "VmRSS")
    expect(resident < MOST_RESIDENT_MIB, f"an idle daemon has {resident:.1f} MiB")
    return f"{resident:.1f} MiB"


def pressure(cluster: Cluster) -> str:
    """CPU, memory and I/O at once, with swap, and with the OOM killer at work."""
    holder, _ = cluster.contest()
    pids = [pid_of(holder, unit) for unit in ("tenured", "tenure-watchdog")]
    resident = mib(holder, "tenured", "VmRSS")
    start_load(holder)
    give_up = time.monotonic() + MOST_PRESSURE_SECONDS

    def is_loaded() -> bool:
        holder.expect_no_reset()
        expect(time.monotonic() < give_up, "memory never ran out, or the load would not stop")
        return b"the load has ended" not in holder.console.read_bytes()

    silence = longest_silence(holder, PRESSURE_SECONDS, is_loaded)
    expect_still_held(cluster)
    expect(silence < REFRESH + 5, f"{silence:.1f} s passed between renewals")
    counts = dict(line.split() for line in holder.run("cat /proc/vmstat").splitlines())
    expect(int(counts["oom_kill"]) > 0 and int(counts["pswpout"]) > 0, "memory never ran out")
    expect(pids == [pid_of(holder, "tenured"), pid_of(holder, "tenure-watchdog")], "one has died")
    for unit in ("tenured", "tenure-watchdog"):
        expect(mib(holder, unit, "VmSwap") == 0, f"{unit} was swapped")
    return (f"at most {silence:.1f} s between renewals, amid {counts['oom_kill']} OOM kills; "
            f"idle daemon {resident:.1f} MiB, feeder {mib(holder, 'tenure-watchdog', 'VmRSS'):.1f}")


def stall_local_disk(cluster: Cluster) -> str:
    """With all that can be paged out to it, and while an outage gives the daemon news to note."""
    holder, _ = cluster.contest()
    holder.run(f"{ADD_SWAP}; {ALLOW_SWAP}; sync\n{PAGE_ALL_OUT}")
    holder.stall(["root"])
    holder.stall(["a", "c"])
    time.sleep(REFRESH + 5)
    holder.stall(["a", "c"], False)
    silence = longest_silence(holder, FENCE + REFRESH)
    holder.stall(["root"], False)
    expect_still_held(cluster)
    expect(silence < REFRESH + 5, f"{silence:.1f} s passed between renewals")
    return f"at most {silence:.1f} s between renewals"


def expect_to_ride_out(cluster: Cluster, stall: float) -> str:
    holder, _ = cluster.hosts
    holder.stall(list(DRIVES))
    silence = longest_silence(holder, stall)
    holder.stall(list(DRIVES), False)
    expect(silence > stall - 3, f"the disks stalled for only {silence:.1f} s")
    time.sleep(FENCE)
    expect_still_held(cluster)
    return f"no write for {silence:.1f} s, and no reset"


def ride_out_a_stall(cluster: Cluster) -> str:
    """Every disk stalls for as long as the manual allows."""
    cluster.contest()
    return expect_to_ride_out(cluster, 30)


def ride_out_a_stall_on_itco(cluster: Cluster) -> str:
    cluster.contest(ITCO)
    return expect_to_ride_out(cluster, 18)


def page_out(cluster: Cluster) -> str:
    """The daemon unlocks its heap to give back the memory of a large read, such as a status."""
    cluster.make_disks(1280 << 20)  # For 40 hosts, on sectors of 4 KiB.
    [host] = cluster.boot(I6300ESB, formatting="--allow-no-wwid --hosts 40")
    host.join()
    host.run(f"{ADD_SWAP}\n"
             "cd /sys/fs/cgroup/system.slice/tenured.service\n"
             "while :; do echo 1G > memory.reclaim || true; done &>/dev/null &\n"
             "for _ in $(seq 20); do tenure status; sleep 1.5; done; kill $!")
    swapped = mib(host, "tenured", "VmSwap")
    expect(swapped == 0, f"{swapped:.2f} MiB of the daemon was swapped")
    return "nothing of the daemon was swapped"


def upgrade(cluster: Cluster) -> str:
    """The package is installed again under 150 leases, and then the daemon is killed."""
    holder, _ = cluster.contest(I6300ESB, *LEASES)
    before = holder.status()
    holder.run("dpkg -i /share/tenure.deb")
    program = holder.run(f"readlink /proc/{pid_of(holder, 'tenured')}/exe")
    expect("deleted" not in program, "the old program still runs")
    time.sleep(REFRESH)
    signal(holder, "KILL", "tenured")
    silence = longest_silence(holder, FENCE + REFRESH)
    expect_still_held(cluster)
    after = holder.status()
    expect(len(after["leases"]) == len(LEASES) + 1, "leases were lost")
    expect([after[key] for key in ("host_id", "leases")] ==
           [before[key] for key in ("host_id", "leases")], f"{before} became {after}")
    return f"the same ID and 150 leases, and at most {silence:.1f} s between renewals"


def shut_down(cluster: Cluster) -> str:
    """The writer's unit is not ordered after the daemon's, so both are told to stop at once."""
    holder, rival = cluster.contest()
    holder.start("systemctl reboot")
    taken = cluster.first_write(rival)
    gap = taken.before - cluster.writes_of(holder)[-1].after
    expect(gap < REFRESH, f"the lease moved {gap:.1f} s after its last write")
    wait_for("the reboot", lambda: holder.monitor.times_of("RESET", taken.after - REFRESH))
    holder.wait_until_up()
    holder.wait_until_joined()
    holder.expect_no_reset()
    cluster.expect_no_interleaving()
    expect_text("ok: none is on record", holder.findings("last-reset"))
    report = holder.run("tenure doctor")
    warnings = re.findall(r"^warning +(\S+)", report, re.M)
    expect(warnings == ["clock", "disk-wwid", "disk-wwid"], report)  # The virtio disks have none.
    return f"the rival wrote {gap:.1f} s after the holder's last write"


STORIES = [idle_size, pressure, stall_local_disk, ride_out_a_stall, ride_out_a_stall_on_itco,
           page_out, upgrade, shut_down]
