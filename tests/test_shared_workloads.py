"""The lab plays shared leases on real processes."""

from lab import LiveCluster, wait_until


def test_a_writer_waits_for_live_readers_and_for_the_reset_of_a_dead_one(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=3) as cluster:
        first, second, other = (
            cluster.acquire(host, "base", shared=True, write_every=0.1, wait=60)
            for host in (0, 0, 1))
        assert first.shared and first.generation == second.generation
        assert other.outcome == "granted"
        assert "shared by host" in cluster.acquire(2, "base").reason

        writer = cluster.do("acquire", hosts=[2], leases=["base"], wait=120, write_every=0.1)
        cluster.do("freeze_host", hosts=[1], only="daemon", for_=120)
        reset = cluster.wait_for("down", host=1)
        assert not cluster.history().all("result", line=writer)

        cluster.do("release", hosts=[0], leases=["base"])
        grant = cluster.wait_for("result", line=writer)
        assert grant.t > reset.t and grant.generation > max(first.generation, other.generation)
        assert len(cluster.history().all("ended", host=0)) == 2


def test_one_of_two_shares_is_handed_over_past_a_waiting_writer(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=3) as cluster:
        for _ in range(2):
            assert cluster.acquire(0, "base", shared=True, wait=60).outcome == "granted"
        writer = cluster.do("acquire", hosts=[2], leases=["base"], wait=120)
        wait_until(lambda: cluster.acquire(1, "base", shared=True, hold=0).outcome == "busy",
                   "the writer to keep readers out")

        move = cluster.do("handover", from_=0, to=1, leases=["base"], wait=60)
        moved = cluster.wait_for("result", line=move)
        assert moved.outcome == "granted" and moved.shared

        cluster.do("release", hosts="all", leases=["base"])
        assert cluster.wait_for("result", line=writer).outcome == "granted"
