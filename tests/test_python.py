"""The Python package, installed with pip.

Each program runs in a process of its own, since a client is a holder: it is marked, put in a
cgroup, and killed if its host expires.
"""

import inspect
import os
import signal
import subprocess
import sys

import pytest
from small_cluster import PATIENCE, PATIENCE_TO_JOIN, Host, eventually

# `other` is a client of the second host.
TWO_HOSTS = """
from pytest import raises
other = tenure.Client(sys.argv[1])
def states(*names):
    other.who_holds(names)  # A grant shows at once only on its own host.
    return client.who_holds(names)
def free(*names): return all(lease.free for lease in states(*names))
"""


def check(python, hosts, code):
    program = python(hosts[0], TWO_HOSTS + inspect.cleandoc(code), hosts[1].socket)
    assert program.wait(3 * PATIENCE) == 0


def test_blocks_release_and_errors_say_who_is_in_the_way(python, hosts):
    check(python, hosts, """
        with client.acquire("b", image_disks=[0]) as lease:
            with raises(tenure.Busy) as busy:
                other.acquire("b")
            holder = busy.value.holder
            assert (busy.value.lease, holder.host_name) == ("b", "alpha")
            assert holder.generation == lease.generation
            with raises(tenure.Timeout) as late:
                other.acquire_all(["c", "b", "a"], wait=0.1)
            assert late.value.lease == "b" and free("a", "c")
            with other.acquire_each(["c", "b", tenure.Request("a", shared=True)]) as some:
                assert list(some.generations) == ["c", "a"] and list(some.errors) == ["b"]
                assert isinstance(some.errors["b"], tenure.Busy)
                assert [(s.holder, len(s.readers)) for s in states("b", "a")] == [
                    (holder, 0), (None, 1)]
        assert free("a", "b", "c")

        names = [f"vm-{n}" for n in range(1000)]
        with other.acquire_all(["b", *names]) as many:
            assert many.generations["b"] > lease.generation
            assert [s.holder.generation for s in states(*names)] == [
                many.generations[name] for name in names]
        assert free(*names)

        with client.acquire("b"):
            lease.release()  # Of the earlier grant.
            assert not free("b")
        """)


def test_an_exception_makes_the_image_disks_drain(python, hosts):
    check(python, hosts, """
        with raises(KeyError), client.acquire("vm"):
            failed = time.monotonic()
            raise KeyError
        assert time.monotonic() - failed >= 2 and free("vm")
        """)


def test_bad_arguments_are_refused_and_the_client_goes_on(python, hosts):
    check(python, hosts, r"""
        for call in [lambda: client.acquire(""), lambda: client.acquire("a\0b"),
                     lambda: client.acquire("é" * 128), lambda: client.acquire("a", wait=-1),
                     lambda: client.acquire("a", wait=float("nan")),
                     lambda: client.acquire("a", image_disks=[3]),
                     lambda: client.acquire("a", image_disks=[-1]),
                     lambda: client.acquire("a", value=b"x" * 201),
                     lambda: client.acquire("a", value=b"x", shared=True),
                     lambda: client.acquire_all([]), lambda: client.acquire_all(["a", "a"]),
                     lambda: client.acquire_all(["a", "é" * 128]),
                     lambda: client.acquire_all([tenure.Request("a", presents=1)]),
                     lambda: client.acquire_each(map(str, range(4097))),
                     lambda: client.release(["a"]), lambda: client.offer(["a"]),
                     lambda: client.who_holds([]), lambda: client.next_leader("")]:
            with raises(tenure.Refused):
                call()
        for call in [lambda: client.acquire(b"a"), lambda: client.acquire_all("abc"),
                     lambda: client.acquire_all([1]), lambda: client.campaign("a", "text"),
                     lambda: client.release([None]), lambda: client.acquire("a", image_disks=0)]:
            with raises(TypeError):
                call()
        assert free("a")
        with client.acquire('"{é}\\') as odd:
            assert other.who_holds([odd.name])[0].name == '"{é}\\'
        client.close()
        for call in [client.time_left, lambda: tenure.Client("/no/such/socket")]:
            with raises(tenure.Disconnected):
                call()
        """)


def test_one_client_holds_several_shares_and_a_writer_waits_for_the_last(python, hosts):
    check(python, hosts, """
        base = tenure.Request("base", shared=True)
        first, second = (client.acquire_all([name, base]) for name in ["vm-1", "vm-2"])
        with other.acquire("base", shared=True):
            assert {r.host_name for r in states("base")[0].readers} == {"alpha", "beta"}
        first.release()
        with raises(tenure.Busy) as busy:
            other.acquire("base")
        assert busy.value.holder.shared
        second.release()
        with raises(tenure.Refused):
            client.release(["base"])
        other.acquire("base").release()

        # The offer of one share stands beside another, and neither is left behind.
        moving = client.acquire("base", shared=True)
        moving.offer()
        with client.acquire("base", shared=True):
            other.acquire("base", shared=True, presents=moving.generation, wait=30).release()
            moving.take_back(wait=30)
            moving.release()
            assert not free("base")
        other.acquire("base", wait=30)
        """)


def test_an_offer_is_taken_once_or_taken_back(python, hosts):
    check(python, hosts, """
        with client.acquire("vm") as lease:
            paused = lease.generation
            lease.offer()
            assert other.who_holds(["vm"])[0].offered
            with raises(tenure.Busy):
                other.acquire("vm")
            lease.take_back()
            assert lease.generation > paused
            lease.offer()
            with raises(tenure.Outdated):
                other.acquire("vm", presents=paused)
            moved = other.acquire("vm", presents=lease.generation)
            with raises(tenure.Outdated):
                lease.take_back()
        assert states("vm")[0].holder.generation == moved.generation
        """)


def test_observers_follow_terms_and_values(python, hosts):
    check(python, hosts, r"""
        leaders = other.watch("boss")
        assert next(leaders) is None
        with client.campaign("boss", b"10.0.0.1\0\xff") as first:
            seen = next(leaders)
            assert (seen.generation, seen.value) == (first.term, b"10.0.0.1\0\xff")
            assert client.leader("boss") == other.leader("boss") == seen
            with raises(tenure.Timeout):
                other.next_leader("boss", seen, wait=0.2)
            with raises(tenure.Timeout):
                other.campaign("boss", wait=0.2)
            with raises(tenure.Refused):
                first.publish(b"x" * 201)
            first.publish(b"moved")
            assert next(leaders).value == b"moved"
        assert next(leaders) is None
        with other.campaign("boss") as second:
            # Its own host's watch has not seen this term yet, and must not report it as over.
            own = tenure.Holder("beta", 0, 0, second.term, False, b"")
            with raises(tenure.Timeout):
                other.next_leader("boss", own, wait=1)
            seen = next(leaders)
            assert (seen.host_name, seen.value) == ("beta", b"")
            assert seen.generation == second.term > first.term
        """)


def test_threads_share_a_client_and_none_holds_up_the_others(python, hosts):
    check(python, hosts, """
        from concurrent.futures import ThreadPoolExecutor
        blocker = other.acquire("blocked")
        canceller = tenure.Canceller()
        inside = []
        def take_turns(number):
            for _ in range(20):
                with client.acquire_all([f"own-{number}", "hot"], wait=60, image_disks=[]):
                    inside.append(number)
                    time.sleep(0.001)
                    assert inside.pop() == number and not inside
        with ThreadPoolExecutor(12) as pool:
            waits = [pool.submit(call, canceller=canceller) for call in [
                lambda **c: client.acquire_all(["a", "blocked"], wait=tenure.FOREVER, **c),
                lambda **c: client.next_leader("nobody", **c), client.await_loss]]
            list(pool.map(take_turns, range(8)))
            assert not any(wait.done() for wait in waits)
            canceller.cancel()
            assert all(isinstance(wait.exception(), tenure.Cancelled) for wait in waits)
        blocker.release()
        other.acquire_all(["a", "blocked", "hot"], wait=30)
        """)


def test_ctrl_c_ends_a_wait_even_on_a_frozen_daemon_and_leaves_nothing_held(python, hosts):
    program = python(hosts[0], """
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell may have ignored it.
        client.time_left()
        print("connected")
        input()
        try:
            threading.Timer(0.3, print, ["waiting"]).start()
            client.acquire_each(["a", "b"], wait=tenure.FOREVER)
        except KeyboardInterrupt:
            print("interrupted")
        input()
        client.time_left()
        print("answered")
        input()
        """)
    assert program.stdout.readline() == "connected\n"
    hosts[0].daemon.send_signal(signal.SIGSTOP)
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "waiting\n"
    program.send_signal(signal.SIGINT)
    assert program.stdout.readline() == "interrupted\n"
    hosts[0].daemon.send_signal(signal.SIGCONT)
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == "answered\n"
    assert hosts[1].gets("a", wait=PATIENCE) and hosts[1].gets("b", wait=PATIENCE)
    assert program.poll() is None


def test_a_forked_child_cannot_release_its_parents_lease(python, hosts):
    check(python, hosts, """
        lease = client.acquire("vm")
        if os.fork() == 0:
            with raises(tenure.Refused):
                lease.release()
            os._exit(0)
        assert os.wait()[1] == 0 and not free("vm")
        """)


def test_an_error_lists_the_missing_disks(python, cluster, hosts):
    for disk in [0, 2]:
        cluster.stop_disk(disk)
    eventually(lambda: hosts[0].status()["health"] == "unavailable")
    check(python, hosts, """
        for call in [lambda: client.acquire("a"), lambda: client.acquire_all(["a", "b"]),
                     lambda: client.leader("a")]:
            with raises(tenure.Unavailable) as failure:
                call()
            assert failure.value.disks == (0, 2)
        """)


def test_a_holder_hears_of_its_loss_though_the_daemon_is_frozen(python, cluster):
    cluster.format("--timers", "fast")
    [host] = cluster.join("alpha")
    eventually(lambda: host.status()["timers"]["expiry"] == 20)  # A joiner's is longer.
    program = python(host, """
        lease = client.acquire("vm")
        assert 0 < client.time_left() <= 20
        try:
            client.await_loss(wait=0.1)
        except tenure.Timeout:
            print("held")
        input()
        loss = client.await_loss(notice=12)
        print(*loss.leases, loss.time_left <= 12)
        """)
    assert program.stdout.readline() == "held\n"
    host.daemon.send_signal(signal.SIGSTOP)
    assert program.communicate("\n", PATIENCE)[0] == "vm True\n"


def test_a_watch_and_a_lease_outlast_a_restart_of_the_daemon(python, hosts):
    program = python(hosts[0], """
        with client.campaign("mine", b"first") as leadership:
            print("leading")
            print(client.next_leader("boss").value.decode())
            leadership.publish(b"second")
            print(client.leader("mine").value.decode())
        """)
    assert program.stdout.readline() == "leading\n"
    assert hosts[0].tenure("restart").returncode == 0
    hosts[1].start_tenure("elect", "boss", "--value", "here", "--", "cat")
    assert program.communicate(timeout=PATIENCE)[0] == "here\nsecond\n"
    assert hosts[1].gets("mine")


def test_the_installed_package_has_types(python_path, tmp_path):
    (tmp_path / "user.py").write_text(
        "import tenure\nterm: str = tenure.Client().campaign('x').term\n")
    done = subprocess.run([sys.executable, "-m", "mypy", "--strict", "user.py"], cwd=tmp_path,
                          env={**os.environ, "PYTHONPATH": str(python_path)}, text=True,
                          stdout=subprocess.PIPE)
    assert 'expression has type "int"' in done.stdout and "Found 1 error" in done.stdout


def test_a_grant_that_was_offered_never_ends_a_later_one(python, hosts):
    check(python, hosts, """
        with client.acquire("vm") as left:
            left.offer()
            with other.acquire("vm", presents=left.generation) as away:
                away.offer()
                back = client.acquire("vm", presents=away.generation, wait=30)
            for stale in (left.offer, lambda: left.publish(b"old")):
                with raises(tenure.Refused):
                    stale()
        with raises(tenure.Busy):
            other.acquire("vm")
        back.release()

        with client.acquire_all(["a", "b"]) as paused:
            paused.offer()
            client.acquire("a", presents=paused.generations["a"])
        assert not free("a") and free("b", "vm")
        """)


def test_a_grant_that_was_offered_never_closes_a_later_offer(python, hosts):
    check(python, hosts, """
        with client.acquire("vm") as first:
            first.offer()
            second = client.acquire("vm", presents=first.generation)
            second.offer()
        with raises(tenure.Busy):
            other.acquire("vm")
        second.release()
        assert free("vm")
        """)


def test_a_share_that_was_offered_never_closes_a_later_offer(python, hosts):
    check(python, hosts, """
        with client.acquire("base", shared=True) as first:
            first.offer()
            second = client.acquire("base", shared=True, presents=first.generation)
            second.offer()
        with raises(tenure.Busy):
            other.acquire("base")
        second.release()
        assert free("base")
        """)


def test_a_lease_that_was_ended_by_name_never_ends_a_later_grant(python, hosts):
    check(python, hosts, """
        first = client.campaign("boss")
        client.release(["boss"])
        second = client.campaign("boss", b"second")
        for late in [lambda: first.publish(b"first"), first.offer, first.resign,
                     lambda: client.release(["boss"], generations=[first.term])]:
            with raises(tenure.Refused, match=f"does not hold generation {first.term}"):
                late()
        assert (client.leader("boss").generation, client.leader("boss").value) == (
            second.term, b"second")
        """)


def test_a_givers_late_call_by_name_spares_what_another_thread_has_since(python, hosts):
    check(python, hosts, """
        from concurrent.futures import ThreadPoolExecutor
        elsewhere = ThreadPoolExecutor(1)
        first = client.acquire("vm")
        client.offer(["vm"])
        other.acquire("vm", presents=first.generation).release()
        second = elsewhere.submit(client.acquire, "vm", wait=60).result()
        with raises(tenure.Refused, match="another thread has been granted"):
            client.release(["vm"])
        elsewhere.submit(second.offer).result()
        client.close_offers(["vm"])
        assert states("vm")[0].offered
        second.release()
        assert free("vm")
        """)


def test_image_disks_that_could_be_read_only_once_are_refused(python, hosts):
    check(python, hosts, """
        with raises(TypeError, match="not an iterator"):
            client.acquire("vm", image_disks=map(int, "0,1".split(",")))
        assert free("vm")
        """)


def test_each_share_ends_its_own_grant_or_offer(python, hosts):
    check(python, hosts, """
        moving, staying = (client.acquire("base", shared=True) for _ in range(2))
        moving.offer()
        staying.release()
        other.acquire("base", shared=True, presents=moving.generation).release()
        moving.release()
        assert free("base")

        with other.acquire("busy"):
            client.acquire_each(["base", "base", "busy"], shared=True).release()
        assert free("base")
        """)


def test_a_watch_cannot_fill_the_daemons_memory_with_a_value(python, hosts):
    check(python, hosts, """
        from dataclasses import replace
        with client.campaign("boss"):
            seen = replace(client.leader("boss"), generation=2**62, value=bytes(1 << 20))
            with raises(tenure.Refused, match="the limit is 200"):
                client.next_leader("boss", seen, wait=1)
        """)


def test_a_client_that_holds_nothing_outlives_a_stop_and_a_start(cluster, python):
    cluster.format("--timers", "fast")
    [host] = cluster.join("alpha")
    program = python(host, f"""
        client.acquire("a", wait={PATIENCE}).release()
        print("released")
        input()
        client.acquire("a", wait={PATIENCE_TO_JOIN}).release()
        """)
    assert program.stdout.readline() == "released\n"
    host.daemon.terminate()
    assert host.daemon.wait(PATIENCE) == 0
    host.start_daemon()
    program.communicate("\n", timeout=PATIENCE_TO_JOIN + PATIENCE)
    assert program.returncode == 0


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "crash"])
def test_an_offer_from_an_earlier_daemon_keeps_no_new_lease_from_its_release(cluster, python, stop):
    cluster.format("--timers", "fast")
    alpha, beta = cluster.join("alpha", "beta")
    program = python(alpha, f"""
        lease = client.acquire("x", wait={PATIENCE})
        lease.offer()
        print(lease.generation)
        input()
        client.acquire("y", wait={PATIENCE})
        try:
            client.release(["x", "y"])
            print("released")
        except tenure.Unavailable:
            print("unavailable")
        input()
        """)
    generation = program.stdout.readline().strip()
    assert beta.tenure("run", "x", "--take", generation, "--", "true").returncode == 0
    eventually(lambda: alpha.status("x")["leases"][0]["state"] == "free")
    alpha.daemon.send_signal(stop)
    alpha.daemon.wait(PATIENCE)
    if stop == signal.SIGKILL:  # A daemon with another feeder takes nothing over.
        successor = Host(cluster, "gamma")
        successor.socket = alpha.socket
        alpha = successor
    alpha.start_daemon()
    print(file=program.stdin, flush=True)
    assert program.stdout.readline() == ("released\n" if stop == signal.SIGTERM else
                                         "unavailable\n")
    assert beta.gets("y", wait=PATIENCE)
