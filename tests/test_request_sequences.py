"""Seeded sequences of a user's requests, with true images and odd names, against a real daemon.

Run as a program, this file is that user.
"""

import contextlib
import os
import random
import select
import struct
import subprocess
import sys

import msgpack
import pytest

from small_cluster import PATIENCE, RawClient, eventually
from test_bundles import ADDRESS, offer
from test_users import ALICE, GROUP, join, needs_root

ACQUIRE, CANCEL, RELEASE, STATUS, ABANDON, OFFER, PUBLISH, WATCH, LOST = (
    1, 2, 4, 5, 8, 9, 13, 14, 18)
GOODBYE, DECISIONS = 0, 1
FILE = 2
IMAGES = [f"rbd://pool/{name}" for name in ("held", "shared", "offered", "free", "spare")]
NAMES = ["held", "shared", "offered", "a", "b", *IMAGES]
ODD_NAMES = ["", " ", "\0", "x" * 256, "tenure: disk repair", "__LIBVIRT__IMAGES__/",
             "__LIBVIRT__IMAGES__/-parts", "__LIBVIRT__IMAGES__/-gate", "/", "://", "{}"]
STEPS = 500
# Some uses of freed memory show only if it is overwritten, and some only if it is not.
POISONED = ["env", "GLIBC_TUNABLES=glibc.malloc.perturb=165:glibc.malloc.tcache_count=0"]


def frame(kind, fields):
    body = bytes([kind]) + msgpack.packb(fields)
    return struct.pack("<I", len(body)) + body


def list_of_lost(number, names):
    return [number, 0, "", 0, [[], names, False, False], [["", "", 0, 0, []], ""], [], 0]


class Fuzzer:
    def __init__(self, path, seed, generations):
        self.random = random.Random(seed)
        self.generations = generations  # Those of root's leases.
        self.client = RawClient(path)
        self.input = b""
        self.asked = {}
        self.own = []  # What it has been granted lately, as a request and a generation.

    def name(self):
        return self.random.choice(ODD_NAMES if self.random.random() < 0.15 else NAMES)

    def some(self, make):
        return [make() for _ in range(self.random.choice([0, 1, 1, 1, 2, 2, 3]))]

    def own_name(self):
        if not self.own or self.random.random() < 0.1:
            return self.name()
        lease, _ = self.random.choice(self.own[-3:])
        return lease[0] or lease[5]

    def flag(self):
        return self.random.random() < 0.5

    def lease(self, name):
        pick = self.random.choice
        if self.own and self.random.random() < 0.25:
            lease, generation = pick(self.own[-3:])
            return [*lease[:2], generation, *lease[3:]]
        name, image = pick([(name, ""), (name, pick(IMAGES)), ("", name)])
        return [name, [], pick([0, 0, 0, 0, pick(self.generations)]), self.flag(),
                pick(["", "", "", "v"]), image]

    def locations(self, count):
        pick = self.random.choice
        return [[index, pick([ADDRESS] * 8 + [0, 1, FILE, 9]), pick(IMAGES), 0, 0, "/vms/a", 7,
                 "filer:/vms", "/vms", "nfs4", "10.0.0.1"]
                for index in range(count + 1) if self.random.random() < 0.6]

    def request(self, number):
        kind = self.random.choice([ACQUIRE] * 6 + [RELEASE] * 4 + [OFFER, STATUS] * 2
                                  + [CANCEL, ABANDON, PUBLISH, WATCH, LOST])
        earlier = max(number - self.random.randrange(1, 4), 0)
        if kind == ACQUIRE:
            name = self.name()
            leases = self.some(lambda: self.lease(name if self.flag() else self.name()))
            self.asked[number] = leases
            return kind, [number, leases, self.random.choice([0, 0, 50_000]), self.flag(), [],
                          self.locations(len(leases))]
        names = self.some(self.name)
        return kind, {
            RELEASE: [number, self.some(self.own_name), self.flag(), self.some(self.own_name)],
            OFFER: [number, self.some(self.own_name)],
            STATUS: [number, names, self.locations(len(names)), self.flag(), 0, self.flag()],
            CANCEL: [earlier],
            ABANDON: [names, self.random.choice([0, earlier]), []],
            PUBLISH: [number, self.own_name(), "v"],
            WATCH: [number, self.own_name(), 0, "", True],
            LOST: list_of_lost(number, names)}[kind]

    def take_replies(self):
        while select.select([self.client.socket], [], [], 0.005)[0]:
            assert (more := self.client.socket.recv(1 << 20)), "the daemon has hung up"
            self.input += more
            while len(self.input) >= (end := 4 + int.from_bytes(self.input[:4], "little")):
                body, self.input = self.input[4:end], self.input[end:]
                reply = msgpack.unpackb(body[1:], unicode_errors="replace")
                assert body[0] != GOODBYE, reply
                for index, generation, error in reply[2] if body[0] == DECISIONS else []:
                    if error is None:
                        self.own.append((self.asked[reply[0]][index], generation))

    def run(self):
        for number in range(1, STEPS):
            self.client.socket.sendall(frame(*self.request(number)))
            self.take_replies()
        return len(self.own)


def holdings(host):
    return {lease["name"]: (lease["state"], [each["generation"] for each in
                                             [lease.get("holder"), *lease["readers"]] if each])
            for lease in host.status()["leases"]}


@needs_root
@pytest.mark.parametrize("seed", range(int(os.environ.get("TENURE_SEQUENCES", 4))))
def test_no_sequence_of_requests_harms_roots_leases_or_leaks_one(cluster, seed):
    cluster.format()
    host = join(cluster, "alpha", POISONED if seed % 2 else ())
    host.hold("held", "--image", IMAGES[0], "--shared", "shared", "--shared-image", IMAGES[1],
              "--wait", "forever")
    offer(host, "offered")
    offer(host, "--image", IMAGES[2])
    before = holdings(host)
    generations = [str(each) for _, some in before.values() for each in some]
    user = subprocess.run([sys.executable, __file__, host.socket, str(seed), *generations],
                          stdout=subprocess.PIPE, timeout=4 * PATIENCE)
    assert user.returncode == 0 and int(user.stdout) > 0
    with contextlib.suppress(AssertionError):
        eventually(lambda: holdings(host) == before)
    assert holdings(host) == before
    assert "does not hold that lease" not in host.log() and "bug:" not in host.log()


@needs_root
def test_a_grant_may_end_by_its_scope_and_by_its_holders_exit_at_once(cluster, python):
    """Some of these holders exit while the daemon is waiting for their children's writes."""
    cluster.format()
    host = join(cluster, "alpha")
    holders = [python(host, """
        import subprocess
        with client.acquire(sys.argv[1], wait=60):
            writer = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
        client.acquire("kept-" + sys.argv[1])
        writer.communicate()
        time.sleep(float(sys.argv[1]))
        os._exit(0)
        """, 0.002 * 1.6**n) for n in range(12)]
    assert all(holder.wait(3 * PATIENCE) == 0 for holder in holders)
    eventually(lambda: host.daemon.poll() is not None or not host.status()["leases"])
    assert host.daemon.poll() is None


if __name__ == "__main__":
    os.setgroups([])
    os.setgid(GROUP)
    os.setuid(ALICE)
    print(Fuzzer(sys.argv[1], int(sys.argv[2]), list(map(int, sys.argv[3:]))).run())
