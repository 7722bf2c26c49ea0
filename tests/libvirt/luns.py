"""Shared block devices. Each host has a loop device of its own, and so its own page cache."""

import os
import subprocess

from images import boot_sector
from lab import wait_until


class Lun:
    """Two links in each host's /dev lead to it, as multipath's and udev's do."""

    def __init__(self, folder, hosts, name, size=16 << 20, target=None):
        """With a `target`, sysfs shows it as a LUN of that iSCSI target."""
        self.path = f"/dev/mapper/{name}"
        self.other_path = f"/dev/disk/by-id/wwn-{name}"
        self.boot_sector = boot_sector(folder)
        self._file = folder / f"{name}.lun"
        self._file.write_bytes(self.boot_sector)
        os.truncate(self._file, size)
        self._name = name
        self._target = target
        self._open = []
        self._devices = {host: self.reach_by_a_new_device(host) for host in hosts}

    def reach_by_a_new_device(self, host):
        """The device stays open, as udev or multipath may keep it, and goes when it is closed."""
        attach = ["losetup", "--find", "--show", self._file]
        node = subprocess.check_output(attach, text=True).strip()
        # The number keeps a flag that its last user left, as a daemon does that is killed.
        subprocess.run(["blockdev", "--setrw", node], check=True)
        device = os.open(node, os.O_RDONLY)
        self._open.append(device)
        subprocess.run(["losetup", "--detach", node], check=True)
        number = os.fstat(device).st_rdev
        session = f"/run/sys/{number}/session1"
        host.shell(f"""
            mknod -m 666 {node} b {os.major(number)} {os.minor(number)}
            mkdir -p /dev/mapper /dev/disk/by-id
            mkdir -p {session}/target/lun {session}/iscsi_session/session1
            ln -sf {node} {self.path}
            ln -sf {node} {self.other_path}
            echo naa.{self._name} >{session}/target/lun/wwid
            echo running >{session}/target/lun/state
            echo {self._target or ""} >{session}/iscsi_session/session1/targetname
            mount -t tmpfs none /sys/block/{os.path.basename(node)}/
            ln -s {session}/target/lun /sys/block/{os.path.basename(node)}/device""")
        return device

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for device in self._open:
            os.close(device)

    def descriptor(self, host):
        return self._devices[host]

    def add_volume(self, hosts, name):
        """A LUN of its own, which sysfs shows as a logical volume on this one."""
        volume = Lun(self._file.parent, hosts, name)
        for host in hosts:
            above, below = (f"/sys/dev/block/{os.major(number)}:{os.minor(number)}" for number in
                            (os.fstat(lun.descriptor(host)).st_rdev for lun in (volume, self)))
            host.shell(f"""
                cd {above}/ && rm device && mkdir dm slaves
                echo LVM-{name} >dm/uuid
                ln -s {below} slaves/lun""")
        return volume

    def read(self, host, offset):
        """A sector, through that host's cache."""
        return os.pread(self._devices[host], 512, offset)

    def write(self, host, offset, data):
        device = os.open(f"/proc/self/fd/{self._devices[host]}", os.O_WRONLY | os.O_SYNC)
        try:
            os.pwrite(device, data, offset)
        finally:
            os.close(device)

    def sectors_written(self, host):
        os.fsync(self._devices[host])
        number = os.fstat(self._devices[host]).st_rdev
        with open(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/stat") as counts:
            return int(counts.read().split()[6])

    def outdate(self, reader, writer, offset, old, new):
        """Leaves `old` in the reader's cache, and `new` on the LUN. The hosts share a kernel, and
        any daemon on it may drop every device's pages meanwhile."""
        def is_stale():
            self.write(writer, offset, old)
            os.posix_fadvise(self._devices[reader], 0, 0, os.POSIX_FADV_DONTNEED)
            cached = self.read(reader, offset)
            self.write(writer, offset, new)
            return cached.startswith(old) and self.read(reader, offset) == cached

        wait_until(is_stale, "a stale page")

    def disk(self, target="vda", extra="", path=None, cache="cache='none'"):
        return (f"<disk type='block'><driver name='qemu' type='raw' {cache}/>"
                f"<source dev='{path or self.path}'/><target dev='{target}'/>{extra}</disk>")
