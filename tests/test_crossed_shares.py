"""A client's shares of one lease can reach it in another order than they were granted in."""

import pytest
from small_cluster import PATIENCE, RawClient


@pytest.mark.parametrize("end", ["release", "offer"])
@pytest.mark.parametrize("abandoned", [True, False])
def test_the_end_of_a_share_leaves_the_one_that_is_on_its_way(hosts, end, abandoned):
    client = RawClient(hosts[0].socket)

    def call(*request):
        client.send(*request)
        assert client.receive() == ["done", 3, None]

    for request in (1, 2):
        client.send("acquire", request, [["base", [], 0, True]], 0)
        assert client.receive()[3][0][2] is None
    if end == "offer":
        call("offer", 3, ["base"], None, [[2, 0]])
        call("release", 3, [], True, ["base"])
    else:
        call("release", 3, ["base"], True, [], None, [[2, 0]])
    client.send("abandon", [], 1 if abandoned else 2, [])
    client.sync()
    assert hosts[1].gets("base", wait=PATIENCE if abandoned else 0) == abandoned
