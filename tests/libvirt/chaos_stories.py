"""Random crashes of hosts, tenured, libvirtd and tenure-ha while guests are being rescued.

TENURE_CHAOS_SEEDS=FIRST-LAST draws other faults.
"""

import contextlib
import os
import random
import signal
import sys
import time
from datetime import datetime
from functools import partial
from pathlib import Path

import pytest
from hypervisors import MAP, disk, guest, own_lease
from lab import wait_until
from steps import await_free, with_automatic_leases

ROUNDS = 4
STEPS = "prepare", "start", "started"


def say(news):
    print(datetime.now(), news, file=sys.stderr, flush=True)


class Chaos:
    def __init__(self, site, seed):
        self.lab, self.hosts = site.lab, site.hosts
        self.images = {image.name: image for image in (site.boot, site.data, site.other)}
        self.random = random.Random(seed)
        self.stopped = set()
        self.down = set()
        self.log = site.boot.file.with_name("steps")
        self.log.touch()
        for host in self.hosts:
            host.configure_tenure(MAP + "[ha]\ngive_up_after = 100\n")
            # One runs before Tenure's hook and one after, and each gives a fault time to strike.
            host.add_hook("before", f'echo "$1 $2 {host.name}" >>{self.log}; sleep 0.1')
            host.add_hook("then", "sleep 0.1")
        self.services = {host: host.start_ha() for host in self.hosts}

    def steps(self):
        return [line.split() for line in self.log.read_text().splitlines()]

    def start(self, name, host):
        host.virsh("create", xml=guest(name, disk(self.images[name])))
        self.stopped.discard(name)

    def stop(self, name, host):
        host.virsh("destroy", name)
        await_free(host, own_lease(name))
        self.stopped.add(name)

    def crash_host(self, host):
        if len(self.down) < 2:
            downs = len(self.lab.history().all("down"))
            self.lab.do("kill_host", hosts=[host.number])
            wait_until(lambda: len(self.lab.history().all("down")) > downs, "the host to go")
            self.down.add(host)

    def crash_daemon(self, host, absence):
        self.lab.do("kill_daemon", hosts=[host.number], for_=absence)

    def crash_libvirtd(self, host):
        say(f"libvirtd crashes on {host.name}")
        with contextlib.suppress(ValueError, ProcessLookupError):  # It has yet to restart.
            os.kill(int(host.file("/run/libvirtd.pid").read_text()), signal.SIGKILL)

    def crash_service(self, host):
        say(f"tenure-ha crashes on {host.name}")
        self.services[host].kill()
        self.services[host] = host.start_ha()

    def draw_burst(self):
        crash_daemon = partial(self.crash_daemon, absence=self.random.choice([0.1, 1, 4]))
        crashes = [crash_daemon, self.crash_libvirtd, self.crash_service]
        crashes = self.random.sample(crashes, self.random.randint(0, 3))
        if not crashes or self.random.random() < 0.1:
            crashes.append(self.crash_host)
        return [(self.random.uniform(0, 0.5), crash) for crash in crashes]

    def strike_at_rescues(self):
        """Each burst of faults hits a host just as one of its starts has come to some step."""
        bursts = [(self.random.choice(STEPS), self.draw_burst()) for _ in range(4)]
        seen = len(self.steps())
        wait_until(lambda: self.steps()[seen:], "a rescue", 120)
        for step, burst in bursts:
            def starters():
                return [host for host in self.hosts if host not in self.down
                        and any(line[1:] == [step, host.name] for line in self.steps()[seen:])]

            # An earlier fault may have left nothing to start.
            end = time.monotonic() + 5
            wait_until(lambda: starters() or time.monotonic() > end, step)
            for host in starters()[:1]:
                say(f"{host.name} has come to {step}")
                for delay, crash in burst:
                    time.sleep(delay)
                    crash(host)
                seen = len(self.steps())

    def boot_the_dead(self):
        while self.down:
            host = self.down.pop()
            self.lab.do("start_host", hosts=[host.number])
            self.lab.wait_for_vote(host.number)
            host.boot()
            host.await_libvirtd()
            self.services[host] = host.start_ha()

    def copies(self):
        """The host, state and definition of each guest that some libvirtd knows to be active."""
        found = {name: [] for name in self.images}
        for host in self.hosts:
            for row in host.attempt("list").stdout.strip().splitlines()[2:]:
                _, name, state = row.split(maxsplit=2)
                found[name].append((host, state, host.definitions().get(name)))
        return found

    def await_calm(self):
        """Returns each guest's host, once each that is not stopped runs there and nowhere else."""
        def is_calm():
            nonlocal copies
            try:
                copies = self.copies()
            except ConnectionError:  # A daemon has yet to restart.
                return False
            return all([copy[1:] for copy in copies[name]] == wanted[name]
                       and count_qemus(self.hosts, name) == len(wanted[name]) for name in wanted)

        wanted = {name: [] if name in self.stopped else [("running", "ready")]
                  for name in self.images}
        copies = {}
        try:
            wait_until(is_calm, "each guest to run once", 150)
        finally:
            say({name: [(host.name, *rest) for host, *rest in each]
                 for name, each in copies.items()})
        return {name: each[0][0] for name, each in copies.items() if each}

    def check_writers(self, name):
        """Two copies would take turns at the image more often than guests were started."""
        starts = (host for *step, host in self.steps() if step == [name, "start"])
        assert all(writer in starts for writer in self.images[name].writers())


def count_qemus(hosts, name):
    """libvirtd may have lost track of one."""
    count = 0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            count += f"guest={name},".encode() in (process / "cmdline").read_bytes() and any(
                (process / "root/run").samefile(host.file("/run")) for host in hosts)
    return count


def seeds():
    first, last = map(int, os.environ.get("TENURE_CHAOS_SEEDS", "1-3").split("-"))
    return range(first, last + 1)


@with_automatic_leases
@pytest.mark.parametrize("seed", seeds())
def test_every_guest_runs_exactly_once_whatever_crashes_during_its_rescue(either_site, seed):
    chaos = Chaos(either_site, seed)
    for name in chaos.images:
        chaos.start(name, chaos.hosts[0])
    places = chaos.await_calm()
    for _ in range(ROUNDS):
        lost, other = chaos.random.sample(sorted(places), 2)
        if chaos.random.random() < 0.4:
            chaos.stop(other, places[other])
        chaos.crash_host(places[lost])
        chaos.strike_at_rescues()
        chaos.boot_the_dead()
        for name, host in chaos.await_calm().items():
            chaos.images[name].await_writes(host)
            chaos.check_writers(name)
        if chaos.stopped:
            chaos.start(other, chaos.await_calm()[lost])
        places = chaos.await_calm()
