"""What an unprivileged user can do to other users' leases, and to the host."""

import contextlib
import grp
import os
import signal
import socket
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from small_cluster import PATIENCE, Host, RawClient, eventually
from test_holders import start_raw_client
from test_restart import kill_daemon, resume

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="acts as several users")

GROUP = grp.getgrnam("users").gr_gid
ALICE, BOB = 61001, 61002


def join(cluster, name, under=()):
    """A host whose socket is open to GROUP."""
    host = Host(cluster, name)
    host.start_daemon("--socket-group", "users", under=under)
    eventually(lambda: host.event("voting"))
    cluster.folder.chmod(0o755)
    host.folder.chmod(0o755)
    return host


@pytest.fixture
def host(cluster):
    cluster.format()
    return join(cluster, "alpha")


class User:
    """A process of that user, which evaluates what it is sent."""

    PROGRAM = """
import os, select, socket, sys; from small_cluster import RawClient
path, uid, gid = sys.argv[1:]
os.setgroups([]); os.setgid(int(gid)); os.setuid(int(uid))
def connect(): return RawClient(path)
def call(*request): client.send(*request); return client.receive()
def present(lease, generation): return call("acquire", 9, [[lease, None, generation]], 10**7)
for line in sys.stdin:
    try: print(repr(eval(line)))
    except OSError as error: print(repr(str(error)))
"""

    def __init__(self, host, uid, gid=GROUP):
        self.process = host.cluster.start(
            sys.executable, "-uc", self.PROGRAM, host.socket, uid, gid, cwd=Path(__file__).parent,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.connected = self("bool(client := connect())")

    def __call__(self, expression):
        print(expression, file=self.process.stdin, flush=True)
        return self.process.stdout.readline()

    def takes(self, names):
        """Whether it is granted all of these, which are given as an expression."""
        reply = self(f"call('acquire', 1, [[name, None] for name in {names}], 0, True)")
        assert reply.startswith("['decisions'") or "may have at most" in reply, reply
        return reply.startswith("['decisions'")


@needs_root
def test_only_the_group_may_connect_and_nobody_reaches_the_watchdog(host):
    assert "Permission denied" in User(host, ALICE, gid=ALICE).connected
    member = User(host, ALICE)
    assert member.connected == "True\n"
    assert "Permission denied" in member(f"RawClient('{host.folder}/watchdog')")


@needs_root
def test_a_user_cannot_release_or_offer_anothers_lease_or_stop_the_host(host):
    User(host, ALICE)("client.acquire('vm')")
    bob = User(host, BOB)
    assert "does not hold" in bob("call('release', 2, ['vm'], True)")
    assert "does not hold" in bob("call('offer', 3, ['vm'])")
    assert "only root" in bob("call('leave', 4)")
    assert "only root" in bob("call('repair', 5, 2)")
    assert "names that start with" in bob("call('acquire', 6, [['tenure: disk repair', None]], 0)")
    assert not host.gets("vm")


@needs_root
def test_a_user_cannot_take_or_close_anothers_offer(cluster, host):
    alice = User(host, ALICE)
    generation = int(alice("client.acquire('vm')"))
    alice("call('offer', 2, ['vm'])")
    other = join(cluster, "beta")
    for bob in User(host, BOB), User(other, BOB):
        assert "made an offer" in bob(f"present('vm', {generation})[3][0][2][1]")
        bob("call('release', 2, [], True, ['vm'])")
    assert not host.gets("vm")
    assert int(User(other, ALICE)(f"present('vm', {generation})[3][0][1]")) > generation


def test_an_unknown_socket_group_is_refused(cluster):
    host = Host(cluster, "alpha")
    assert host.start_daemon("--socket-group", "no such").wait(PATIENCE) == 1
    assert "there is no such group" in host.log()


@needs_root
def test_users_leave_root_room_for_leases(host):
    alice, bob = User(host, ALICE), User(host, BOB)
    assert alice.takes("map(str, range(2048))")
    assert not alice.takes("['one more']")
    assert not bob.takes("[f'{n:0255}' for n in range(257)]")  # Each counts as four.
    assert bob.takes("[f'{n:0255}' for n in range(256)]")
    assert not bob.takes("['one more']")
    host.hold(*(f"vm-{n}" for n in range(1024)))
    alice("call('release', 2, ['7'], True)")
    assert alice.takes("['one more']")


@needs_root
def test_each_share_of_one_lease_takes_a_place(host):
    alice = User(host, ALICE)
    share = "call('acquire', 1, [['base', None, 0, True]], 0)"
    assert alice.takes("map(str, range(2045))")
    for _ in range(3):
        assert alice(share).startswith("['decisions'")
    assert "may have at most" in alice(share)
    alice("call('release', 2, ['base'], True)")
    assert alice(share).startswith("['decisions'")


@needs_root
def test_a_request_that_has_ended_counts_no_more(host):
    host.hold("vm")
    alice = User(host, ALICE)
    for together in "False", "True":
        alice(f"client.send('acquire', 2, [['vm', None]] + [[str(n), None] for n in range(2047)]"
              f" * {together}, 10**9, {together})")
        assert "cancelled" in alice("call('cancel', 2)")
        assert "held" in alice(f"call('acquire', 3, [['vm', None]], 0, {together})")
    assert alice("{call('status', 4, [])[0] for _ in range(70)}") == "{'status'}\n"
    assert alice.takes("[f'other-{n}' for n in range(2048)]")


@needs_root
def test_users_leave_root_room_for_connections(cluster):
    cluster.format()
    host = join(cluster, "alpha", under=["prlimit", "--nofile=88"])  # Enough for 8.
    for uid, more, refusal in (ALICE, 3, "at most 4"), (BOB, 1, "at most 6"):
        user = User(host, uid)
        user(f"len(clients := [connect() for _ in range({more})])")
        assert refusal in user("RawClient(path, version=None).receive()")
    assert host.gets("vm")


@needs_root
def test_a_user_at_its_limit_can_connect_again_after_a_restart(cluster):
    cluster.format()
    few_files = ["prlimit", "--nofile=88"]  # A user may have 4 connections.
    host = join(cluster, "alpha", under=few_files)
    holder, newcomer = User(host, ALICE), User(host, ALICE)
    for user in holder, newcomer:
        user("client.sync(), client.close()")
    hello = "(client := RawClient(path, None)).send('hello', 1, {}, 0, {}, {})"
    for token in 1, 2, 3:
        holder(hello.format(token, 0, False))
        holder(f"client.acquire('vm{token}')")
    kill_daemon(host)
    resume(host, "--socket-group", "users", under=few_files)

    # Holders that are not back take no room, and find some though others have taken it all.
    newcomer("len(clients := [connect() for _ in range(4)])")
    assert newcomer("[c.sync() for c in clients]") == "[None, None, None, None]\n"
    for token in 1, 2, 3:
        holder(hello.format(token, 1, True))
        assert holder(f"call('release', 2, ['vm{token}'], True)") == "['done', 2, None]\n"
    assert "at most 4" in holder("RawClient(path, version=None).receive()")


@needs_root
def test_a_user_cannot_fill_the_daemons_memory(host):
    alice = User(host, ALICE)
    # Each is a request of 2 MiB that lacks its last byte.
    alice("len(clients := [connect() for _ in range(100)])")
    for n in range(100):  # The daemon may hang up before all of it has been sent.
        alice(f"clients[{n}].socket.sendall((2 << 20).to_bytes(4, 'little') + bytes(2**21 - 1))")
    answered = "select.select([c.socket for c in clients], [], [], 0)[0]"
    eventually(lambda: int(alice(f"len({answered})")) >= 100 - 31)  # 32 would pass 64 MiB.
    assert "bytes of requests" in alice(f"{answered}[0].recv(200)")
    assert host.gets("vm")
    alice("[c.close() for c in clients]")
    eventually(lambda: User(host, ALICE)("call('confirm', 1)[0]") == "'confirmed'\n")


@contextlib.contextmanager
def paused(process):
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    yield
    process.send_signal(signal.SIGCONT)


def slow_to_close(listener):
    """A socket with unsent data, whose last close waits ten minutes for it."""
    sender = socket.create_connection(listener.getsockname())
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 600))
    sender.setblocking(False)
    with pytest.raises(BlockingIOError):
        while True:
            sender.send(bytes(1 << 16))
    return sender


@pytest.mark.parametrize("hang_up", [False, True])
def test_a_descriptor_that_is_slow_to_close_does_not_hold_up_the_daemon(hosts, hang_up):
    host = hosts[0]
    client = RawClient(host.socket)
    client.sync()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with paused(host.daemon), slow_to_close(listener) as slow:
            socket.send_fds(client.socket, [RawClient.frame("confirm", 1)], [slow.fileno()])
            if hang_up:
                client.close()
        if not hang_up:
            assert "may not send descriptors" in client.receive()[1]
            client.close()
        assert host.gets("vm", wait=PATIENCE) and host.gets("vm")


def test_a_descriptor_that_is_slow_to_close_does_not_hold_up_a_restart(hosts):
    host = hosts[0]
    _, goodbye = start_raw_client(host, """
from test_users import slow_to_close
client.acquire("own")
listener = socket.create_server(("127.0.0.1", 0))
with slow_to_close(listener) as slow:
    socket.send_fds(client.socket, [b"x"], [slow.fileno()])
    goodbye = client.receive()
print(goodbye)""")
    assert "may not send descriptors" in goodbye
    assert host.tenure("restart").returncode == 0
    assert host.gets("vm") and not host.gets("own")


@needs_root
def test_brief_watches_on_many_names_leave_room_for_other_users(host):
    def watches(user, names):
        """The answer to each, when it is cancelled at once."""
        return user(f"[(client.send('watch', 1, name, 0, ''), call('cancel', 1))[1][2][1] "
                    f"for name in {names}]")

    alice, bob = User(host, ALICE), User(host, BOB)
    assert "at most" not in watches(alice, "['polled'] * 600")
    assert "may have at most 512 names" in watches(alice, "map(str, range(1100))")
    assert "cancelled" in watches(bob, "['new']")
    eventually(lambda: "cancelled" in watches(alice, "['later']"))
