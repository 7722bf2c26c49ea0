"""An unprivileged member of the socket's group asks for too much at once."""

import os
import re
import signal
import socket
from pathlib import Path

import pytest

from small_cluster import PATIENCE, eventually
from test_users import ALICE, BOB, User, join, paused

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="acts as several users")


@pytest.fixture
def host(cluster):
    cluster.format()
    return join(cluster, "alpha")


def megabytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


@pytest.mark.parametrize("frames", ['frame("release", 2, [], True, ["x"] * 4096) * 300',
                                    'frame("publish", 2, "own", "v") * 10**6'])
def test_requests_that_wait_for_the_disks_count_against_their_user(cluster, host, frames):
    """Each name in a list of offers to close waits for a write, though there is no such offer."""
    alice = User(host, ALICE)
    alice("client.acquire('own')")
    for disk in cluster.disks[:2]:
        cluster.servers[disk].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, cluster.servers[disk].pid, os.WSTOPPED)
    alice("client.send('publish', 2, 'own', 'so that there is a write to wait for')")
    alice(f"client.socket.sendall(client.{frames})")
    assert "bytes of requests" in alice("client.receive()")
    assert megabytes(host.daemon) < 256


def test_a_status_may_not_repeat_a_name_and_the_clients_merge_repeats(host, python):
    """Each repeat would copy every reader of the lease."""
    host.hold("base")
    assert "listed twice" in User(host, ALICE)("call('status', 1, ['base'] * 4096)")
    names = ["base", "other", "base"]
    assert [lease["name"] for lease in host.status(*names)["leases"]] == names
    asker = python(host, f"print([state.holder is None for state in client.who_holds({names})])")
    assert asker.stdout.readline() == "[False, True, False]\n"


def test_a_full_backlog_does_not_shut_root_out(host):
    def is_connecting(process):
        return process.poll() is not None or "unix_wait" in Path(
            f"/proc/{process.pid}/wchan").read_text()

    with paused(host.daemon):
        with pytest.raises(BlockingIOError):
            while True:
                with socket.socket(socket.AF_UNIX) as link:
                    link.setblocking(False)
                    link.connect(str(host.socket))
        run = host.start_tenure("run", "vm", "--", "true")
        eventually(lambda: is_connecting(run))
    assert run.wait(PATIENCE) == 0, run.stderr.read()


@pytest.mark.parametrize("published", [False, True])
def test_a_restart_gives_a_user_no_more_places(host, published):
    """A lease with a value takes 5 places, so 409 fit in a user's 2,048."""
    alice = User(host, ALICE)
    value = "v" * 200
    leases = f"[[f'vm-{{n}}', None, 0, False, '{'' if published else value}'] for n in range(409)]"
    assert alice(f"call('acquire', 1, {leases}, 0, True)").startswith("['decisions'")
    if published:
        publish = f"{{call('publish', 2, f'vm-{{n}}', '{value}')[2] for n in range(409)}}"
        assert alice(publish) == "{None}\n"
    four_more = "[f'more-{n}' for n in range(4)]"
    assert not User(host, ALICE).takes(four_more)
    assert host.tenure("restart").returncode == 0
    assert not User(host, ALICE).takes(four_more)
    assert User(host, ALICE).takes("['one more']")


def offer_a_share(user):
    generation = user("call('acquire', 1, [['base', None, 0, True]], 0)[3][0][1]").strip()
    assert user("call('offer', 2, ['base'])") == "['done', 2, None]\n"
    return generation


def present(user, generation):
    return user(f"call('acquire', 3, [['base', None, {generation}, True]], 10**7)[3][0]")


@pytest.mark.parametrize("elsewhere", [False, True])
def test_only_its_user_takes_the_offer_of_a_share(cluster, host, elsewhere):
    """A presenter goes ahead of the writer that keeps Bob's plain request out."""
    giver = User(host, ALICE)
    generation = offer_a_share(giver)
    assert host.tenure("restart").returncode == 0
    there = join(cluster, "beta") if elsewhere else host
    alice, bob = User(there, ALICE), User(there, BOB)
    writer = there.start_tenure("run", "base", "-w", "60", "--", "true")
    assert "waiting" in writer.stderr.readline()
    eventually(lambda: "tenure_leases_waiting 1" in there.tenure("metrics").stdout)
    assert bob("call('acquire', 1, [['base', None, 0, True]], 0)[3][0][1]") == "0\n"
    assert "only root and the user" in present(bob, generation)
    assert present(alice, generation).endswith("None]\n")


def test_a_user_cannot_present_a_share_that_is_not_on_offer(host):
    alice = User(host, ALICE)
    generation = alice("call('acquire', 1, [['base', None, 0, True]], 0)[3][0][1]").strip()
    assert "only root and the user" in present(User(host, BOB), generation)


@pytest.fixture
def two_givers(host):
    """They keep their offers open, and share one generation."""
    givers = [User(host, ALICE), User(host, BOB)]
    [generation] = {offer_a_share(giver) for giver in givers}
    yield generation


def test_two_users_that_offer_one_share_can_each_take_it(host, two_givers):
    assert all(present(User(host, uid), two_givers).endswith("None]\n") for uid in (ALICE, BOB))


def test_a_third_user_cannot_take_a_share_that_two_offer(host, two_givers):
    assert "only root and the user" in present(User(host, BOB + 1), two_givers)


def test_another_host_lets_only_the_two_that_offer_a_share_take_it(cluster, two_givers):
    there = join(cluster, "beta")
    assert "only root and the user" in present(User(there, BOB + 1), two_givers)
    assert all(present(User(there, uid), two_givers).endswith("None]\n") for uid in (ALICE, BOB))


def test_a_third_user_that_offers_a_share_is_told_and_can_take_it_back(host, two_givers):
    third = User(host, BOB + 1)
    third("call('acquire', 1, [['base', None, 0, True]], 0)")
    assert "two other users" in third("call('offer', 2, ['base'])")
    assert "only root and the user" in present(User(host, BOB + 2), two_givers)
    assert present(third, two_givers).endswith("None]\n")
