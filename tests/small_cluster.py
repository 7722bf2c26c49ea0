"""A few real daemons on stock nbdkit disks, with a watchdog device that never fires."""

import contextlib
import json
import os
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import msgpack
import pytest

# With more threads, nbdkit 1.32 aborts when a client hangs up with requests in flight.
NBDKIT = ["nbdkit", "--threads=1"]
PATIENCE = 30
# A host with no running peer waits 59 s, or 99 s on an earlier release's disks, unless they have
# just been formatted.
PATIENCE_TO_JOIN = PATIENCE + 101
# With no spare IDs, so that tests can tell where a sector lies.
SIZE = ["--hosts", "4", "--ids", "6"]
# Longer than a drain check, which is all that delays the release of a dead client's lease.
WRONG_RELEASE_SHOWS = 4


def eventually(condition, patience=PATIENCE):
    deadline = time.monotonic() + patience
    while not (value := condition()):
        assert time.monotonic() < deadline, "it did not happen in time"
        time.sleep(0.02)
    return value


def running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


def sees_kernel_threads():
    name = Path("/proc/2/comm")
    return name.exists() and name.read_text() == "kthreadd\n"


def descriptors(pid):
    """The target of each link in /proc/PID/fd, but for those that close meanwhile."""
    targets = {}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets[link] = os.readlink(link)
    return targets


def serve_device(listener, state):
    while True:
        with listener.accept()[0] as feeder, contextlib.suppress(OSError):
            state.write_text("active\n")
            feeder.sendall(b"ok 60\n")
            for line in feeder.makefile():
                if line == "stop\n":
                    state.write_text("inactive\n")
                feeder.sendall(line.replace("timeout", "ok").encode() if " " in line else b"ok\n")


def own_cgroup():
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    return next((line.removeprefix("0::/") for line in lines if line.startswith("0::/")), "")


FIRST_CGROUP = own_cgroup()


def is_a_holder():
    return own_cgroup() != FIRST_CGROUP


def leave_holders_cgroup():
    """A holder's ledger has every block device that its cgroup has opened, and a daemon opens them
    all at each grant. From inside, it would make any other test's mount keep the holder's lease."""
    unified = Path("/sys/fs/cgroup/unified")
    hierarchy = unified if unified.exists() else unified.parent
    (hierarchy / FIRST_CGROUP / "cgroup.procs").write_text("0")


class Cluster:
    def __init__(self, bin_dir, folder):
        self.bin_dir = bin_dir
        self.folder = folder
        self.processes = []
        self.strays = []
        self.servers = {}
        self.disks = [self.add_disk(f"disk{n}") for n in range(3)]

    def start(self, *command, **options):
        words = [str(word) for word in command]
        if any(word.endswith("/tenured") for word in words) and is_a_holder():
            options.setdefault("preexec_fn", leave_holders_cgroup)
        process = subprocess.Popen(words, text=True, **options)
        self.processes.append(process)
        return process

    def adopt(self, pid):
        """Takes on ending a process that one of the test's commands started."""
        self.strays.append(os.pidfd_open(int(pid)))
        return int(pid)

    def stop(self):
        for pidfd in self.strays:
            try:
                signal.pidfd_send_signal(pidfd, signal.SIGKILL)
            except ProcessLookupError:
                pass
            os.close(pidfd)
        for process in reversed(self.processes):
            process.kill()
            process.wait()
        eventually(lambda: not self.detached_hooks())

    def detached_hooks(self):
        """The libvirt hook's copies of itself. Each ends once it sees that its guests have."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if ((process / "comm").read_text().startswith("tenure-libvirt")
                        and bytes(self.folder) in (process / "environ").read_bytes()):
                    found.append(process)
        return found

    def add_disk(self, name, size=256 << 20, start=b""):
        path = self.folder / name
        with open(path, "wb") as file:
            file.write(start)
            file.truncate(size)
        return self.serve(path)

    def start_nbdkit(self, pid_file, *words):
        """Returns the server once it listens."""
        server = self.start(*NBDKIT, "-f", "-P", pid_file, *words, stderr=subprocess.DEVNULL)
        eventually(Path(pid_file).exists)
        return server

    def export(self, path, *words):
        """Serves what nbdkit's words describe, at PATH.sock. Returns the address."""
        uri = f"nbd+unix:///?socket={path}.sock"
        self.servers[uri] = self.start_nbdkit(f"{path}.pid", "-U", f"{path}.sock", *words)
        return uri

    def serve(self, path):
        return self.export(path, "--filter=fua", "file", path, "fuamode=discard")

    def stop_disk(self, number):
        server = self.servers[self.disks[number]]
        server.kill()
        server.wait()
        for file in self.folder.glob(f"disk{number}.*"):
            file.unlink()

    def swap_disk(self, number, **contents):
        """Puts another disk at that one's address."""
        self.stop_disk(number)
        self.add_disk(f"disk{number}", **contents)

    def start_of(self, name):
        """All that a formatted disk of this size holds."""
        with open(self.folder / name, "rb") as file:
            return file.read(32 << 20)

    def contents(self):
        """The blocks that are not zero, on every disk."""
        blocks = {}
        for pid_file in self.folder.glob("*.pid"):
            with open(pid_file.with_suffix(""), "rb") as file:
                while block := file.read(1 << 20):
                    if block != bytes(len(block)):
                        blocks[pid_file.stem, file.tell()] = block
        return blocks

    def tenure(self, *arguments, **options):
        # A maintenance waits for the longest fence time: 97 s on an earlier release's disks.
        timeout = 2 * PATIENCE + (61 if "maintain" in arguments[:1] else 0)
        return subprocess.run([self.bin_dir / "tenure", *arguments], capture_output=True, text=True,
                              timeout=timeout, **options)

    def format(self, *options, disks=None):
        done = self.tenure("format", *(disks or self.disks), *SIZE, *options)
        assert done.returncode == 0, done.stderr

    def join(self, *names, until="voting"):
        hosts = [Host(self, name) for name in names]
        for host in hosts:
            host.start_daemon()
        for host in hosts:
            host.await_event(until)
        return hosts


class Host:
    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.folder = Path(tempfile.mkdtemp(dir=cluster.folder))
        self.socket = self.folder / "clients"
        self.environment = {**os.environ, "TENURE_SOCKET": str(self.socket)}
        self.device_state = self.folder / "device.state"
        self.device_state.write_text("inactive\n")
        listener = socket.create_server(str(self.folder / "device"), family=socket.AF_UNIX)
        threading.Thread(target=serve_device, args=(listener, self.device_state),
                         daemon=True).start()
        self.feeder = cluster.start(
            cluster.bin_dir / "tenure-watchdog", "--socket", self.folder / "watchdog",
            "--stand-in", self.folder / "device", stdout=subprocess.PIPE)
        assert self.feeder.stdout.readline() == "ready\n"

    def start_daemon(self, *options, disks=None, under=()):
        with open(self.folder / "log", "a") as log:
            self.daemon = self.cluster.start(
                *under, self.cluster.bin_dir / "tenured", "--socket", self.socket, "--watchdog",
                self.folder / "watchdog", "--name", self.name, "--events", self.folder / "events",
                *options, *(disks or self.cluster.disks), stderr=log)
        return self.daemon

    def log(self):
        return (self.folder / "log").read_text()

    def event(self, name):
        path = self.folder / "events"
        # A line that has no end is still being written.
        events = map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else [])
        return next((event for event in events if event["ev"] == name), None)

    def await_event(self, name="voting"):
        return eventually(lambda: self.event(name), PATIENCE_TO_JOIN)

    def tenure(self, *arguments):
        return self.cluster.tenure(*arguments, env=self.environment)

    def start_tenure(self, *arguments):
        return self.cluster.start(
            self.cluster.bin_dir / "tenure", *arguments, env=self.environment,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def hold(self, *leases):
        """Returns a `tenure run` that holds the leases until its stdin is closed."""
        holder = self.start_tenure("run", *leases, "--", "sh", "-c", "echo $$; exec cat")
        holder.command = self.cluster.adopt(holder.stdout.readline() or holder.stderr.read())
        return holder

    def status(self, *leases):
        return json.loads(self.tenure("status", "--json", "--", *leases).stdout)

    def gets(self, lease, wait=0):
        done = self.tenure("run", lease, "--wait", str(wait), "--", "true")
        assert done.returncode in (0, 75), done.stderr
        return done.returncode == 0


class RawClient:
    """Speaks the client protocol without the library's care."""

    REQUESTS = ["hello", "acquire", "cancel", "confirm", "release", "status", "leave", "repair",
                "abandon", "offer", "for process", "metrics", "restart", "publish", "watch",
                "flush"]
    REPLIES = ["goodbye", "decisions", "confirmed", "done", "status", "holdings"]

    def __init__(self, path, version=1):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(str(path))
        self.socket.settimeout(PATIENCE)
        self.input = self.socket.makefile("rb")
        if version:
            self.send("hello", version)

    @classmethod
    def frame(cls, kind, *fields):
        body = bytes([cls.REQUESTS.index(kind)]) + msgpack.packb(fields)
        return struct.pack("<I", len(body)) + body

    def send(self, kind, *fields):
        self.socket.sendall(self.frame(kind, *fields))

    def receive(self):
        body = self.input.read(struct.unpack("<I", self.input.read(4))[0])
        return [self.REPLIES[body[0]], *msgpack.unpackb(body[1:])]

    def ask(self, request_id, leases, wait=0):
        self.send("acquire", request_id, [[lease, None] for lease in leases], int(wait * 1e6))

    def acquire(self, lease):
        self.ask(1, [lease])
        _, _, _, [[_, generation, error]] = self.receive()
        assert error is None
        return generation

    def sync(self):
        """Returns once the daemon has handled all that was sent."""
        self.send("confirm", 0)
        assert self.receive()[0] == "confirmed"

    def close(self):
        self.input.close()
        self.socket.close()


@pytest.fixture(autouse=True)
def start_as_no_holder():
    if is_a_holder():
        leave_holders_cgroup()


@pytest.fixture
def cluster(bin_dir):
    # pytest's own folders are too long for socket paths.
    with tempfile.TemporaryDirectory(prefix="tenure-") as folder:
        cluster = Cluster(bin_dir, Path(folder))
        yield cluster
        cluster.stop()
        # pytest shows this only if the test has failed.
        for log in cluster.folder.glob("*/log"):
            print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-25:], sep="\n")


@pytest.fixture
def hosts(cluster):
    cluster.format()
    return cluster.join("alpha", "beta")
