"""Ctrl-C while `tenure disk gone`, `tenure disk repair` or `tenure uncordon` is still waiting."""

import signal
import time

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_cordons import cordoned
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
