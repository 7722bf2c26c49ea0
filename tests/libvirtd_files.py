"""The files that libvirtd keeps, and processes in its QEMUs' place. There is no libvirt."""

import contextlib
import hashlib
import os
import subprocess
import sys
import uuid
from xml.sax.saxutils import escape

from sanlock_driver import resource
from small_cluster import PATIENCE, RawClient

# As on a server that squashes root, whose files are QEMU's user's.
SQUASHED = "/usr/bin/setpriv", "--bounding-set", "-dac_override,-dac_read_search"
QEMUS_USER = 64055
QUOTES = {"'": "&apos;", '"': "&quot;"}
# It is libvirtd's child until it has registered. Then it opens, locks and closes images, by line.
CHILD = """
import ctypes, fcntl, os, struct, sys, threading
input()
if sys.argv[1]:
    library = ctypes.CDLL(sys.argv[1])
    if library.sanlock_register() < 0:
        sys.exit("Failed to open socket to sanlock daemon")
print("started", flush=True)
images = {}
for line in map(str.strip, sys.stdin):
    if line == "park":  # Until the next line, it looks like a QEMU whose processor is stopped.
        resumed = threading.Event()
        (cpu := threading.Thread(target=resumed.wait, daemon=True)).start()
        with open(f"/proc/self/task/{cpu.native_id}/comm", "w") as name:
            name.write("CPU 0/KVM")
        print("done", flush=True)
        ctypes.CDLL(None).ppoll(ctypes.create_string_buffer(struct.pack("ihh", 0, 1, 0)), 1, 0, 0)
        resumed.set()
        input()
    elif line.startswith("F_"):
        call, kind, image = line.split(" ", 2)
        fcntl.fcntl(images[image], getattr(fcntl, call),
                    struct.pack("hhqqq", getattr(fcntl, kind), 0, 101, 1, 0))
    elif images.pop(line, None) is None:
        images[line] = open(line.removesuffix(" rb"), "rb" if line.endswith(" rb") else "r+b")
    print("done", flush=True)
"""
# It asks for a permit as the preloaded library does, and otherwise acts as the guard would.
ASKER = """
import os, socket, subprocess, sys
guard, kind, subject, guest = [*sys.argv[1:], ""][:4]
listener, asker = (socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) for _ in range(2))
listener.bind("")
listener.listen()
subprocess.Popen([guard, "permits", str(os.getpid())], stdin=listener, stdout=listener)
asker.connect(listener.getsockname())
text = b"".join(iter(lambda: os.read(0, 1), bytes(1)))
asker.send(bytes(1).join([kind.encode(), subject.encode(), text, b"call", guest.encode(), b""]))
refusal = asker.recv(8192)[:-1]
os.write(1, refusal or bytes(1))
if not refusal and os.read(0, 1):
    asker.send(bytes(1))
"""


def lease(key):
    return (f"<lease><lockspace>guests</lockspace><key>{escape(key)}</key>"
            "<target path='/tenure/image-disk-0'/></lease>")


def disk(path, extra=""):
    return f"<disk type='file'><source file='{path}'/><target dev='vda'/>{extra}</disk>"


def as_domain(parts):
    """All but an <os>, <cpu> or <metadata> are devices."""
    firmware = "".join(part for part in parts if part.startswith(("<os>", "<cpu", "<metadata>")))
    return f"{firmware}<devices>{''.join(parts).replace(firmware, '')}</devices>"


def uuid_of(guest):
    return uuid.uuid5(uuid.NAMESPACE_DNS, guest)


def guest_lease(guest):
    return f"__LIBVIRT__GUESTS__/{uuid_of(guest)}"


def disk_leases(host):
    """All that its status lists, but for the guests' own."""
    return [held for held in host.status()["leases"] if "__LIBVIRT__GUESTS__" not in held["name"]]


def automatic_name(path):
    return "__LIBVIRT__DISKS__/" + hashlib.md5(os.fsencode(path)).hexdigest()


def automatic(path):
    lockspace, key = automatic_name(path).split("/")
    return resource(key, f"/var/lib/libvirt/sanlock/{key}", lockspace=lockspace)


def named(path, flags=0):
    """What the preloaded library adds to the driver's list at a plug."""
    return resource("image", path, flags, lockspace="__TENURE__IMAGE__")


class LostClient(RawClient):
    REQUESTS = [*RawClient.REQUESTS[:16], "gone", "cordon", "lost"]
    REPLIES = [*RawClient.REPLIES[:6], "metrics", "leader", "lost"]
    LIST, LIST_GUESTS, LIST_RESCUES, READ, UNDEFINE = 0, 2, 3, 4, 7

    def ask_about(self, action, name=""):
        self.send("lost", 1, action, name, 0, [[], [], False, False], [["", "", 0, 0, []], b""],
                  [], 0)
        return self.receive()


def definitions_at(socket):
    """Whether each guest's definition is "changing" or "ready" on that daemon's host."""
    with contextlib.closing(LostClient(socket)) as client:
        leases, *_ = client.ask_about(client.LIST_GUESTS)[2]
    return {each[7][0]: [None, "changing", "ready"][each[6]] for each in leases}


class Guard:
    def __init__(self, host, *words, xml="", launcher=(), **options):
        program = host.cluster.bin_dir.parent / "libexec/tenure/tenure-libvirt-guard"
        if words[0] in ("volume", "delete", "open"):
            launcher = sys.executable, "-c", ASKER
        self.process = host.cluster.start(*launcher, program, *words, env=host.environment,
                                          process_group=0, stdin=subprocess.PIPE,
                                          stdout=subprocess.PIPE, **options)
        print(xml, end="\0", file=self.process.stdin, flush=True)
        first = self.process.stdout.read(1)
        self.refusal = None if first == "\0" else first + self.process.stdout.read()

    def end(self, last="\0"):
        self.process.communicate(last, PATIENCE)
        assert self.process.returncode == 0


class Qemu:
    def __init__(self, folder, name, process, devices):
        self.name = name
        self.process = process
        self.devices = list(devices)
        self._file = folder / f"{name}.xml"
        (folder / f"{escape(name, QUOTES)}.pid").write_text(str(process.pid))

    def save(self, state="running", job="none", lock_state=b"", reason="user", flags=0):
        new = self._file.with_suffix(".new")
        new.write_text(f"""
            <domstatus state='{state}' reason='{reason}' pid='{self.process.pid}'>
              <lockstate>{lock_state.decode()}</lockstate>
              <job type='none' async='{job}' flags='{flags:#x}'/>
              <domain>
                <name>{escape(self.name)}</name><uuid>{uuid_of(self.name)}</uuid>
                {as_domain(self.devices)}
              </domain>
            </domstatus>""")
        new.rename(self._file)

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def toggle(self, image):
        """Opens the image, or closes it. With " rb" after its path, it is only read."""
        self.tell(image)
        assert self.process.stdout.readline() == "done\n"

    def lock(self, image, call="F_OFD_SETLK"):
        """As QEMU does for as long as it may write to an image that it has open."""
        self.toggle(f"{call} F_RDLCK {image}")

    def unlock(self, image):
        self.toggle(f"F_OFD_SETLK F_UNLCK {image}")


class Libvirtd:
    def __init__(self, host, library_path):
        self.root = host.folder / "root"
        self.host = host
        self.launcher = []  # It comes before each QEMU's command.
        self._library_path = library_path
        self._run = self.root / "run/libvirt/qemu"
        self._run.mkdir(parents=True)
        (self.root / "etc/libvirt").mkdir(parents=True)
        host.environment["TENURE_LIBVIRT_ROOT"] = str(self.root)
        self._list_mounts()
        self.configure()
        self.configure_tenure("")

    def configure(self, locking=True, driver=""):
        self.locking = locking
        (self.root / "etc/libvirt/qemu.conf").write_text(
            '#lock_manager = "lockd"\r\n' + ('\tlock_manager="sanlock" # Tenure\r\n' * locking))
        (self.root / "etc/libvirt/qemu-sanlock.conf").write_text(driver)

    def mount(self, folder, kind="nfs4", source="filer:/vms", options="addr=10.0.0.1"):
        """Shows that folder as one of a file server's."""
        self._list_mounts(f"{source} {folder} {kind} {options} 0 0\n")

    def _list_mounts(self, others=""):
        mounts = self.root / "proc/self/mounts"
        mounts.parent.mkdir(parents=True, exist_ok=True)
        mounts.write_text("root / ext4 rw 0 0\n" + others)

    def configure_tenure(self, text, queue="uncounted_queue = 128\n"):
        (self.root / "etc/tenure").mkdir(exist_ok=True)
        (self.root / "etc/tenure/tenure.toml").write_text(queue + text)

    def install_hook(self):
        hook = self.root / "etc/libvirt/hooks/qemu.d/tenure"
        hook.parent.mkdir(parents=True)
        hook.symlink_to(self.host.cluster.bin_dir / "tenure-libvirt-hook")

    def install_qemu_img(self, script):
        program = self.root / "usr/bin/qemu-img"
        program.parent.mkdir(parents=True, exist_ok=True)
        program.write_text(f"#!/bin/sh\n{script}\n")
        program.chmod(0o755)

    def add_pool(self, name, xml):
        (self.root / "run/libvirt/storage").mkdir(exist_ok=True)
        (self.root / f"run/libvirt/storage/{name}.xml").write_text(f"<poolstate>{xml}</poolstate>")

    def define(self, name, *devices):
        (self.root / "etc/libvirt/qemu").mkdir(exist_ok=True)
        (self.root / f"etc/libvirt/qemu/{name}.xml").write_text(
            f"<domain><uuid>{uuid_of(name)}</uuid>{as_domain(devices)}</domain>")

    def set_autostart(self, name):
        (self.root / "etc/libvirt/qemu/autostart").mkdir(parents=True)
        (self.root / f"etc/libvirt/qemu/autostart/{name}.xml").touch()

    def launch(self, name, *devices, job="start", lock_state=b"", flags=0, incoming=None):
        """Returns a paused QEMU, whose `outcome` is "started" or the library's complaint.
        It is restored from the descriptor `incoming`."""
        process = self.host.cluster.start(
            *self.launcher, sys.executable, "-c", CHILD,
            self._library_path if self.locking else "",
            "-name", f"guest={name.replace(',', ',,')},debug-threads=on",
            *(["-incoming", "defer"] if incoming else []), pass_fds=[incoming] if incoming else [],
            env=self.host.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT)
        qemu = Qemu(self._run, name, process, devices)
        qemu.tell("")
        qemu.save("paused", job, lock_state, "starting up", flags)
        qemu.outcome = process.stdout.readline().strip()
        return qemu

    def start(self, name, *devices):
        qemu = self.launch(name, *devices)
        assert qemu.outcome == "started"
        qemu.save()
        return qemu

    def hook(self, name, operation, *devices):
        program = self.host.cluster.bin_dir / "tenure-libvirt-hook"
        definition = (f"<domain><name>{escape(name)}</name><uuid>{uuid_of(name)}</uuid>"
                      f"{as_domain(devices)}</domain>")
        return subprocess.run([program, name, operation, "begin", "-"], input=definition, text=True,
                              capture_output=True, env=self.host.environment)
