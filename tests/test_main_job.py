"""Leases, fencing and failover, end to end: the standard scenarios at a small size."""

from collections import Counter

import pytest
from lab import QUICK, at, replay, replay_generated

pytestmark = pytest.mark.quiet


def share_of(host, count):
    return [f"vm-{host}-{index}" for index in range(count)]


def change_hands(seconds, hosts):
    """Each host gives up its first lease, which its neighbour is asking for."""
    for host in range(hosts):
        yield at(seconds, "release", hosts=[host], leases=share_of(host, 1))
        yield at(seconds, "acquire", hosts=[(host + 1) % hosts], leases=share_of(host, 1), wait=40,
                 write_every=1, tag="move")


def test_a_stall_of_every_array_resets_nobody(bin_dir, tmp_path):
    hosts = 6
    run = replay(
        bin_dir, tmp_path,
        *(at(0, "acquire", hosts=[host], leases=share_of(host, 10), wait=5, write_every=1,
             tag="start") for host in range(hosts)),
        at(4, "stall", disks="all", for_=15),
        *change_hands(5, hosts),
        hosts=hosts, duration=30, timers="fast")

    assert run.history.all("down") == []
    assert [result.outcome for result in run.tagged("start")] == ["granted"] * 60
    assert [result.outcome for result in run.tagged("move")] == ["granted"] * hosts
    stall_over = run.history.one("fault", state="off").t
    assert min(result.t for result in run.tagged("move")) > stall_over


def test_acquires_go_on_while_one_array_is_paused(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(0, "stall", disks=[1], for_=120),
        *(at(second, "acquire", hosts=[second % 4], leases=[f"vm-{second % 3}"], wait=5, hold=0.2,
             tag="paused") for second in range(1, 13)),
        hosts=4, duration=16)

    assert run.history.all("down") == []
    assert [result.outcome for result in run.tagged("paused")] == ["granted"] * 12


def test_in_a_storm_each_lease_gets_one_new_holder_after_the_death(bin_dir, tmp_path):
    leases = share_of(0, 30)
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=leases, wait=3, write_every=0.5),
        at(3, "kill_host", hosts=[0], after_renewal=True),
        at(3, "acquire", hosts=list(range(1, 8)), leases=leases, wait=22, write_every=0.5,
           tag="storm"),
        hosts=8, duration=28)

    death = run.history.one("down", host=0, why="killed")
    won = [result for result in run.tagged("storm") if result.outcome == "granted"]
    assert Counter(result.lease for result in won) == Counter(leases)
    # The kill came just after a renewal, so nearly the whole fence time had yet to pass.
    assert min(result.t for result in won) > death.t + QUICK["fence"] - QUICK["renew"] / 2
    for result in won:
        assert result.generation > run.history.grant(host=0, lease=result.lease).generation
        assert run.history.all("write", lease=result.lease, generation=result.generation)
    assert Counter(result.outcome for result in run.tagged("storm"))["timeout"] == 30 * 6


def test_hosts_that_restart_together_get_distinct_ids_even_as_clones(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(1, "kill_host", hosts=list(range(1, 10))),
        at(1, "start_host", hosts=[1, 2, 3]),
        at(1, "start_host", hosts=[4, 5], state="empty"),
        at(1, "start_host", hosts=[6, 7], state={"clone_of": 0}),
        at(1, "start_host", hosts=[8, 9], state={"clone_of": 1}),
        hosts=10, duration=40)

    running = [run.history.one("joined", host=0)] + run.history.all("joined", boot=2)
    assert sorted(joined.host for joined in running) == list(range(10))
    assert len({joined.host_id for joined in running}) == 10
    assert run.history.all("down", why="reset") == []


def test_a_cold_start_grants_every_lease(bin_dir, tmp_path):
    run = replay_generated(bin_dir, tmp_path, "cold-start", "--hosts", 6, "--leases", 300,
                           "--timers", "fast", "--length", 10)

    grants = run.history.grants()
    assert len({grant.lease for grant in grants}) == 300

    def written_beyond_renewals(disk):
        seconds = [io for io in run.history.all("io", disk=disk) if io.t > 0]
        busy = [io.written_bytes for io in seconds if io.t <= grants[-1].t + 1.5]
        idle = [io.written_bytes for io in seconds[len(busy):]]
        return sum(busy) - len(busy) * max(idle)

    # However grants share sectors, a majority saved a name's hash and a generation of each.
    assert sorted(map(written_beyond_renewals, range(3)))[1] >= 300 * 16


def test_churn_answers_every_request(bin_dir, tmp_path):
    run = replay_generated(bin_dir, tmp_path, "churn", "--hosts", 6, "--leases", 0, "--names", 40,
                           "--rate", 30, "--hold", 0.1, "--wait", 3, "--length", 5,
                           "--timers", "fast")

    asked = run.lines(do="acquire")
    assert len(asked) > 100
    assert sorted(result.line for result in run.history.all("result")) == asked
    assert len(run.history.grants()) > len(asked) / 2


def test_a_host_cut_off_from_two_arrays_is_reset_before_its_lease_moves(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=["vm"], wait=2, write_every=0.2),
        at(2, "cut", hosts=[0], disks=[0, 1], for_=60),
        at(2, "acquire", hosts=[1], leases=["vm"], wait=30, write_every=0.2),
        hosts=3, duration=22)

    reset = run.history.one("down", host=0, why="reset")
    assert reset.t < run.history.grant(host=1).t
    assert run.history.all("ended") == []
    generations = [write.generation for write in run.history.all("write")]
    assert generations == sorted(generations) and len(set(generations)) == 2


def test_with_two_arrays_down_acquires_fail_and_say_why(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(0, "kill_disk", disks=[0, 2]),
        at(1, "acquire", hosts=[0], leases=["vm"], wait=1, tag="down"),
        at(9, "start_disk", disks=[0, 2]),
        at(9, "acquire", hosts=[1], leases=["vm"], wait=10, tag="back"),
        hosts=2, duration=20, timers="fast")

    [refusal] = run.tagged("down")
    assert refusal.outcome == "unavailable" and "disk" in refusal.reason
    assert [result.outcome for result in run.tagged("back")] == ["granted"]


def test_a_dead_leader_is_replaced_with_a_higher_term(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(0, "campaign", hosts=[0], election="scheduler"),
        at(2, "campaign", hosts=[1, 2], election="scheduler"),
        at(3, "kill_host", hosts=[0]),
        hosts=3, duration=20)

    first, second = run.history.grants(lease="scheduler")
    assert first.host == 0 and second.host != 0
    assert second.generation > first.generation
    assert second.t > run.history.one("down", host=0).t
