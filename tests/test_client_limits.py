"""Clients get what they ask for in bulk, and cannot crowd out renewals or each other."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from small_cluster import PATIENCE, Host, RawClient, eventually


@pytest.mark.quiet
def test_one_call_takes_4000_leases(hosts):
    leases = [f"vm-{n}" for n in range(4000)]
    holder = hosts[0].hold(*leases)
    assert len(hosts[0].status()["leases"]) == 4000
    assert holder.communicate() == ("", "")
    assert hosts[1].gets("vm-3999")


def test_a_free_lease_does_not_wait_for_a_held_one(hosts):
    hosts[0].hold("held")
    client = RawClient(hosts[1].socket)
    client.ask(5, ["held", "free"], wait=600)
    [[index, generation, error]] = client.receive()[3]
    assert (index, error) == (1, None) and generation > 0
    client.send("cancel", 5)
    [[index, _, error]] = client.receive()[3]
    assert index == 0 and "cancelled" in error[1]


def test_open_requests_are_bounded(cluster):
    cluster.format("--renew", "1", "--fence", "10")  # A slow cancellation would expire the host.
    hosts = cluster.join("alpha")
    hosts[0].hold("vm")
    clients = [RawClient(hosts[0].socket) for _ in range(5)]
    for client in clients[:4]:
        for request in range(5):
            client.ask(request, ["vm"] * 4096, wait=600)
        kind, request, error = client.receive()
        assert (kind, request) == ("done", 4) and "16384" in error[1]
    clients[4].ask(1, ["other"])
    assert "65536" in clients[4].receive()[2][1]
    for client in clients:
        client.close()
    eventually(lambda: hosts[0].tenure("run", "other", "--", "true").returncode == 0)


def test_connections_are_bounded_by_the_descriptors(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    host.start_daemon(under=["prlimit", "--nofile=94"])
    eventually(lambda: host.event("voting"))
    clients = [RawClient(host.socket) for _ in range(10)]
    done = host.tenure("status")
    assert done.returncode == 69 and "10 clients are connected" in done.stderr
    clients.pop().close()
    eventually(lambda: host.tenure("status").returncode == 0)


def test_a_client_that_never_reads_is_dismissed_and_keeps_its_lease(hosts):
    client = RawClient(hosts[0].socket)
    client.acquire("vm")
    client.socket.sendall(RawClient.frame("release", 1, ["x" * 255], True) * 50_000)
    eventually(lambda: "behind in reading" in hosts[0].log())
    assert not hosts[1].gets("vm")


def test_floods_cost_no_host_its_id(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [host] = cluster.join("alpha")
    holder = host.hold("vm")
    end = time.monotonic() + 12  # Two expiries.
    names = [f"vm-{n}" for n in range(4096)]
    floods = [
        RawClient.frame("cancel", 1) * 100_000,
        RawClient.frame("status", 1, names),
        b"".join(RawClient.frame("acquire", n, [["vm", None]] * 4096, 10**9) for n in range(4)),
        RawClient.frame("acquire", 1, [[name, None] for name in names], 0)
        + RawClient.frame("abandon", []),
        bytes(1 << 20),
    ]

    def flood(payload):
        while time.monotonic() < end:
            with contextlib.suppress(ConnectionError):
                with contextlib.closing(RawClient(host.socket)) as client:
                    client.socket.sendall(payload * 3)

    with ThreadPoolExecutor(2 * len(floods)) as pool:
        list(pool.map(flood, 2 * floods))
    assert holder.poll() is None and not host.event("expired")
    eventually(lambda: host.tenure("run", "new", "-w", str(PATIENCE), "--", "true").returncode == 0)
