"""What an operator sees of a degraded cluster, and what `tenure disk repair` will not do."""

import pytest

from small_cluster import eventually


@pytest.fixture
def hosts(cluster):
    cluster.format("--renew", "1", "--fence", "16")
    hosts = cluster.join("alpha", "beta")
    eventually(lambda: all(host.status()["health"] == "healthy" for host in hosts))
    return hosts


def another_clusters_disk(cluster):
    cluster.format(disks=[cluster.add_disk(f"other{number}") for number in range(3)])
    return {"start": cluster.start_of("other1")}


def await_disk(host, state):
    """Returns all that `tenure status` prints, once disk 1 is in that state."""
    eventually(lambda: host.status()["disks"][1]["state"] == state)
    text = host.tenure("status").stdout
    rows = [line for line in text.splitlines() if not line.startswith("Problem:")]
    assert [row.split()[1] for row in rows if "disk1.sock" in row] == [state]
    return text


def assert_degraded(host, state, *words):
    text = await_disk(host, state)
    assert text.startswith("Cluster:   degraded: 2 of 3 disks are ok\n")
    assert all(word in text for word in words), text
    status = host.status()
    assert status["health"] == "degraded" and words[0] in status["disks"][1]["detail"]


def test_status_follows_a_disk_from_lost_to_repaired(cluster, hosts):
    alpha, beta = hosts
    alpha.hold("vm")
    cluster.stop_disk(1)
    assert_degraded(beta, "unreachable", "not connected")

    cluster.swap_disk(1, size=512 << 20)
    assert_degraded(beta, "empty", "not formatted", "run: tenure disk repair 1")

    assert beta.tenure("disk", "repair", "1").returncode == 0
    for host in hosts:
        assert_degraded(host, "stale", "catching up")
    assert await_disk(beta, "ok").startswith("Cluster:   healthy")
    assert [lease["name"] for lease in beta.status()["leases"]] == ["vm"]


def test_status_shows_an_old_disk_as_stale_until_it_has_caught_up(cluster, hosts):
    copy = cluster.start_of("disk1")
    hosts[0].hold("a new lease")
    eventually(lambda: b"a new lease" in cluster.start_of("disk1"))
    cluster.swap_disk(1, start=copy)

    assert_degraded(hosts[1], "stale", "lost writes")
    assert await_disk(hosts[1], "ok").startswith("Cluster:   healthy")


def test_status_shows_a_disk_that_cannot_be_compared_as_unverified(cluster, hosts):
    cluster.stop_disk(2)
    cluster.stop_disk(1)
    cluster.serve(cluster.folder / "disk1")

    # Most connections broke, so disk 0 is not trusted either.
    eventually(lambda: [disk["state"] for disk in hosts[0].status()["disks"][:2]]
               == ["unverified"] * 2)
    text = await_disk(hosts[0], "unverified")
    assert text.startswith("Cluster:   unavailable: 0 of 3") and "\nProblem:   no majority" in text
    assert await_disk(hosts[0], "ok").startswith("Cluster:   degraded: 2 of 3")


def test_status_lists_every_holder_by_name(hosts):
    hosts[0].hold("b", "d")
    hosts[1].hold("a", "c")
    holders = [("a", "beta"), ("b", "alpha"), ("c", "beta"), ("d", "alpha")]

    for host in hosts:
        leases = host.status()["leases"]
        assert [(lease["name"], lease["holder"]["host_name"]) for lease in leases] == holders
        rows = host.tenure("status").stdout.splitlines()[-4:]
        assert [tuple(row.split()[:2]) for row in rows] == holders
    assert hosts[0].status("z")["leases"] == [
        {"name": "z", "state": "free", "holder": None, "offered": False, "readers": [],
         "claimants": [], "image_disks": []}]


@pytest.mark.parametrize("contents, state, why", [
    (another_clusters_disk, "foreign", "belongs to another cluster"),
    (lambda cluster: {"start": cluster.start_of("disk0")}, "foreign", "this cluster's disk 0"),
    (lambda _: {"start": b"somebody's boot sector"}, "foreign", "holds other data"),
    (lambda _: {"start": bytes(65600) + b"somebody's file system"}, "foreign", "holds other data"),
    (lambda _: {"size": 1 << 20}, "empty", "has 1048576 bytes, and needs"),
], ids=["foreign", "twin", "boot-sector", "file-system", "too-small"])
def test_repair_refuses_the_wrong_disk_and_nobody_writes_it(cluster, hosts, contents, state, why):
    cluster.swap_disk(1, **contents(cluster))
    before = cluster.start_of("disk1")
    text = await_disk(hosts[0], state)
    assert "degraded" in text and ("Put the right disk" in text) == (state == "foreign")

    refusal = hosts[0].tenure("disk", "repair", "1")
    assert refusal.returncode == 2 and why in refusal.stderr
    assert hosts[1].gets("vm")
    assert hosts[0].status()["disks"][1]["state"] == state
    assert cluster.start_of("disk1") == before


def test_repair_refuses_a_healthy_a_dead_or_an_unknown_disk(cluster, hosts):
    hosts[0].hold("vm")
    for number, why in [(1, "is not empty"), (3, "there is no disk 3")]:
        refusal = hosts[1].tenure("disk", "repair", str(number))
        assert refusal.returncode == 2 and why in refusal.stderr
    assert [host.status()["health"] for host in hosts] == ["healthy"] * 2

    cluster.stop_disk(2)
    refusal = hosts[1].tenure("disk", "repair", "2")
    assert refusal.returncode == 2 and "disk 2" in refusal.stderr
    # Disks 0 and 1 are now the only majority, and both still have the grant.
    assert not hosts[1].gets("vm") and hosts[1].gets("another")


def test_of_two_repairs_at_once_one_is_refused(cluster, hosts):
    cluster.swap_disk(1)
    for host in hosts:
        await_disk(host, "empty")

    repairs = [host.start_tenure("disk", "repair", "1") for host in hosts]
    assert sorted(repair.wait() for repair in repairs) == [0, 2]
    await_disk(hosts[0], "ok")
