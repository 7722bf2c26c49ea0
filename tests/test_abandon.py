"""A client that gives up one acquire, whose grants may be on their way."""

from small_cluster import PATIENCE, RawClient

SHARE = ["base", None, 0, True, ""]


def granted(client, request_id, leases):
    client.send("acquire", request_id, leases, PATIENCE * 10**6)
    decisions = []
    while len(decisions) < len(leases):
        decisions += client.receive()[3]
    assert all(error is None for _, _, error in decisions)


def test_only_that_requests_unheard_grants_are_released(hosts):
    client = RawClient(hosts[0].socket)
    granted(client, 1, [["earlier", None], SHARE])
    granted(client, 2, [["unheard", None], ["heard", None], SHARE])
    client.send("abandon", [], 2, [1])

    assert hosts[1].gets("unheard", wait=PATIENCE)
    assert not any(hosts[1].gets(lease) for lease in ["earlier", "heard", "base"])
    client.send("release", 3, ["base"], True)
    assert client.receive() == ["done", 3, None]
    assert hosts[1].gets("base", wait=PATIENCE)
    client.close()
