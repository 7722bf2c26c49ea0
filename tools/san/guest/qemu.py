"""Usage: qemu.py FOLDER IMAGE [STATE]

Stands in for a guest's QEMU and for its libvirtd, with the tenure-libvirt package that is unpacked
in FOLDER. It starts, or arrives with the STATE of a migration, and then tags the image.
SIGUSR1 begins a migration, and leaves its state in /run/state. SIGUSR2 is the switch.
One that arrives asks for its leases only at its first SIGUSR2.
"""

import ctypes
import fcntl
import mmap
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

STATUS = """<domstatus state='{state}' pid='{pid}'><job async='{job}'/><domain><name>vm</name>
  <uuid>00000000-0000-4000-8000-000000000001</uuid><devices>
  <lease><lockspace>guests</lockspace><key>vm</key><target path='/tenure'/></lease>
  <disk type='file'><driver type='raw' cache='none'/><source file='{image}'/></disk>
</devices></domain></domstatus>"""
LEASE = struct.pack("48s48s28xI1024s16x", b"guests", b"vm", 1, b"/tenure")
RUN = Path("/run/libvirt/qemu")


class Guest:
    def __init__(self, package: Path, image: str) -> None:
        self._guard = package / "usr/lib/libvirt/tenure-libvirt-guard"
        self._library = ctypes.CDLL(str(next(package.glob("**/libsanlock_client.so.1"))))
        self._library.sanlock_strerror.restype = ctypes.c_char_p
        self._leases = (ctypes.c_char_p * 8)(LEASE)
        self._image = image
        self._file = os.open(image, os.O_RDWR | os.O_DIRECT | os.O_DSYNC)
        self._stopped = threading.Event()
        self._writer = threading.Thread(target=self._write)

    def launch(self, state: bytes) -> None:
        self._save("paused", "migration in" if state else "start")
        self._call("register")
        if state:
            self._call("state_to_args", state, ctypes.byref(ctypes.c_int()),
                       ctypes.byref(ctypes.c_void_p()))
        Path("/run/launched").touch()
        if state:
            signal.sigwait([signal.SIGUSR2])
        self._call("acquire", -1, os.getpid(), 0, 1, self._leases, None)
        self._save("running", "none")
        self._lock(fcntl.F_RDLCK)
        self._writer.start()

    def begin_migration(self) -> None:
        subprocess.run([self._guard, "leave", "vm"], input=bytes(2), check=True)
        Path("/run/state").write_bytes(self._inquire()[1])

    def switch(self) -> None:
        """libvirt makes its offers before QEMU's last write has ended."""
        self._stopped.set()
        self._call("release", -1, os.getpid(), 0, self._inquire()[0], self._leases)
        self._writer.join()
        self._lock(fcntl.F_UNLCK)

    def _write(self) -> None:
        generation = int(self._inquire()[1].rpartition(b"=")[2])
        sector = mmap.mmap(-1, 512)
        while not self._stopped.wait(0.1):
            sector[:] = f"{socket.gethostname()} {generation} {time.time()}".encode().ljust(512)
            try:
                os.pwrite(self._file, sector, 0)
            except OSError:
                Path("/run/failed").touch()

    def _inquire(self) -> tuple[int, bytes]:
        count, state = ctypes.c_int(), ctypes.c_char_p()
        for wanted in None, ctypes.byref(state):
            self._call("inquire", -1, os.getpid(), 0, ctypes.byref(count), wanted)
        return count.value, state.value or b""

    def _call(self, name: str, *arguments: object) -> None:
        if (result := getattr(self._library, f"sanlock_{name}")(*arguments)) < 0:
            raise RuntimeError(self._library.sanlock_strerror(result))

    def _lock(self, kind: int) -> None:
        fcntl.fcntl(self._file, fcntl.F_OFD_SETLK, struct.pack("hhqqq", kind, 0, 101, 1, 0))

    def _save(self, state: str, job: str) -> None:
        RUN.mkdir(parents=True, exist_ok=True)
        (RUN / "vm.pid").write_text(str(os.getpid()))
        (RUN / "vm.xml").write_text(
            STATUS.format(state=state, job=job, pid=os.getpid(), image=self._image))


if __name__ == "__main__":
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
    guest = Guest(Path(sys.argv[1]), sys.argv[2])
    guest.launch("".join(sys.argv[3:]).encode())
    signal.sigwait([signal.SIGUSR1])
    guest.begin_migration()
    signal.sigwait([signal.SIGUSR2])
    guest.switch()
    signal.pause()
