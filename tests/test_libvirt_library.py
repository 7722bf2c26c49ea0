"""The replacement for sanlock's client library. scripts/test-libvirt tests it under libvirt."""

import collections
import contextlib
import ctypes
import math
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from sanlock_driver import SHARED, Guest, Lockspace, Refused, check, load, resource
from small_cluster import (PATIENCE, WRONG_RELEASE_SHOWS, Host, RawClient, eventually, running,
                           sees_kernel_threads)
from test_restart import TokenClient, crash_and_resume, kill_daemon
from test_users import ALICE, User, join, needs_root


@pytest.fixture
def library_path(bin_dir):
    path = bin_dir.parent / "lib/libvirt/libsanlock_client.so.1"
    if b"san_init" in path.read_bytes():
        pytest.skip("Python cannot load a library that was built with a sanitizer")
    return path


@pytest.fixture
def library(library_path):
    return load(library_path)


@pytest.fixture
def launch(cluster, library):
    """Starts a guest's process, which has no lease until it is resumed."""
    def launch(host, *resources, state=None):
        return Guest(library, host.socket, cluster.start("sleep", "600"), resources, state)
    return launch


@pytest.fixture
def start(launch):
    def start(host, *resources):
        guest = launch(host, *resources)
        resume_in_the_end(guest)
        return guest
    return start


def resume_in_the_end(guest):
    """The library waits only a few seconds for a drain, or for a slow machine."""
    def resumed():
        try:
            guest.resume()
        except Refused as refusal:
            return print(refusal)
        return True
    eventually(resumed)


def expect(observer, holder, *keys, offered=False):
    """A grant returns a little before status shows it."""
    def situation():
        leases = observer.status(*(f"guests/{key}" for key in keys))["leases"]
        return [(lease["holder"] and lease["holder"]["host_name"], lease["offered"])
                for lease in leases]
    eventually(lambda: situation() == [(holder.name, offered)] * len(keys))


def test_a_second_start_is_refused_until_the_first_guest_has_ended(hosts, launch, start):
    alpha, beta = hosts
    first = start(alpha, resource("vm"))
    second = launch(beta, resource("another"), resource("vm"))
    expect(beta, alpha, "vm")

    with pytest.raises(Refused, match='Tenure: lease "guests/vm": held by host alpha'):
        second.resume()
    assert beta.gets("guests/another", wait=PATIENCE)
    first.destroy()
    resume_in_the_end(second)
    expect(alpha, beta, "vm")


def test_a_pause_keeps_the_lease_offered(hosts, start):
    alpha, beta = hosts
    key = "it's <a> 100% \"=\" é"
    guest = start(alpha, resource(key))
    running_state = guest.migration_state()
    guest.pause()
    guest.pause()

    assert guest.state == running_state
    expect(beta, alpha, key, offered=True)
    assert not beta.gets(f"guests/{key}")
    guest.resume()
    assert guest.migration_state() not in (b"", running_state)


def test_a_migration_moves_every_lease_and_the_source_cannot_resume(hosts, launch, start):
    alpha, beta = hosts
    resources = [resource(f"disk{n}") for n in range(8)]
    source = start(alpha, *resources)
    destination = launch(beta, *resources, state=source.migration_state())
    source.pause()
    destination.resume()

    expect(alpha, beta, *(f"disk{n}" for n in range(8)))
    destination.destroy()
    assert alpha.gets("guests/disk0", wait=PATIENCE)
    for source.state in (source.state, None):  # The daemon remembers, even if libvirt forgets.
        with pytest.raises(Refused, match="the lease has moved on"):
            source.resume()


def test_a_destination_that_lacks_one_lease_leaves_the_offer_open(hosts, launch, start):
    alpha, beta = hosts
    source = start(alpha, resource("vm"))
    destination = launch(beta, resource("vm"), resource("too far", "/image-disk-4"),
                         state=source.migration_state())
    source.pause()

    with pytest.raises(Refused, match="no such image disk"):
        destination.resume()
    source.resume()
    expect(beta, alpha, "vm")


def test_a_paused_guest_that_dies_is_drained_for_on_its_own_disk(cluster, hosts, start, tmp_path):
    alpha, beta = hosts
    (tmp_path / "automatic").symlink_to("image-disk-1")
    guest = start(alpha, resource("stalled"), resource("all", "/dev/leases"),
                  resource("sound", tmp_path / "automatic"))
    guest.pause()
    array = cluster.servers[cluster.disks[0]]
    array.send_signal(signal.SIGSTOP)
    guest.destroy()

    assert beta.gets("guests/sound", wait=PATIENCE)
    time.sleep(WRONG_RELEASE_SHOWS)
    assert not beta.gets("guests/stalled") and not beta.gets("guests/all")
    array.send_signal(signal.SIGCONT)
    assert beta.gets("guests/stalled", wait=PATIENCE) and beta.gets("guests/all", wait=PATIENCE)


def test_hot_plug_touches_only_its_own_lease(hosts, start):
    alpha, beta = hosts
    guest = start(alpha, resource("boot"))
    data, spare = resource("data"), resource("spare")
    guest.attach(data)
    guest.attach(spare)
    guest.pause()
    guest.resume()
    guest.migration_state()
    guest.detach(data)

    assert beta.gets("guests/data", wait=PATIENCE)
    expect(beta, alpha, "boot", "spare")
    guest.pause()
    guest.detach(spare)
    assert beta.gets("guests/spare", wait=PATIENCE)
    expect(beta, alpha, "boot", offered=True)
    guest.resume()


def test_unplugging_one_of_two_uses_frees_nothing(hosts, start):
    alpha, beta = hosts
    guest = start(alpha, resource("boot"), resource("twice"), resource("twice"))
    guest.attach(resource("boot"))
    guest.pause()
    guest.resume()

    for used_twice in guest.resources[:2]:
        with pytest.raises(Refused, match="taken twice"):
            guest.detach(used_twice)
    expect(beta, alpha, "boot", "twice")
    guest.destroy()
    assert beta.gets("guests/boot", wait=PATIENCE)


def test_a_reboot_is_no_second_use(hosts, start):
    alpha, beta = hosts
    guest = start(alpha, resource("boot"), resource("data"))
    guest.resume()
    guest.detach(guest.resources[1])
    assert beta.gets("guests/data", wait=PATIENCE)


@pytest.mark.parametrize("probes, kept", [(False, ["boot"]), (False, []), (True, ["boot"])])
def test_a_release_after_an_inquiry_is_a_pause_only_as_the_driver_makes_it(hosts, start, probes,
                                                                           kept):
    alpha, beta = hosts
    guest = start(alpha, resource("data"), *map(resource, kept))
    guest.migration_state() if probes else guest.list()
    guest.release(guest.resources[0])
    assert beta.gets("guests/data", wait=PATIENCE)
    assert [(lease["name"], lease["offered"]) for lease in alpha.status()["leases"]] == [
        (f"guests/{key}", False) for key in kept]


def test_shared_leases_stay_held_through_a_pause(hosts, launch, start):
    alpha, beta = hosts
    guests = [start(host, resource("quorum", flags=SHARED)) for host in (alpha, alpha, beta)]
    guests[0].pause()
    for guest in guests[1:]:
        guest.destroy()

    with pytest.raises(Refused, match="guests/quorum"):
        launch(beta, resource("quorum")).resume()
    guests[0].resume()
    guests[0].destroy()
    assert beta.gets("guests/quorum", wait=PATIENCE)


def test_no_guest_resumes_while_the_daemon_is_down(hosts, launch, start):
    alpha, _ = hosts
    guest = start(alpha, resource("vm"))
    guest.pause()
    kill_daemon(alpha)

    for paused in (guest, launch(alpha, resource("new"))):
        with pytest.raises(Refused, match="tenured"):
            paused.resume()


@pytest.mark.parametrize("crash", [True, False])
def test_guests_keep_their_leases_through_a_restart_of_the_daemon(hosts, launch, start, crash):
    alpha, beta = hosts
    running_guest, paused, leaving = (start(alpha, resource(key)) for key in ("a", "b", "c"))
    paused.pause()
    leaving.pause()
    if crash:
        crash_and_resume(alpha)
    else:
        eventually(lambda: alpha.tenure("restart").returncode == 0)
    eventually(lambda: alpha.event("resumed"))

    expect(beta, alpha, "a")
    expect(beta, alpha, "b", offered=True)
    paused.resume()
    launch(beta, resource("c"), state=leaving.state).resume()
    with pytest.raises(Refused, match="the lease has moved on"):
        leaving.resume()
    expect(beta, alpha, "b")
    expect(beta, beta, "c")
    running_guest.destroy()
    assert beta.gets("guests/a", wait=PATIENCE)


class Crasher:
    """Kills and resumes every host's daemon, at random instants."""

    def __init__(self, hosts):
        self.hosts = hosts
        self.crashes = 0
        self.spare_after = math.inf
        self.over = threading.Event()

    def run(self):
        dice = random.Random(1)
        while not self.over.wait(dice.uniform(0.05, 0.6)):
            if self.crashes < self.spare_after:
                for host in dice.sample(self.hosts, len(self.hosts)):
                    crash_and_resume(host)
                    self.await_writes(host)
                self.crashes += 1

    def await_writes(self, host, *options):
        """A daemon renews at once, but must drain before it rewrites what the last was writing."""
        done = host.tenure("run", f"{host.name}-{self.crashes}", "--image-disk", "none", "--wait",
                           str(PATIENCE), *options, "--", "true")
        assert done.returncode == 0, done.stderr

    def repeat(self, step, crashes):
        """Until that many have come while it ran."""
        enough, deadline = self.crashes + crashes, time.monotonic() + PATIENCE
        while self.crashes < enough:
            assert time.monotonic() < deadline
            step()

    @contextlib.contextmanager
    def only(self, crashes):
        """Each daemon starts a drain check afresh, so one must live long enough to pass it."""
        self.spare_after = self.crashes + crashes
        yield
        self.spare_after = math.inf


def insist(call, *arguments):
    refusals = collections.Counter()

    def succeeds():
        try:
            return call(*arguments) or True
        except Refused as refusal:
            assert "moved on" not in str(refusal) and "twice" not in str(refusal)
            refusals[str(refusal)] += 1

    try:
        eventually(succeeds)
    except AssertionError as failure:
        raise AssertionError(f"{failure}, after these refusals: {dict(refusals)}") from failure


def test_guests_move_and_plug_while_both_daemons_crash_at_random(hosts, launch, start):
    """A call may fail while its daemon is away. None may lose a lease, pin one or strand one."""
    leases = [resource(f"disk-{n}") for n in range(7)]
    guest, source, destination = start(hosts[0], *leases), *hosts

    def under_crashes(step):
        with crasher.only(crashes=3):
            while crasher.crashes < crasher.spare_after and not crashing.done():
                step()

    def plug():
        insist(guest.attach, resource(f"extra-{len(guest.resources)}"))

    def pause_and_resume():
        insist(guest.pause)
        insist(guest.resume)

    def move():
        nonlocal guest, source, destination
        insist(guest.pause)
        arrived = launch(destination, *leases, state=guest.state)
        insist(arrived.resume)
        with pytest.raises(Refused):
            guest.resume()
        guest.destroy()
        guest, source, destination = arrived, destination, source

    crasher = Crasher(hosts)
    with ThreadPoolExecutor() as pool:
        crashing = pool.submit(crasher.run)
        try:
            for _ in range(6):
                crasher.repeat(plug, crashes=1)
                with crasher.only(crashes=2):
                    insist(guest.detach, *guest.resources[len(leases):])
                under_crashes(pause_and_resume)
                under_crashes(move)
        finally:
            crasher.over.set()
        crashing.result()
    expect(destination, source, *(f"disk-{n}" for n in range(7)))
    guest.destroy()
    eventually(lambda: destination.status()["leases"] == [])


def test_a_paused_guest_is_killed_when_its_host_expires(cluster, start):
    cluster.format("--timers", "fast")
    guest = start(*cluster.join("alpha"), resource("vm"))
    guest.pause()
    cluster.stop_disk(0)
    cluster.stop_disk(1)
    assert guest.process.wait(2 * PATIENCE) == -signal.SIGKILL


def test_a_lease_that_is_held_cannot_be_used_for_another_image_disk(hosts, start):
    """Nothing would drain that disk when the guest died."""
    guest = start(hosts[0], resource("vm", "/image-disk-0,1"))
    for wider in "/image-disk-2", "/dev/leases":
        with pytest.raises(Refused, match="held for other image disks"):
            guest.attach(resource("vm", wider))
    guest.attach(resource("vm", "/image-disk-1"))


HOLD, OFFER_ALL, RELEASE, ADD = 1, 2, 3, 4


def test_a_plug_that_is_sent_again_after_a_crash_is_no_second_use(cluster, hosts):
    alpha, beta = hosts
    guest = cluster.start("sleep", "600")

    def ask(action, **hello):
        client = TokenClient(alpha, **hello)
        client.send("for process", 1, os.getpid(), guest.pid, action, [["vm", [0]]], 30_000_000)
        return client.receive()[2]

    assert ask(ADD) is None
    crash_and_resume(alpha)
    assert ask(ADD, resent=1) is None
    assert ask(RELEASE, token=8) is None
    assert beta.gets("vm", wait=PATIENCE)


@pytest.mark.parametrize("crash", [False, True])
def test_an_unplug_that_is_sent_again_still_waits_for_the_drain(cluster, hosts, crash):
    alpha, beta = hosts
    guest, client = cluster.start("sleep", "600"), TokenClient(alpha)
    client.send("for process", 1, os.getpid(), guest.pid, ADD, [["vm", [0]]], 30_000_000)
    assert client.receive() == ["done", 1, None]
    release = ("for process", 2, os.getpid(), guest.pid, RELEASE, [["vm", None]], 0)
    client.send(*release)
    client.sync()
    if crash:
        crash_and_resume(alpha)

    client = TokenClient(alpha, resent=2)
    client.send(*release)
    assert client.receive() == ["done", 2, None]
    assert beta.gets("vm")


@pytest.mark.parametrize("kind", ["fresh", "won", "taken back"])
@pytest.mark.parametrize("overtaken", [False, True], ids=["alone", "overtaken"])
def test_a_hold_that_fails_across_a_restart_takes_nothing(cluster, hosts, kind, overtaken):
    """Unless another call has been told meanwhile that the process holds the lease."""
    alpha, beta = hosts
    guest, giver = cluster.start("sleep", "600"), RawClient(beta.socket)
    asked = [["vm", []], ["never offered", [], giver.acquire("never offered")]]

    def send(action, leases, wait, **hello):
        client = TokenClient(alpha, **hello)
        client.send("for process", 1, os.getpid(), guest.pid, action, leases, wait * 10**6)
        return client

    def holdings():
        return {name: offered for name, _, _, offered in send(0, [], 0, token=8).receive()[2]}

    if kind == "won":
        asked[0].append(giver.acquire("vm"))
        giver.send("offer", 2, ["vm"])
        assert giver.receive()[2] is None
    if kind == "taken back":
        assert send(HOLD, asked[:1], PATIENCE, token=8).receive()[2] is None
        assert send(OFFER_ALL, [], 0, token=8).receive()[2] is None
    first = send(HOLD, asked, 60)
    eventually(lambda: "held by alpha" in alpha.tenure("who", "vm").stdout)
    crash_and_resume(alpha)
    first.close()
    if overtaken:
        assert send(HOLD, asked[:1], PATIENCE, token=8).receive()[2] is None
    assert send(HOLD, asked, 0, resent=1).receive()[2] is not None
    assert holdings() == ({"vm": False} if overtaken else {} if kind == "fresh" else {"vm": True})


@pytest.mark.parametrize("restart", [False, True])
def test_a_process_may_present_its_only_lease_once_it_has_released_it(cluster, hosts, restart):
    alpha = hosts[0]
    guest = cluster.start("sleep", "600")

    def ask(action, generation=0):
        client = RawClient(alpha.socket)
        client.send("for process", 1, os.getpid(), guest.pid, action, [["vm", [], generation]],
                    30_000_000)
        return client.receive()[2]

    assert ask(HOLD) is None
    old = alpha.status("vm")["leases"][0]["holder"]["generation"]
    assert ask(RELEASE) is None
    if restart:
        crash_and_resume(alpha)
    assert ask(HOLD, old) is None
    assert alpha.status("vm")["leases"][0]["holder"]["generation"] > old


def test_a_proxys_release_of_an_old_generation_spares_the_new_one(cluster, hosts):
    alpha, beta = hosts
    guest, client = cluster.start("sleep", "600"), RawClient(alpha.socket)

    def ask(action, generation=0):
        client.send("for process", 1, os.getpid(), guest.pid, action, [["vm", [0], generation]],
                    30_000_000)
        assert client.receive() == ["done", 1, None]
        holder = alpha.status("vm")["leases"][0]["holder"]
        return holder and holder["generation"]

    old = ask(HOLD)
    assert ask(RELEASE, old) is None
    new = ask(HOLD)
    assert ask(RELEASE, old) == new > old and not beta.gets("vm")


def test_requests_for_one_process_take_turns(cluster, hosts):
    alpha, beta = hosts
    holder = beta.hold("vm")
    guest, client = cluster.start("sleep", "600"), RawClient(alpha.socket)
    client.send("for process", 1, os.getpid(), guest.pid, HOLD, [["vm", [0]]], 60_000_000)
    client.send("for process", 2, os.getpid(), guest.pid, OFFER_ALL, [], 0)
    client.sync()
    holder.stdin.close()

    assert [client.receive(), client.receive()] == [["done", 1, None], ["done", 2, None]]
    eventually(lambda: beta.status("vm")["leases"][0]["offered"])


def test_a_caller_that_numbers_processes_otherwise_is_refused(hosts):
    client = RawClient(hosts[0].socket)
    client.send("for process", 1, os.getpid() + 1, os.getpid(), HOLD, [["vm", [0]]], 0)
    assert "PID namespace" in client.receive()[2][1]


@needs_root
def test_an_ordinary_user_cannot_act_for_a_process(cluster):
    cluster.format()
    user = User(join(cluster, "alpha"), ALICE)
    reply = user(f"call('for process', 1, os.getpid(), {os.getpid()}, {OFFER_ALL}, [], 0)")
    assert "only root and the user that runs tenured" in reply


REGISTER_AND_EXEC = """
import ctypes, os, sys
library = ctypes.CDLL(sys.argv[1])
library.sanlock_strerror.restype = ctypes.c_char_p
if (sock := library.sanlock_register()) < 0:
    sys.exit(library.sanlock_strerror(sock).decode())
assert library.sanlock_restrict(sock, 1) == 0
os.execvp("sh", ["sh", "-c", "sleep 600 & echo $!; wait"])
"""


def test_a_registered_wrappers_child_keeps_its_leases_held(cluster, hosts, library, library_path):
    alpha, beta = hosts
    wrapper = cluster.start(sys.executable, "-c", REGISTER_AND_EXEC, library_path,
                            env=alpha.environment, stdout=subprocess.PIPE)
    child = cluster.adopt(wrapper.stdout.readline())
    guest = Guest(library, alpha.socket, wrapper, [resource("vm")])
    resume_in_the_end(guest)
    guest.destroy()

    assert not beta.gets("guests/vm", wait=WRONG_RELEASE_SHOWS) and running(child)
    os.kill(child, signal.SIGKILL)
    assert beta.gets("guests/vm", wait=PATIENCE)


def test_registering_needs_the_daemon(cluster, library_path):
    done = subprocess.run([sys.executable, "-c", REGISTER_AND_EXEC, library_path], text=True,
                          env=Host(cluster, "alpha").environment, capture_output=True)
    assert done.returncode == 1 and "Tenure: cannot reach tenured" in done.stderr


def test_only_a_process_that_cannot_run_counts_as_unregistered(cluster, library):
    ended = cluster.start("true")
    ended.wait()
    results = [library.sanlock_inquire(-1, pid, 0, None, None)
               for pid in (os.getpid(), ended.pid, 0, -1)]
    assert [result >= 0 for result in results] == [True, False, False, False]


def test_bad_leases_are_refused_by_name(hosts, launch):
    alpha, _ = hosts
    for resources, state, complaint in [
            ([resource("vm", "/image-disk-one")], None, '"image-disk-one" must list disk numbers'),
            ([resource("vm", "/image-disk-99")], None, "there is no disk 99"),
            ([resource("vm", flags=0x8)], None, "flags 0x8 are not supported"),
            ([resource("")], None, "needs a key"),
            ([resource("vm ")], None, 'the key "vm " ends with a blank'),
            ([resource(" vm")], None, 'the key " vm" starts with a blank'),
            ([resource("vm", lockspace="guests ")], None, "the lockspace .* ends with a blank"),
            ([resource("vm"), resource("vm", flags=SHARED)], None, "both shared and exclusive"),
            ([resource("vm")], b"guests:vm:/dev/leases:0:7", "both ends of a migration")]:
        with pytest.raises(Refused, match=complaint):
            launch(alpha, *resources, state=state).resume()
    assert alpha.status()["leases"] == []


def test_calls_that_are_not_supported_say_so(library):
    def killpath(action):
        return library.sanlock_killpath(3, 0, b"/helper", b"qemu:///system 1234 " + action)

    assert killpath(b"poweroff") == 0
    for call, complaint in [
            (lambda: killpath(b"pause"), "on_lockfailure can only be poweroff"),
            (lambda: library.sanlock_restrict(3, 2), "SIGKILL from a holder is not supported"),
            (lambda: library.sanlock_acquire(-1, 1, 1, 0, None, None), "flags is not supported"),
            (lambda: library.sanlock_convert(-1, 1, 0, ctypes.byref(resource("vm"))),
             "sanlock_convert is not supported")]:
        with pytest.raises(Refused, match=complaint):
            check(library, call())


def test_only_libvirts_own_lockspace_can_be_set_up(library, tmp_path):
    def results(name, path):
        lockspace = ctypes.byref(Lockspace(name=name, host_id=1, path=os.fsencode(path)))
        return [library.sanlock_write_lockspace(lockspace, 0, 0, 0),
                library.sanlock_add_lockspace_timeout(lockspace, 0, 0),
                library.sanlock_init(lockspace, None, 0, 0),
                library.sanlock_add_lockspace(lockspace, 0),
                library.sanlock_inq_lockspace(lockspace, 0)]

    assert results(b"__LIBVIRT__DISKS__", tmp_path)[:3] == [0, 0, 0]
    assert max(results(b"__LIBVIRT__DISKS__", tmp_path / "missing")) < 0
    assert max(results(b"lvm_vg", tmp_path)) < 0
    assert library.sanlock_init(None, ctypes.byref(resource("vm", tmp_path)), 0, 0) < 0
    assert library.sanlock_align(ctypes.create_string_buffer(b"/missing", 1040)) < 0


@needs_root
def test_the_hook_refuses_only_a_start_whose_io_uring_writes_could_not_be_awaited(bin_dir):
    def hook(operation, io, extra="", under=("unshare", "--pid", "--fork", "--mount-proc")):
        disk = f"<disk><driver io='{io}'/><target dev='vdb'/>{extra}</disk>"
        return subprocess.run([*under, bin_dir / "tenure-libvirt-hook", "no such guest", operation,
                               "begin", "-"], input=f"<domain><devices>{disk}</devices></domain>",
                              text=True, capture_output=True)

    refused = hook("prepare", "io_uring")
    assert refused.returncode == 1 and 'disk "vdb"' in refused.stderr
    for allowed in [hook("prepare", "native"), hook("prepare", "io_uring", "<readonly/>"),
                    hook("reconnect", "io_uring"), hook("migrate", "native"),
                    hook("started", "native")]:
        assert (allowed.returncode, allowed.stdout) == (0, "")
    assert (hook("prepare", "io_uring", under=()).returncode == 0) == sees_kernel_threads()
