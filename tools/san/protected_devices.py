"""Devices that protected_devices lists, under the package's udev rule, multipath and LVM."""

import json
import time

from qemu.cluster import I6300ESB, Host, expect, expect_text
from qemu.guest import Guest, wait_for
from qemu.open_bugs import open_bug
from san.rig import ISCSI, SETTINGS, San

LUN = ISCSI.device("image")
PATHS = f"$(ls /sys/block/$(basename $(realpath {LUN}))/slaves | sed 's|^|/dev/|')"
DD = "dd if=/dev/urandom seek=60000 count=1 oflag=direct status=none of="
ONE_SESSION = "iscsiadm --mode node --portal 10.0.1.1 --targetname iqn.2027-01.test:array0"


def protect(host: Host, *patterns: str) -> None:
    host.run(f"sed -i 's|^#\\?protected_devices = .*|protected_devices = {json.dumps(patterns)}|' "
             + SETTINGS)


def flags(host: Guest, devices: str) -> str:
    """A digit for each."""
    return "".join(host.run(f"udevadm settle; blockdev --getro {devices}").split())


def expect_flags(host: Guest, devices: str, wanted: str) -> None:
    found = flags(host, devices)
    expect(found == wanted, f"{devices} on {host.name} have the flags {found}, and not {wanted}")


def await_flags(host: Host, devices: str, wanted: str) -> None:
    wait_for(f"the flags {wanted} on {devices}", lambda: flags(host, devices) == wanted)


def under_lease(host: Host, device: str, script: str) -> None:
    host.run(f"tenure run --image {device} --wait 120 -- sh -ec '{script}'", 300)


def hold(host: Host, device: str) -> None:
    """The unit `writer` fails at the first write that does."""
    host.run(f"systemd-run -Gu writer tenure run --image {device} --wait 120 -- sh -ec "
             f"'while :; do {DD}{device}; touch /run/written; sleep 0.2; done'")
    expect_writer(host)


def expect_writer(host: Host) -> None:
    host.run("udevadm settle; rm -f /run/written")
    wait_for("a write", lambda: host.attempt("test -e /run/written").status == 0)
    host.run("systemctl is-active writer")


def contents(san: San) -> str:
    return san.array.run("dd if=/dev/mapper/image bs=1M iflag=direct status=none | cksum")


def protected_lun(san: San) -> str:
    alpha, beta = san.boot(ISCSI)
    san.stop_watching()
    for host in alpha, beta:
        protect(host, ISCSI.stem + "*")  # It covers the lock disks too.
    san.join_all()
    for host in alpha, beta:
        await_flags(host, f"{LUN} {PATHS}", "111")
        expect_flags(host, " ".join(san.disks), "000")

    part = LUN + "-part1"
    under_lease(alpha, LUN, f"echo ,16M | sfdisk --no-reread --no-tell-kernel {LUN}; "
                            f"kpartx -as -p -part {LUN}; mkfs.ext4 -q {part}")
    beta.run(f"blockdev --flushbufs {LUN}; kpartx -as -p -part {LUN}")
    before = contents(san)
    for host in alpha, beta:
        await_flags(host, f"{LUN} {PATHS} {part}", "1111")
        for script in (DD + LUN, DD + part, f"mkfs.ext4 -F {part}", f"mount -w {part} /mnt",
                       f"for path in {PATHS}; do ! {DD}$path || exit 0; done; false"):
            expect(host.attempt(script).status != 0, f"{host.name} could run: {script}")
        expect_text("ok: only a lease can make 1 device", host.findings("protected-devices"))
    alpha.run(f"! udevadm test /sys/class/block/$(basename $(realpath {LUN})) 2>&1 "
              "| grep -i 'inotify watch: enabled'")

    beta.run(f"echo '{part} /mnt ext4 _netdev,nofail 0 0' >> /etc/fstab\n"
             "systemctl disable --now tenured")
    since = time.time()
    beta.start("systemctl reboot")
    wait_for("the reboot", lambda: beta.monitor.times_of("RESET", since))
    beta.wait_until_up()
    wait_for("the mount", lambda: beta.attempt("findmnt /mnt").status == 0)
    expect(beta.run("findmnt -no OPTIONS /mnt").startswith("ro"), "fstab's mount is writable")
    san.wait_for_paths(beta)
    await_flags(beta, f"{LUN} {PATHS} {part}", "1111")
    beta.run("umount /mnt")
    expect(contents(san) == before, "the LUN has been written")
    return "a LUN, its paths and its partition are read-only from boot"


def boot_with_a_read_only_map(san: San) -> Host:
    """multipathd loads it so, as it adds a path that has the flag."""
    [alpha] = san.boot(ISCSI, hosts=1)
    san.stop_watching()
    protect(alpha, LUN)
    alpha.join()
    await_flags(alpha, f"{LUN} {PATHS}", "111")
    alpha.run(f"set -- {PATHS}; multipathd del path $1; multipathd add path $1")
    return alpha


def set_a_path_offline(host: Host) -> str:
    """Returns the file of its state."""
    state = host.run(f"set -- {PATHS}; echo /sys/block/${{2#/dev/}}/device/state").strip()
    host.run(f"udevadm settle; echo offline > {state}")
    return state


@open_bug("Operation not permitted")
def read_only_map_with_an_offline_path(san: San) -> str:
    alpha = boot_with_a_read_only_map(san)
    set_a_path_offline(alpha)
    under_lease(alpha, LUN, DD + LUN)
    return "its holder writes it"


def protected_lun_under_its_holder(san: San) -> str:
    alpha = boot_with_a_read_only_map(san)
    alpha.run("udevadm settle")
    under_lease(alpha, LUN, f"{DD}{LUN}; multipathd reload map {LUN.split('/')[-1]}; {DD}{LUN}")
    await_flags(alpha, f"{LUN} {PATHS}", "111")
    state = set_a_path_offline(alpha)
    hold(alpha, LUN)
    alpha.run(f"echo running > {state}")
    await_flags(alpha, f"{LUN} {PATHS}", "000")
    for script in (f"{ONE_SESSION} --logout; {ONE_SESSION} --login", "multipathd reconfigure",
                   "udevadm trigger -s block", "systemctl restart multipathd",
                   "systemctl reload tenured", "systemctl kill -s KILL --kill-whom main tenured"):
        alpha.run(script)
        san.wait_for_paths(alpha)
        alpha.wait_until_joined()
        expect_writer(alpha)
    alpha.run("systemctl stop writer")
    await_flags(alpha, f"{LUN} {PATHS}", "111")
    alpha.expect_no_reset()
    return "no write of its holder's fails, whatever its paths and the daemons do"


def protected_volumes(san: San) -> str:
    [alpha] = san.boot(ISCSI, hosts=1)
    san.stop_watching()
    alpha.run(f"vgcreate my-guests {LUN}; lvcreate -qy -L 8M -n running my-guests")
    alpha.join()
    running = "/dev/my-guests/running"
    alpha.run(f"systemd-run -u unleased sh -c 'exec sleep 1d 3<>{running}'")
    protect(alpha, "/dev/my-guests/*", "/dev/mapper/my--guests-*", LUN)
    alpha.run("systemctl reload tenured; tenure-protect")
    expect_flags(alpha, f"{running} {LUN} {PATHS}", "0000")
    expect_text("has /dev/dm-", alpha.findings("protected-devices"))
    alpha.run("systemctl stop unleased")
    await_flags(alpha, running, "1")

    alpha.run("lvcreate -qy -L 32M -n plain my-guests\n"
              "lvcreate -qy -L 8M --poolmetadataspare n --thinpool pool my-guests\n"
              "lvcreate -qy -V 32M --thinpool pool -n thin my-guests", 400)
    for volume in "/dev/my-guests/plain", "/dev/my-guests/thin":
        await_flags(alpha, volume, "1")
        expect(alpha.attempt(DD + volume).status != 0, f"{volume} was written with no lease")
        # No settling: a script may write as soon as the command returns.
        expect(alpha.run(f"lvchange -an {volume}; lvchange -ay {volume}; blockdev --getro {volume}")
               == "1\n", f"{volume} was writable after its activation")
        hold(alpha, volume)
        size = "-L 4M" if volume.endswith("plain") else "-kn"
        alpha.run(f"lvextend -L +4M {volume}; lvchange --refresh {volume}\n"
                  f"lvcreate -qy -s {size} -n copy {volume}", 400)
        expect_writer(alpha)
        await_flags(alpha, "/dev/my-guests/copy", "1")
        alpha.run("lvremove -qy my-guests/copy")
        expect_writer(alpha)
        alpha.run("systemctl stop writer")
        await_flags(alpha, volume, "1")
    expect_flags(alpha, "/dev/mapper/my--guests-pool[-_]t*", "000")

    protect(alpha)
    alpha.run("systemctl reload tenured")
    await_flags(alpha, f"{running} /dev/my-guests/plain /dev/my-guests/thin", "000")
    return "plain and thin volumes are made, grown and copied, and only their holder writes them"


def boot_with_a_group(san: San, group: str) -> Host:
    [alpha] = san.boot(ISCSI, hosts=1)
    san.stop_watching()
    protect(alpha, f"/dev/{group}/*")
    alpha.run(f"vgcreate {group} {LUN}; lvcreate -qy -L 8M -n vm {group}")
    alpha.join()
    await_flags(alpha, f"/dev/{group}/vm", "1")
    return alpha


def protected_group_makes_thin_pools(san: San) -> str:
    """K761, and K763: LVM reserves that word only in a volume's name."""
    alpha = boot_with_a_group(san, "vg_vdata")
    for _ in range(12):
        alpha.run("lvcreate -qy -L 8M --thinpool pool vg_vdata; lvremove -qy vg_vdata/pool\n"
                  "udevadm settle", 400)
    return "its volume is protected, and each first thin pool was made"


def protected_volume_is_added_again(san: San) -> str:
    """K726."""
    alpha = boot_with_a_group(san, "guests")
    volume = "/dev/guests/vm"
    under_lease(alpha, volume, f"{DD.replace('60000', '1')}{volume}; lvchange -an {volume}; "
                               f"lvchange -ay {volume}; {DD.replace('60000', '1')}{volume}")
    await_flags(alpha, volume, "1")
    return "its holder writes it"


def boot_with_a_guests_swap(san: San) -> Host:
    alpha = boot_with_a_group(san, "guests")
    under_lease(alpha, "/dev/guests/vm", "mkswap -L swap /dev/guests/vm")
    alpha.run("udevadm settle; lvchange -an guests/vm; lvchange -ay guests/vm")
    return alpha


def protected_swap_in_fstab(san: San) -> str:
    """K728."""
    alpha = boot_with_a_guests_swap(san)
    alpha.run("echo 'LABEL=swap none swap x-systemd.device-timeout=5 0 0' >> /etc/fstab\n"
              "systemctl daemon-reload")
    alpha.attempt("systemctl start 'dev-disk-by\\x2dlabel-swap.swap'")
    expect("/dev/dm-" not in alpha.run("cat /proc/swaps"), "systemd has turned a guest's swap on")
    alpha.run("swapon /dev/guests/vm")
    expect_text("problem: this host swaps to /dev/dm-", alpha.findings("protected-devices"))
    return "systemd does not turn it on, and the doctor fails if somebody has"


@open_bug("swaps to it")
def protected_swap_by_hand(san: San) -> str:
    alpha = boot_with_a_guests_swap(san)
    expect(alpha.attempt("swapon /dev/guests/vm").status != 0, "a host with no lease swaps to it")
    return "swapon is refused"


def protected_in_the_initramfs(san: San) -> str:
    """A host that has only the initramfs of one with the package must have the flag."""
    def drive(name: str) -> list[str]:
        file = san.file(name)
        with open(file, "ab") as disk:
            disk.truncate(64 << 20)
        return ["-drive", f"file={file},format=raw,if=none,id={name},file.locking=off",
                "-device", f"virtio-blk-pci,drive={name},serial={name}"]

    drives = [*I6300ESB, *drive("guest"), *drive("other")]
    guest, other = "/dev/disk/by-id/virtio-guest", "/dev/disk/by-id/virtio-other"
    [alpha] = san.boot(ISCSI, hosts=1, options=drives)
    protect(alpha, "/dev/disk/by-label/root")
    expect_text("which the system is on", alpha.attempt("tenure-protect --check-initramfs").output)
    protect(alpha, "/dev/disk/by-id/virtio-gu*")
    size = int(alpha.run(f"mkinitramfs -o /tmp/initrd >/dev/null 2>&1\n"
                         f"cp /tmp/initrd {other}; sync; stat -c %s /tmp/initrd", 1200))
    san.file("initrd").write_bytes(san.file("other").read_bytes()[:size])
    bare = san.boot_bare_host(san.file("initrd"), drives)
    bare.run("! which tenure-protect")
    expect_flags(bare, f"{guest} {other}", "10")
    return "the initramfs sets the flag, unless the system itself is listed"


STORIES = [protected_lun, protected_lun_under_its_holder, read_only_map_with_an_offline_path,
           protected_volumes, protected_group_makes_thin_pools, protected_volume_is_added_again,
           protected_swap_in_fstab, protected_swap_by_hand, protected_in_the_initramfs]
