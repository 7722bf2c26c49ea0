"""The drain checks of a guest's pauses and migrations: one of its writes may have failed."""

import contextlib
import os
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from sanlock_driver import Refused, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, RawClient, eventually
from test_libvirt_library import (HOLD, OFFER_ALL, Crasher, expect, insist, launch,  # noqa: F401
                                  library, library_path, start)
from test_restart import crash_and_resume


@contextlib.contextmanager
def image_array_stalled(cluster):
    array = cluster.servers[cluster.disks[0]]
    array.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        array.send_signal(signal.SIGCONT)


def is_offered(host):
    return host.status("guests/vm")["leases"][0]["offered"]


@pytest.mark.parametrize("then", ["waits", "crashes", "ends"])
def test_an_offer_opens_only_once_the_source_has_drained(cluster, hosts, start, then):  # noqa: F811
    alpha, beta = hosts
    source = start(alpha, resource("vm"))
    with image_array_stalled(cluster):
        source.pause()
        if then == "ends":  # As after the migration of a paused guest.
            source.destroy()
        time.sleep(WRONG_RELEASE_SHOWS)
        assert not is_offered(beta)
    if then == "crashes":
        crash_and_resume(alpha)
    taker = RawClient(beta.socket)
    generation = int(source.state.split(b"=")[1])
    taker.send("acquire", 1, [["guests/vm", [0], generation]], PATIENCE * 10**6)
    assert taker.receive()[3][0][1] > generation


def test_a_destination_drains_too_before_its_guest_runs(cluster, hosts, start,  # noqa: F811
                                                        launch):  # noqa: F811
    """QEMU may have resumed by itself since the offer."""
    alpha, beta = hosts
    source = start(alpha, resource("vm"))
    source.pause()
    expect(beta, alpha, "vm", offered=True)
    destination = launch(beta, resource("vm"), state=source.state)
    with ThreadPoolExecutor() as pool:
        with image_array_stalled(cluster):
            resumed = pool.submit(destination.resume)
            expect(alpha, beta, "vm")
            time.sleep(WRONG_RELEASE_SHOWS)
            assert not resumed.done()
        resumed.result()


def test_offers_open_together(cluster, hosts, start):  # noqa: F811
    """A destination that won only one could not hand it back."""
    alpha, beta = hosts
    source = start(alpha, resource("other"), resource("vm", "/tenure/image-disk-1"))
    with image_array_stalled(cluster):
        source.pause()
        time.sleep(2 + 2 * WRONG_RELEASE_SHOWS)
        assert not is_offered(beta)
    eventually(lambda: is_offered(beta))


def test_a_source_that_ends_and_cannot_drain_still_offers(cluster, hosts, start):  # noqa: F811
    alpha, beta = hosts
    source = start(alpha, resource("vm"))
    taker = RawClient(beta.socket)
    taker.socket.settimeout(3 * PATIENCE)
    with image_array_stalled(cluster):
        source.pause()
        generation = int(source.state.split(b"=")[1])
        taker.send("acquire", 1, [["guests/vm", [0], generation]], 2 * PATIENCE * 10**6)
        source.destroy()
        assert taker.receive()[3][0][1] > generation


def test_a_guest_resumes_with_no_drain_but_a_waiting_destination_never_runs(cluster, hosts):
    alpha, beta = hosts
    guest, client = cluster.start("sleep", "600"), RawClient(alpha.socket)

    def ask(action, wait):
        leases = [["guests/vm", [0]]] if action == HOLD else []
        client.send("for process", 1, os.getpid(), guest.pid, action, leases, wait * 10**6)
        assert client.receive() == ["done", 1, None]

    ask(HOLD, PATIENCE)
    with image_array_stalled(cluster):
        ask(OFFER_ALL, 0)
        ask(HOLD, 1)
    ask(OFFER_ALL, 0)
    time.sleep(2 * WRONG_RELEASE_SHOWS)
    assert not is_offered(beta)


class Undrained:
    """A guest whose leases have no image disks, so that its handovers are all ballots."""

    LIST = 0
    KEYS = [f"disk-{n}" for n in range(7)]

    def __init__(self, cluster, host, state=None):
        self.host, self.process, self.state = host, cluster.start("sleep", "600"), state or {}

    def _ask(self, action, leases=()):
        try:
            with contextlib.closing(RawClient(self.host.socket)) as client:
                client.send("for process", 1, os.getpid(), self.process.pid, action, list(leases),
                            PATIENCE * 10**6)
                kind, _, answer = client.receive()
        except (OSError, struct.error) as error:
            raise Refused(error) from error
        if kind != "holdings" and (kind, answer) != ("done", None):
            raise Refused(answer)
        return answer

    def pause(self):
        self.state = {name: generation for name, generation, *_ in self._ask(self.LIST)}
        self._ask(OFFER_ALL)

    def resume(self):
        names = [f"guests/{key}" for key in self.KEYS]
        self._ask(HOLD, [[name, [], self.state.get(name, 0)] for name in names])


class HandoverCrasher(Crasher):
    """Lets a daemon drain for its will, once one step has outlasted several crashes.

    An offer waits for a write of its host's will. If a crash has cut one off, the next needs a
    drain check, which each crash starts again. Saving a definition waits for just that check, so it
    spares no daemon if the step is stuck on anything else.
    """

    CRASHES_IN_ONE_STEP = 5
    step_began = 0

    def repeat(self, step, crashes):
        def counted_step():
            self.step_began = self.crashes
            step()

        super().repeat(counted_step, crashes)

    def await_writes(self, host):
        if self.crashes < self.step_began + self.CRASHES_IN_ONE_STEP:
            return super().await_writes(host)
        definition = host.folder / "definition"
        definition.write_text("It goes into the will.")
        super().await_writes(host, "--definition", definition)


def test_handovers_lose_nothing_while_both_daemons_crash_without_a_break(cluster, hosts):
    guest, destination = Undrained(cluster, hosts[0]), hosts[1]
    insist(guest.resume)

    def pause_and_resume():
        insist(guest.pause)
        insist(guest.resume)

    def move():
        nonlocal guest, destination
        insist(guest.pause)
        arrived = Undrained(cluster, destination, guest.state)
        insist(arrived.resume)
        with pytest.raises(Refused):
            guest.resume()
        guest.process.kill()
        guest, destination = arrived, guest.host

    crasher = HandoverCrasher(hosts)
    with ThreadPoolExecutor() as pool:
        crashing = pool.submit(crasher.run)
        try:
            for _ in range(6):
                crasher.repeat(pause_and_resume, crashes=3)
                crasher.repeat(move, crashes=3)
        finally:
            crasher.over.set()
        crashing.result()
    expect(destination, guest.host, *Undrained.KEYS)
    guest.process.kill()
    eventually(lambda: destination.status()["leases"] == [])


def test_a_destination_that_dies_in_its_drain_leaves_its_host_usable(
        cluster, hosts, start, launch):  # noqa: F811
    """Its requests have been decided by then, so there is none to cancel."""
    alpha, beta = hosts
    leases = resource("other"), resource("vm")
    source = start(alpha, *leases)
    source.pause()
    expect(beta, alpha, "other", "vm", offered=True)
    destination = launch(beta, *leases, state=source.state)
    with ThreadPoolExecutor() as pool, image_array_stalled(cluster):
        resumed = pool.submit(destination.resume)
        expect(alpha, beta, "other", "vm")
        destination.destroy()
        assert isinstance(resumed.exception(), Refused)
    assert beta.gets("another", wait=PATIENCE)
