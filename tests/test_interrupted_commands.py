"""Ctrl-C while an operator's command, such as `tenure disk gone`, is still waiting."""

import contextlib
import signal
import time

from libvirtd_files import LostClient
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_cordons import cordoned
from test_lost import lose, lost
from test_restart import TokenClient

REPAIR_LEASE = "tenure: disk repair"


def disk(host):
    return host.status()["disks"][2]


def interrupt(host, verb):
    """Returns once the daemon is no longer at work on it."""
    command = host.cluster.start(
        "env", "--default-signal=INT", host.cluster.bin_dir / "tenure", "disk", verb, "2",
        env=host.environment)
    eventually(lambda: host.tenure("who", REPAIR_LEASE).returncode == 0)
    command.send_signal(signal.SIGINT)
    assert command.wait(PATIENCE) != 0
    eventually(lambda: host.tenure("who", REPAIR_LEASE).returncode == 1)


def test_the_array_is_not_declared_gone(cluster):
    cluster.format("--timers", "default")
    alpha, _ = cluster.join("alpha", "beta")
    cluster.stop_disk(2)
    eventually(lambda: disk(alpha)["state"] == "unreachable")
    interrupt(alpha, "gone")
    assert "declared gone" not in disk(alpha)["detail"]


def test_the_disk_is_not_adopted(cluster):
    cluster.format("--timers", "default", "--drain", "12")
    [alpha] = cluster.join("alpha")
    cluster.swap_disk(2)
    eventually(lambda: disk(alpha)["state"] == "empty")
    interrupt(alpha, "repair")
    assert '"blank"' in cluster.tenure("dump", cluster.disks[2], "--json").stdout


def test_the_cordon_stays(cluster):
    cluster.format()
    alpha, _ = cluster.join("alpha", "beta")
    eventually(lambda: alpha.tenure("cordon", "beta").returncode == 0)
    other_command = alpha.hold("tenure: cordons", "--wait", "30")
    command = alpha.start_tenure("uncordon", "beta")
    time.sleep(WRONG_RELEASE_SHOWS)  # Its request should be waiting by then. A miss passes too.
    command.kill()
    command.wait()
    other_command.communicate(timeout=PATIENCE)
    eventually(lambda: alpha.tenure("uncordon", "alpha").returncode == 0)
    assert cordoned(alpha) == {"beta"}


def test_the_lost_lease_is_not_forgotten(cluster, tmp_path):
    host, forget = lose(cluster, tmp_path, "vm"), 11
    for server in cluster.servers.values():
        server.send_signal(signal.SIGSTOP)
    with contextlib.closing(LostClient(host.socket)) as client:
        client.send("lost", 2, forget, "vm", 0, [[], [], False, False], [["", "", 0, 0, []], b""],
                    [], 0)
        client.ask_about(client.LIST_RESCUES)
    for _ in range(3):  # The daemon has seen the first client go by the last answer.
        with contextlib.closing(LostClient(host.socket)) as client:
            client.ask_about(client.LIST_RESCUES)
    for server in cluster.servers.values():
        server.send_signal(signal.SIGCONT)
    time.sleep(WRONG_RELEASE_SHOWS)
    assert eventually(lambda: lost(host))["vm"]["definition"] == "ready"


def test_a_repair_that_is_sent_again_does_not_say_that_nothing_changed(cluster):
    """The client stands for one whose daemon was replaced before it could answer."""
    refused, unavailable = 4, 3
    cluster.format()
    [host] = cluster.join("alpha")
    cluster.swap_disk(2)
    eventually(lambda: host.tenure("disk", "repair", "2").returncode == 0)
    client = TokenClient(host, resent=1)
    for request, code in [(1, unavailable), (2, refused)]:
        client.send("repair", request, 2)
        assert client.receive()[2][0] == code
