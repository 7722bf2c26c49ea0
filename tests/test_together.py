"""Leases that are asked for all or none, through the lab and the daemon's socket."""

import pytest
from lab import at, replay
from small_cluster import PATIENCE, RawClient


def together(seconds, host, leases, **fields):
    return at(seconds, "acquire", hosts=[host], leases=leases, together=True, **fields)


@pytest.mark.quiet
def test_a_call_gets_all_or_none_and_opposing_orders_do_not_deadlock(bin_dir, tmp_path):
    orders = [["x", "y"], ["y", "z"], ["z", "y", "x"]]
    run = replay(bin_dir, tmp_path,
                 at(0, "acquire", hosts=[0], leases=["b"], wait=10),
                 *[together(0, host, order, wait=30, hold=0.1, write_every=0.05)
                   for host, order in enumerate(orders)],
                 together(5, 1, ["c", "b", "a"]),
                 together(6, 2, ["a", "c"], wait=30),
                 hosts=3, duration=15)
    history = run.history

    for line, order in enumerate(orders, start=3):
        assert history.outcomes(line=line) == ["granted"] * len(order)
    assert history.outcomes(line=6) == ["busy"] * 3
    assert history.outcomes(line=7) == ["granted"] * 2


def test_a_call_survives_the_reply_to_an_abandoned_one_with_its_id(hosts):
    holder = hosts[1].hold("b")
    client = RawClient(hosts[0].socket)
    both = [["a", None], ["b", None]]
    client.socket.sendall(
        client.frame("acquire", 1, both, PATIENCE * 10**6) + client.frame("abandon", [], 1, []) +
        client.frame("acquire", 1, both, PATIENCE * 10**6, True))
    client.send("confirm", 0)
    while client.receive()[0] != "confirmed":
        pass

    holder.communicate(timeout=PATIENCE)
    while not (decisions := client.receive()[3]):
        pass
    assert [error for _, _, error in decisions] == [None, None]
    assert hosts[0].daemon.poll() is None
