"""A process that calls the sanlock library as lvmlockd does, on a made-up sysfs and no LVM."""

import ctypes
import json
import os
import subprocess
import sys
from ctypes import POINTER, byref, c_int, c_uint32, c_uint64

from sanlock_driver import SHARED, Lockspace, Resource, load

MIB = 1 << 20
SIZES = 0x110  # Sectors of 512 bytes, and slots of 1 MiB.
PERSISTENT, ORPHAN_ONLY, NO_WAIT, RENAME = 0x8, 0x4, 0x8, 0x2
SLOTS = {"GLLK": 65, "VGLK": 66}
FIRST_SLOT = 67


class Member(ctypes.Structure):
    _fields_ = [("host_id", c_uint64), ("unused", c_uint32 * 5), ("flags", c_uint32)]


class Calls:
    def __init__(self, library):
        self.library = load(library)

    @staticmethod
    def path(group):
        return f"{os.environ['TENURE_LIBVIRT_ROOT']}/dev/mapper/{group}-lvmlock".encode()

    def lockspace(self, group):
        return Lockspace(f"lvm_{group}".encode(), 1, SIZES, path=self.path(group))

    def resource(self, group, name, mode="ex", slot=None):
        return Resource(f"lvm_{group}".encode(), name.encode(), num_disks=1, path=self.path(group),
                        flags=SIZES | PERSISTENT | (SHARED if mode == "sh" else 0),
                        offset=(slot or SLOTS.get(name, FIRST_SLOT)) * MIB)

    @staticmethod
    def listed(*resources):
        return (POINTER(Resource) * len(resources))(*map(ctypes.pointer, resources))

    def version(self, _):
        return self.library.sanlock_version(0, byref(c_uint32()), byref(c_uint32()))

    def create(self, group):
        return self.library.sanlock_write_lockspace(byref(self.lockspace(group)), 0, 0, 0)

    def write(self, group, slot, name):
        return self.library.sanlock_write_resource(byref(self.resource(group, name, slot=slot)),
                                                   0, 0, 0)

    def read(self, group, slot):
        found = self.resource(group, "", slot=slot)
        return self.library.sanlock_read_resource(byref(found), 0) or found.name.decode()

    def start(self, group):
        sock, lockspace = self.library.sanlock_register(), self.lockspace(group)
        found = Lockspace(path=self.path(group))
        result = (min(sock, 0) or
                  self.library.sanlock_killpath(sock, 0, b"/sbin/lvmlockctl", b"--kill vg") or
                  self.library.sanlock_restrict(sock, 2) or
                  self.library.sanlock_read_lockspace(byref(found), 0, byref(c_uint32())))
        assert result or found.flags == SIZES
        return (result or self.library.sanlock_add_lockspace_timeout(byref(lockspace), 0, 0) or
                self.library.sanlock_set_config(lockspace.name, 0, 4, None))

    def stop(self, group):
        return self.library.sanlock_rem_lockspace(byref(self.lockspace(group)), 0)

    def started(self, _):
        found, count = POINTER(Lockspace)(), c_int()
        return (self.library.sanlock_get_lockspaces(byref(found), byref(count), 0) or
                [found[n].name.decode() for n in range(count.value)])

    def others(self, group):
        found, count = POINTER(Member)(), c_int()
        assert self.library.sanlock_get_hosts(self.lockspace(group).name, c_uint64(0),
                                              byref(found), byref(count), 0) == 0
        live = [host.host_id for host in found[:count.value] if host.flags == 3]
        assert live.count(1) == 1
        return len(live) - 1

    def lock(self, group, name, mode, slot=None, flags=0):
        return self.library.sanlock_acquire(
            3, -1, NO_WAIT | flags, 1, self.listed(self.resource(group, name, mode, slot)), None)

    def adopt(self, group, name, mode):
        return self.lock(group, name, mode, flags=ORPHAN_ONLY)

    def convert(self, group, name, mode):
        return self.library.sanlock_convert(3, -1, NO_WAIT, byref(self.resource(group, name, mode)))

    def unlock(self, group, *names):
        """A second name replaces the first."""
        resources = self.listed(*(self.resource(group, name) for name in names))
        return self.library.sanlock_release(3, -1, RENAME * (len(names) - 1), len(names), resources)


class Lvmlockd:
    """Each method of Calls is made in its process."""

    def __init__(self, host, library):
        self.process = host.cluster.start(sys.executable, __file__, library,
                                          env=host.environment, stdin=subprocess.PIPE,
                                          stdout=subprocess.PIPE)

    def send(self, call, *arguments, group="vg"):
        print(json.dumps([call, group, *arguments]), file=self.process.stdin, flush=True)

    def __getattr__(self, call):
        def make(*arguments, **group):
            self.send(call, *arguments, **group)
            return json.loads(self.process.stdout.readline())
        return make

    def kill(self):
        self.process.kill()
        self.process.wait()


if __name__ == "__main__":
    calls = Calls(sys.argv[1])
    for line in sys.stdin:
        call, *arguments = json.loads(line)
        print(json.dumps(getattr(calls, call)(*arguments)), flush=True)
