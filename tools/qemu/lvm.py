"""Shared LVM, through Debian's lvmlockd and commands as they come."""

import statistics
import time

from qemu.cluster import Cluster, Host, expect, expect_text
from qemu.fencing import signal
from qemu.guest import wait_for
from qemu.volume_group import (LUNS, REPLACE_SANLOCK, boot, create_group, expect_refusal, on_each,
                               share_a_group, start_group, succeeds)


def life_of_a_group(cluster: Cluster) -> str:
    alpha, beta = share_a_group(cluster, [], [])
    alpha.run("lvcreate -n one -L 8M shared; lvextend -L 16M shared/one")
    for command in "lvchange -ay", "lvchange -asy", "lvextend -L 32M", "lvremove -y":
        expect_refusal(beta, f"{command} shared/one")
    expect_text("held by host alpha", beta.run("journalctl -u lvmlockd"))

    alpha.run("lvchange -asy shared/one")
    beta.run("lvchange -asy shared/one")
    expect_refusal(alpha, "lvchange -aey shared/one")
    expect_refusal(beta, "lvchange -aey shared/one")
    alpha.run("lvchange -an shared/one")
    beta.run("lvchange -aey shared/one")
    expect_refusal(alpha, "lvchange -asy shared/one")
    expect_refusal(alpha, f"tenure run --image {LUNS[1]} --image-disk 1 -- true", "beta")

    beta.run("lvcreate -s -n copy -L 4M shared/one; lvremove -y shared/copy\n"
             "lvcreate -T -L 16M shared/pool; lvcreate -V 8M -n thin shared/pool\n"
             "lvrename shared one two")
    expect_refusal(alpha, "lvchange -ay shared/thin")
    beta.run("vgchange -an shared")
    alpha.run("tenure cordon alpha; lvextend -L 20M shared/two; lvremove -y shared/two")
    expect_refusal(alpha, "lvchange -ay shared/thin", "-221")
    alpha.run("tenure uncordon alpha")
    expect_refusal(alpha, "vgremove -y shared", "not stopped on other hosts")
    alpha.run("lvcreate -y -n three -L 4M shared")
    expect_refusal(beta, "lvchange -ay shared/three")

    beta.run("vgchange --lock-stop")
    alpha.run("vgchange -an shared")
    succeeds(alpha, "vgrename shared renamed")
    start_group(alpha, "renamed")
    alpha.run("lvchange -ay renamed/three; vgremove -y renamed")
    for host in alpha, beta:
        succeeds(host, "tenure leave")
        host.expect_no_reset()
    return "a group was created, converted, renamed and removed, and both hosts left"


# In each boot, tenured cannot start until lvmlocks.service has failed for want of it.
LATE_DAEMON = """
mkdir /etc/systemd/system/tenured.service.d
cat > /etc/systemd/system/tenured.service.d/late.conf <<END
[Service]
ExecStartPre=sh -c 'journalctl -b -u lvmlocks | grep -q "Start a lock manager"'
END
"""


def volumes_outlive_the_daemons(cluster: Cluster) -> str:
    alpha, beta = share_a_group(cluster, [], [])
    alpha.run("for name in one two three; do lvcreate -n $name -L 8M shared; done\n"
              "lvcreate -T -L 16M -V 8M -n thin shared/pool\n"
              "mkfs.ext4 -q /dev/shared/three; mount /dev/shared/three /mnt")
    for fault in ("systemctl kill -s KILL lvmlockd", "systemctl restart lvmlockd",
                  "systemctl kill -s KILL tenured", "systemctl reload tenured"):
        alpha.run(fault)
        time.sleep(5)
        expect_refusal(beta, "lvchange -ay shared/one")
        succeeds(alpha, "lvextend -L +4M shared/one")
    alpha.run("lvchange -an shared/one")
    beta.run("lvchange -ay shared/one")

    alpha.run("lvmlockctl --drop shared")
    time.sleep(5)
    expect_refusal(beta, "lvchange -ay shared/two")
    alpha.run("dmsetup remove shared-two")
    succeeds(beta, "lvchange -ay shared/two")

    alpha.run("systemctl stop lvmlockd")
    time.sleep(5)
    expect_refusal(beta, "lvchange -ay shared/three")
    alpha.run(LATE_DAEMON)
    reboots = []
    for host, other, volume in (alpha, beta, "three"), (beta, alpha, "one"):
        began = time.time()
        host.start("systemctl reboot")
        reboots.append(wait_for("the reboot", lambda: host.monitor.times_of("RESET", began),
                                400)[0] - began)
        succeeds(other, f"lvchange -ay shared/{volume}")
        host.wait_until_up()
        succeeds(host, f"lvcreate -y -n of-{host.name} -L 4M shared")  # The boot starts the group.
        expect_text("left the cluster", host.run("journalctl -b -1 -u tenured"))
        host.expect_no_reset()
    return f"a shutdown took {reboots[0]:.0f} s with a mounted volume, {reboots[1]:.0f} s without"


# Each confirmed change goes into a log that outlives a reset.
GROWER = r"""
while [ ! -e /run/stop ]; do
  name=$HOSTNAME-$((++n))
  lvcreate -y -n $name -L 4M shared || continue
  echo $name | dd of=/dev/shared/$name conv=sync oflag=direct status=none
  echo $name 4 >> /root/confirmed; sync /root/confirmed
  lvextend -L 8M shared/$name && echo $name 8 >> /root/confirmed; sync /root/confirmed
  lvchange -an shared/$name
done
"""

# It counts the activations in the volume itself, so that two at once would interleave.
CONTENDER = r"""
while [ ! -e /run/stop ]; do
  sleep 1
  lvchange -aey shared/hot || continue
  read -r _ turn _ < <(dd if=/dev/shared/hot count=1 iflag=direct status=none | tr -d '\0')
  for ((n = 0; n < 10; ++n)); do
    echo "$HOSTNAME $((turn + 1)) $EPOCHREALTIME" |
      dd of=/dev/shared/hot conv=sync,notrunc,nocreat oflag=direct status=none
    sleep 0.2
    [ -e /run/keep ] && n=0 && touch /run/kept
  done
  until lvchange -an shared/hot; do :; done
done
"""


def check_metadata(hosts: list[Host]) -> int:
    """Returns how many changes were confirmed. The first host activates every volume."""
    confirmed = [line.split() for log in on_each(hosts, "cat /root/confirmed")
                 for line in log.splitlines()]
    views = on_each(hosts, "vgck shared; lvs --noheadings --nosuffix --units m -o name,size")
    expect(len(set(views)) == 1 and "WARNING" not in views[0], f"the hosts see {views}")
    sizes = {name: float(size) for name, size in map(str.split, views[0].splitlines())}
    for name, size in confirmed:
        expect(sizes.get(name, 0) >= int(size), f"{name} had {size} MiB, and has {sizes.get(name)}")
    names = sorted({name for name, _ in confirmed})
    tags = hosts[0].run(f"vgchange -qq -aey shared; cd /dev/shared; head -qn1 {' '.join(names)}",
                        600)
    expect(tags.split() == names, f"the volumes {names} begin with {tags.split()}")
    return len(confirmed)


def volumes_through_a_reset_and_a_cut(cluster: Cluster) -> str:
    def count_changes(host: Host) -> int:
        return int(host.run("touch /root/confirmed; wc -l < /root/confirmed"))

    def await_progress(hosts: list[Host]) -> None:
        since, before = time.time(), [count_changes(host) for host in hosts]
        for host, count in zip(hosts, before):
            wait_for(f"{host.name}'s changes", lambda: count_changes(host) >= count + 4, 400)
        wait_for("the contested volume to move",
                 lambda: len({write.host for write in cluster.writes if write.after > since}) > 1,
                 400)

    hosts = share_a_group(cluster, [], [], [])
    start, extent = hosts[0].run(
        f"lvcreate -qq -n hot -L 4M shared {LUNS[1]}:0-0; lvchange -an shared/hot\n"
        f"pvs --noheadings --nosuffix --units b -o pe_start,pv_used {LUNS[1]}").split()
    expect(int(extent) == 4 << 20, "the volume is not at the start of the second LUN")
    cluster.watch_image(cluster.file("lun1"), int(start))
    for name, script in ("grower", GROWER), ("contender", CONTENDER):
        on_each(hosts, f"systemd-run -u {name} bash {cluster.share(name, script)}")
    await_progress(hosts)

    for host in hosts:
        host.stall(["c"])
    await_progress(hosts)

    on_each(hosts, "touch /run/keep")
    [victim] = wait_for("a host to keep the volume", lambda: [
        host for host in hosts if host.attempt("test -e /run/kept").status == 0], 400)
    survivors = [host for host in hosts if host is not victim]
    on_each(survivors, "rm /run/keep")
    began = time.time()
    signal(victim, "STOP", "tenured")
    reset = victim.wait_for_reset(began)
    taken = wait_for("the takeover", lambda: [write for write in cluster.writes if
                                              write.after > began and write.host != victim.name])[0]
    expect(taken.after > reset, f"reset at {reset}, and taken over by {taken}")
    expect(cluster.writes_of(victim)[-1].before > reset - 5, "the writer ended early")
    await_progress(survivors)

    for host in hosts:
        host.stall(["c"], False)
    victim.wait_until_up()
    start_group(victim)
    on_each(survivors, "touch /run/stop; while systemctl -q is-active grower contender; do sleep 1;"
                       " done; vgchange -an shared")
    succeeds(victim, "lvchange -ay shared/hot")
    changes = check_metadata([victim, *survivors])
    cluster.expect_no_interleaving()
    for host in survivors:
        host.expect_no_reset()
    return (f"{changes} changes and {cluster.writes[-1].generation} contested activations, one of "
            f"them {taken.after - reset:.1f} s after a reset that took {reset - began:.1f} s")


GUEST = """
<domain type='qemu'>
  <name>vm</name>
  <memory unit='MiB'>32</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os>
  <devices>
    <disk type='block'>
      <driver type='raw' cache='none'/><source dev='/dev/shared/vm'/><target dev='vda'/>
    </disk>
    <lease><lockspace>guests</lockspace><key>vm</key><target path='/tenure'/></lease>
  </devices>
</domain>
"""

START_LIBVIRT = """
ip link set eth0 up
echo 'lock_manager = "sanlock"' >> /etc/libvirt/qemu.conf
echo 'auth_tcp = "none"' >> /etc/libvirt/libvirtd.conf
systemctl stop libvirtd; systemctl start libvirtd-tcp.socket libvirtd
"""


def guest_on_a_volume(cluster: Cluster) -> str:
    def cable(near: str, far: str) -> list[str]:
        return ["-m", "1536", "-device", "virtio-net-pci,netdev=cable,mac=52:54:00:00:00:0" + near,
                "-netdev", f"dgram,id=cable,local.type=unix,local.path={cluster.file(near)},"
                           f"remote.type=unix,remote.path={cluster.file(far)}"]

    hosts = alpha, beta = share_a_group(cluster, cable("1", "2"), cable("2", "1"))
    for number, host in enumerate(hosts, 1):
        host.run("ip link set $(basename /sys/class/net/e*) name eth0\n"
                 f"ip address add 10.0.0.{number}/24 dev eth0")
    on_each(hosts, START_LIBVIRT)
    definition, use = cluster.share("vm.xml", GUEST), "tenure run --image /dev/shared/vm -- true"
    alpha.run(f"lvcreate -n vm -L 8M shared; {use}; virsh create {definition}", 600)
    alpha.run("lvextend -L 16M shared/vm")
    expect_refusal(beta, "lvchange -asy shared/vm")

    for host in hosts:
        host.run("lvchange -asy shared/vm")
    expect_refusal(beta, use, "held by host alpha")
    expect_refusal(beta, f"virsh create {definition}", "held by host alpha")
    alpha.run("virsh migrate --live vm qemu+tcp://10.0.0.2/system tcp://10.0.0.2", 600)
    alpha.run("lvchange -an shared/vm")
    expect_refusal(alpha, "lvchange -aey shared/vm")
    expect_text("running", beta.run("lvchange -aey shared/vm; virsh domstate vm"))
    expect_refusal(alpha, "lvchange -asy shared/vm")
    beta.run("virsh destroy vm; lvchange -an shared/vm")
    alpha.run("lvchange -ay shared/vm; tenure run --wait 30 --image /dev/shared/vm -- true")
    for host in hosts:
        host.expect_no_reset()
    return "a guest started on an exclusive volume, migrated on a shared one, and kept rivals out"


TIMED = {"lvcreate": "lvcreate -y -n v$n -L 4M shared", "lvchange -an": "lvchange -an shared/v$n",
         "lvchange -ay": "lvchange -ay shared/v$n",
         "-an with no locks": "lvchange --lockopt skiplv,skipvg -an shared/v$n",
         "-ay with no locks": "lvchange --lockopt skiplv,skipvg -ay shared/v$n"}


def time_commands(host: Host) -> dict[str, list[float]]:
    """In milliseconds."""
    times = {name: [int(us) / 1000 for us in host.run(
        "for n in $(seq 10); do began=${EPOCHREALTIME/.}\n"
        f"{command} -qq 2>/run/said || {{ cat /run/said; exit 1; }}\n"
        "echo $((${EPOCHREALTIME/.} - began)); done", 600).split()]
        for name, command in TIMED.items()}
    host.run("lvremove -y shared")
    return times


def lvm_beside_sanlock(cluster: Cluster) -> str:
    """Two hosts take turns, each with a lock manager and a LUN of its own."""
    hosts = alpha, beta = boot(cluster, [], [])
    alpha.run(REPLACE_SANLOCK, 600)
    alpha.wait_until_joined()
    beta.run("echo 'local { host_id = 1 }' >> /etc/lvm/lvmlocal.conf\n"
             "systemd-run -p Type=forking sanlock daemon -w 0 -U root -G root")
    succeeds(beta, "sanlock client status && systemctl start lvmlockd")
    figures = {}
    for host, lun in zip(hosts, LUNS):
        host.run(f"sed -i 's,a|[^|]*|,a|{lun}|,' /etc/lvm/lvmlocal.conf")
        began = time.time()
        create_group([host], [lun])
        figures[host] = f"vgcreate {time.time() - began:.1f} s"
    rounds = [{host: time_commands(host) for host in hosts} for _ in range(3)]
    for host in hosts:
        for name in TIMED:
            medians = (f"{statistics.median(times[host][name]):.0f}" for times in rounds)
            figures[host] += f", {name} {'/'.join(medians)} ms"
    return f"Tenure: {figures[alpha]}. sanlock: {figures[beta]}"


STORIES = [life_of_a_group, volumes_outlive_the_daemons, volumes_through_a_reset_and_a_cut,
           guest_on_a_volume, lvm_beside_sanlock]
