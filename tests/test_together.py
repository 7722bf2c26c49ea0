"""Leases that are asked for all or none, through the lab."""

from lab import at, replay


def together(seconds, host, leases, **fields):
    return at(seconds, "acquire", hosts=[host], leases=leases, together=True, **fields)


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
