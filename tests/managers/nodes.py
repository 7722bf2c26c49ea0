"""Lab hosts that another cluster manager runs on: their network, and the image that it moves.

The writers take no lease, so only the fence keeps them apart.
"""

import contextlib
import itertools
import subprocess
import time
import uuid

from lab import LiveCluster, wait_until

# Any fence is over in this time, on a busy machine too.
PATIENCE = 240


def name_of(host):
    return f"host-{host}"


def address_of(host):
    return f"10.0.0.{host + 10}"


class Nodes:
    """Each host has a network namespace. A switch in one more, the hub, joins them."""

    HUB_ADDRESS = "10.0.0.1"

    def __init__(self, bin_dir, folder, count):
        self.folder = folder
        self.hosts = range(count)
        self.image = folder / "image"
        self.image.touch()
        self._prefix = uuid.uuid4().hex[:8]
        self._ends = contextlib.ExitStack()
        self._bin_dir = bin_dir

    def __enter__(self):
        with self._ends:
            self._wire()
            self.lab = self._ends.enter_context(
                LiveCluster(self._bin_dir, self.folder, hosts=len(self.hosts), timers="fast",
                            keeps_state=True))
            self.start()
            self._ends = self._ends.pop_all()
        return self

    def __exit__(self, *failure):
        return self._ends.__exit__(*failure)

    def start(self):
        raise NotImplementedError

    def inside(self, host):
        """The words that run a command in the network of a host, or of the "hub"."""
        return ["nsenter", f"--net=/run/netns/{self._prefix}-{host}"]

    def _ip(self, host, line):
        subprocess.run([*self.inside(host), "ip", *line.split()], check=True)

    def _wire(self):
        for host in ["hub", *self.hosts]:
            subprocess.run(["ip", "netns", "add", f"{self._prefix}-{host}"], check=True)
            self._ends.callback(subprocess.run, ["ip", "netns", "delete", f"{self._prefix}-{host}"])
            self._ip(host, "link set lo up")
        self._ip("hub", "link add switch up type bridge")
        self._ip("hub", f"address add {self.HUB_ADDRESS}/24 dev switch")
        for host in self.hosts:
            self._ip("hub", f"link add port{host} type veth peer name eth0 "
                            f"netns {self._prefix}-{host}")
            self._ip("hub", f"link set port{host} master switch up")
            self._ip(host, f"address add {address_of(host)}/24 dev eth0")
            self._ip(host, "link set eth0 up")

    def unplug(self, host):
        """Its own link stays up, as when a switch fails."""
        self._ip("hub", f"link set port{host} nomaster")

    def plug(self, host):
        self._ip("hub", f"link set port{host} master switch")

    def serve(self, name, *command):
        """Runs a program on the hub, to the end of the test."""
        with open(self.folder / f"{name}.log", "a") as log:
            server = subprocess.Popen([*self.inside("hub"), *command], stdout=log, stderr=log)
        self._ends.callback(server.wait)
        self._ends.callback(server.kill)
        return server

    def spawn(self, host, name, *command):
        """Runs a program that freezes and dies with its host."""
        return self.lab.spawn(host, *self.inside(host), "sh", "-c", 'exec "$@" >>"$0" 2>&1',
                              self.folder / f"{name}-{host}.log", *command)

    def enlist(self, host):
        """As tenure-node.service does."""
        gate = self.lab.spawn(host, "tenure", "node", "--trial-watchdog")
        assert "has its node lease" in gate.stdout.readline()

    def power_on(self, host):
        self.plug(host)
        self.lab.do("start_host", hosts=[host])

    def strike(self, host, fault):
        if fault == "killed":
            self.lab.do("kill_host", hosts=[host])
        if fault == "frozen":
            self.lab.do("freeze_host", hosts=[host], for_=PATIENCE)
        if fault in ("unplugged", "isolated"):
            self.unplug(host)
        if fault == "isolated":
            self.lab.do("cut", hosts=[host], disks=[0, 1, 2], for_=60)

    def downs(self):
        return sorted(record.host for record in self.lab.history().all("down"))

    def turns(self):
        """The image's writers in the order of their writes, each as its host and a token."""
        lines = self.image.read_text().split("\n")[:-1]
        return [tuple(line.split()) for line, _ in itertools.groupby(lines)]

    def writer(self, other_than=()):
        """The host that wrote last, once that is none of those."""
        def last():
            turns = self.turns()
            return turns and int(turns[-1][0]) not in other_than and turns[-1]
        return int(wait_until(last, f"a writer other than {other_than}", PATIENCE)[0])

    def await_writes(self, count=40):
        """A second writer would show among these."""
        size = len(self.image.read_text().splitlines())
        wait_until(lambda: len(self.image.read_text().splitlines()) >= size + count, "writes")

    def had_two_writers(self):
        self.await_writes()
        turns = self.turns()
        return len(set(turns)) < len(turns)

    def fail_over(self, fault):
        """Strikes the writer's host, and returns that once another writes."""
        victim = self.writer()
        began = time.monotonic()
        self.strike(victim, fault)
        self.writer(other_than=[victim])
        print(f"{fault}: moved in {time.monotonic() - began:.1f} s")
        return victim
