"""Whatever an unprivileged user asks for, the daemon lives, and root keeps its part of the host."""

import os
import re
import signal
from pathlib import Path

import pytest

from small_cluster import PATIENCE, Host, RawClient, eventually
from test_bundles import IMAGE, located
from test_floods import megabytes
from test_request_sequences import LOST, frame, list_of_lost
from test_users import ALICE, BOB, User, join, needs_root

pytestmark = needs_root

BIG = "'x' * 2_000_000"


@pytest.fixture
def host(cluster):
    cluster.format("--will-size", "2MiB")
    host = join(cluster, "alpha")
    assert host.gets("first", wait=2 * PATIENCE - 5)
    return host


def test_a_status_with_an_empty_name_beside_an_image_is_refused(host):
    reply = User(host, ALICE)(f"call('status', 1, ['', '{IMAGE}'], {located(1)})")
    assert reply.startswith("['done', 1, [") and host.daemon.poll() is None


@pytest.mark.parametrize("request_", [
    f"'acquire', n, [['vm', None]], 10**9, False, [], {located(0, BIG)}",
    f"'acquire', n, [['vm', None, HELD, False, {BIG}]], 10**9, False, [], {located(0)}"],
    ids=["location", "value"])
def test_long_fields_are_not_kept(host, request_):
    root = RawClient(host.socket)
    request_ = request_.replace("HELD", str(root.acquire("vm")))
    alice = User(host, ALICE)
    alice(f"len([client.send({request_}) for n in range(1, 121)])")
    alice("client.send('confirm', 0)")
    assert alice("'goodbye' in iter(lambda: client.receive()[0], 'confirmed')") == "False\n"
    assert megabytes(host.daemon) < 128


def test_users_leave_root_room_for_definitions(cluster, host):
    users = User(host, ALICE), User(host, BOB)
    for user, count in zip(users, [2048, 1024]):
        assert user.takes(f"[os.urandom(47).hex() for _ in range({count})]")
    eventually(lambda: "would not be listed as lost" in host.log())
    (cluster.folder / "guest").write_text(os.urandom(1500).hex())
    for _ in "before a restart", "after it":
        done = host.tenure("run", "guest" * 50, "--definition", cluster.folder / "guest",
                           "--wait", "20", "--", "true")
        assert done.returncode == 0, done.stderr
        assert host.tenure("restart").returncode == 0


def test_released_handovers_count_against_users_until_their_entries_go(cluster, host):
    """They stay until the giver has closed its offers, and this one is frozen."""
    there = join(cluster, "beta")
    giver = User(there, ALICE)
    leases = giver("[[str(n), None, generation] for n, generation, _ in call("
                   "'acquire', 1, [[str(n), None] for n in range(2000)], 10**8, True)[3]]").strip()
    names = "[str(n) for n in range(2000)]"
    assert giver(f"call('offer', 2, {names})") == "['done', 2, None]\n"
    there.daemon.send_signal(signal.SIGSTOP)
    alice = User(host, ALICE)
    alice(f"client.send('acquire', 1, {leases}, 10**7)")
    granted = 0
    while granted < 2000:
        granted += int(alice("sum(error is None for _, _, error in client.receive()[3])"))
    assert alice(f"call('release', 2, {names}, True)") == "['done', 2, None]\n"
    assert not alice.takes("[f'more-{n}' for n in range(2000)]")
    there.daemon.send_signal(signal.SIGCONT)
    giver(f"call('release', 3, [], True, {names})")
    eventually(lambda: alice.takes("[f'more-{n}' for n in range(2000)]"))


@pytest.fixture
def crowded_host(cluster):
    """Its status takes over 1 MiB."""
    cluster.format()
    hosts = [Host(cluster, name) for name in ("beta", "gamma", "delta")]
    for each in hosts:
        each.start_daemon()
    host = join(cluster, "alpha")
    for each in hosts:
        eventually(lambda: each.event("joined"))
        each.hold(*(f"{each.name}-{n:080}" for n in range(4000)), "--wait", "forever")
    return host


def test_many_statuses_at_once_take_little_more_memory_than_one(crowded_host):
    alice = User(crowded_host, ALICE)
    idle = megabytes(crowded_host.daemon)
    alice("call('status', 1, [])[0]")
    one = megabytes(crowded_host.daemon) - idle
    alice("len(clients := [connect() for _ in range(32)])")
    alice("len([each.send('status', 1, []) for each in clients])")
    assert alice("{each.receive()[0] for each in clients} - {'done'}") == "{'status'}\n"
    assert megabytes(crowded_host.daemon) - idle < 3 * one + 64  # Unread replies may take 64 MiB.


def test_long_statuses_do_not_get_a_holder_disconnected(crowded_host):
    """One reply can pass the limit on what is unread. Here eight do."""
    client, other = RawClient(crowded_host.socket), RawClient(crowded_host.socket)
    client.ask(1, ["vm"], wait=PATIENCE)
    client.receive()
    for request_id in range(2, 10):
        client.send("status", request_id, [])
        other.send("status", request_id, [])
        other.receive()
    client.send("release", 10, ["vm"], True)
    assert sorted(client.receive()[0] for _ in range(9)) == ["done"] + ["status"] * 8
    assert crowded_host.gets("vm")


def test_a_user_may_wait_for_its_own_share_to_be_offered(host):
    giver, taker = User(host, ALICE), User(host, ALICE)
    generation = giver("call('acquire', 1, [['base', None, 0, True]], 0)[3][0][1]").strip()
    present = f"'acquire', 1, [['base', None, {generation}, True]]"
    assert "shared by host alpha" in taker(f"call({present}, 0)")
    taker(f"client.send({present}, 10**8), client.sync()")
    giver("call('offer', 2, ['base'])")
    assert taker("client.receive()[3][0][2]") == "None\n"


def test_roots_lists_of_lost_leases_count_as_open_reports(cluster, host):
    for server in cluster.servers.values():
        server.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, server.pid, os.WSTOPPED)
    client = RawClient(host.socket)
    statuses = b"".join(client.frame("status", request_id, []) for request_id in range(1, 65))
    client.socket.sendall(statuses + frame(LOST, list_of_lost(65, [])))
    _, request_id, error = client.receive()
    assert request_id == 65 and "which is the limit" in error[1]


def test_a_release_of_many_shares_of_one_lease_is_no_more_work_than_of_many_leases(host):
    """The work grew with the square of their number, until the host could not renew."""
    def ticks():
        task = Path(f"/proc/{host.daemon.pid}/task/{host.daemon.pid}/stat")
        return int(task.read_text().split()[13])

    def work_of_release(names):
        client = RawClient(host.socket)
        for request_id in range(1, 9):
            client.send("acquire", request_id, [[name, None, 0, True] for name in names], 10**8)
            left = len(names)
            while left:
                left -= sum(error is None for _, _, error in client.receive()[3])
        before = ticks()
        client.send("release", 9, names, True)
        assert client.receive() == ["done", 9, None]
        return ticks() - before

    of_many = work_of_release([str(n % 2048) for n in range(4096)])
    assert work_of_release(["base"] * 4096) < 10 * max(of_many, 10)


def test_holders_that_end_together_leave_no_heaps_behind(host):
    """Each thread would get a heap of its own, which is never given back while it is locked."""
    def heaps():
        maps = Path(f"/proc/{host.daemon.pid}/maps").read_text()
        reserved = re.findall(r"^(\w+)-(\w+) ---p", maps, re.M)
        return sum(int(end, 16) - int(start, 16) > 32 << 20 for start, end in reserved)

    before = heaps()
    holders = [host.hold(f"vm-{n}") for n in range(20)]
    for holder in holders:
        os.kill(holder.command, signal.SIGKILL)
    for holder in holders:
        holder.wait(2 * PATIENCE)
    assert heaps() == before


def test_each_alias_of_a_shared_image_takes_a_place(host):
    alice = User(host, ALICE)
    assert alice.takes("map(str, range(2048 - 100))")
    share = ("call('acquire', 2, [['base', None, 0, True, '', url := f'nbd://filer{n}/vm']], 10**7,"
             " True, [], [[0, 3, url, 0, 0, '', 0, '', '', '', '']])[0]")
    assert 10 < int(alice(f"[{share} for n in range(60)].count('decisions')")) < 40


def test_a_user_at_its_limit_can_take_its_offer_back(host):
    alice = User(host, ALICE)
    generation = int(alice("client.acquire('vm')"))
    assert alice.takes("[str(n) for n in range(2047)]")
    assert alice("call('offer', 2, ['vm'])") == "['done', 2, None]\n"
    assert not alice.takes("['one more']")
    assert alice(f"call('acquire', 3, [['vm', None, {generation}]], 10**7)").endswith("None]]]\n")
