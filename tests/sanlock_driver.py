"""Calls the libvirt library as libvirt's sanlock driver does, with no libvirt."""

import ctypes
import os
from ctypes import POINTER, byref, c_char, c_char_p, c_int, c_uint32, c_uint64

SHARED = 0x4


class Resource(ctypes.Structure):
    _fields_ = [("lockspace", c_char * 48), ("name", c_char * 48), ("lver", c_uint64),
                ("data64", c_uint64), ("data32", c_uint32), ("unused", c_uint32),
                ("flags", c_uint32), ("num_disks", c_uint32), ("path", c_char * 1024),
                ("offset", c_uint64), ("padding", c_uint64)]


def resource(key, path="/tenure/image-disk-0", flags=0, lockspace="guests"):
    return Resource(lockspace=lockspace.encode(), name=key.encode(), flags=flags, num_disks=1,
                    path=os.fsencode(path))


class Lockspace(ctypes.Structure):
    _fields_ = [("name", c_char * 48), ("host_id", c_uint64), ("flags", c_uint32),
                ("padding", c_uint32), ("path", c_char * 1024), ("offset", c_uint64),
                ("more_padding", c_uint64)]


class Refused(Exception):
    pass


def load(path):
    library = ctypes.CDLL(str(path))
    library.sanlock_strerror.restype = c_char_p
    return library


def check(library, result):
    if result < 0:
        raise Refused(library.sanlock_strerror(result).decode())
    return result


class Guest:
    """One QEMU, as its libvirtd sees it."""

    def __init__(self, library, socket, process, resources, state=None):
        self.process = process
        self.resources = list(resources)
        self.state = state
        self._library = library
        self._socket = socket

    def _call(self, name, *arguments):
        os.environ["TENURE_SOCKET"] = str(self._socket)
        try:
            return check(self._library, getattr(self._library, f"sanlock_{name}")(*arguments))
        finally:
            del os.environ["TENURE_SOCKET"]

    def _registered(self):
        return self._library.sanlock_inquire(-1, self.process.pid, 0, byref(c_int()), None) >= 0

    @staticmethod
    def _list(resources):
        return (POINTER(Resource) * max(8, len(resources)))(*map(ctypes.pointer, resources))

    def _acquire(self, resources, state=None):
        if not self._registered():
            return
        if state:
            self._call("state_to_args", state, byref(c_int()), byref(ctypes.c_void_p()))
        self._call("acquire", -1, self.process.pid, 0, len(resources), self._list(resources), None)

    def _inquire(self):
        assert self._registered()
        return self.list()

    def list(self):
        count, state = c_int(), c_char_p()
        self._call("inquire", -1, self.process.pid, 0, byref(count), byref(state))
        return count.value, state.value

    def resume(self):
        self._acquire(self.resources, self.state)
        self.state = None

    def pause(self):
        self.state = None
        count, self.state = self._inquire()
        self._call("release", -1, self.process.pid, 0, count, self._list(self.resources))

    def migration_state(self):
        return self._inquire()[1]

    def attach(self, added, *naming):
        self._acquire([added, *naming])
        self.resources.append(added)

    def detach(self, *removed):
        assert self._registered()
        self.release(*removed)

    def release(self, *removed):
        self._call("release", -1, self.process.pid, 0, len(removed), self._list(removed))
        for each in removed:
            self.resources.remove(each)

    def destroy(self):
        self.process.kill()
        self.process.wait()
