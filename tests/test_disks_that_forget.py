"""A disk comes back old or empty, or wakes with a dead holder's writes in its queue."""

import contextlib
import itertools
import json
import threading
import time
import zlib

import pytest
from lab import LiveCluster, at, replay, replay_generated, wait_until
from onlooker import HEADER

A, B, C = range(3)
HOLDER, RIVAL, WITNESS = range(3)
# Long enough for a host to lose a disk, drain it and go on.
TIMERS = {"renew": 1, "fence": 16}
FOR_GOOD = 600


def images_on(disk, count):
    names = (f"vm-{number}" for number in itertools.count())
    return list(itertools.islice((n for n in names if zlib.crc32(n.encode()) % 3 == disk), count))


[VM] = images_on(A, 1)


def state_of(lab, host, disk):
    return json.loads(lab.run(host, "tenure", "status", "--json").stdout)["disks"][disk]["state"]


@contextlib.contextmanager
def three_hosts(bin_dir, folder):
    """Each has its own ID. A claim that every contender loses holds up a new disk for a fence
    time, and the hosts that need that disk would not last so long."""
    hosts = [HOLDER, RIVAL, WITNESS]
    with LiveCluster(bin_dir, folder, hosts=3, down=hosts, timers=TIMERS) as lab:
        for host in hosts:
            lab.do("start_host", hosts=[host], host_id=host + 1)
        for host in hosts:
            lab.wait_for_vote(host)
        yield lab


def grant_on_a_and_b_only(lab):
    """Then B crashes. The rival has had no sight of the grant, and never sees A again."""
    lab.do("snapshot_disk", disks=[B])
    lab.do("cut", hosts=[HOLDER], disks=[C], for_=FOR_GOOD)
    lab.do("cut", hosts=[RIVAL], disks=[A], for_=FOR_GOOD)
    lab.do("cut", hosts=[RIVAL], disks=[B], for_=2)
    grant = lab.acquire(HOLDER, VM, wait=10, write_every=0.2)
    lab.do("kill_disk", disks=[B])
    assert grant.outcome == "granted"
    return grant


def bring_back_b(lab, how):
    lab.do("start_disk", disks=[B], state="snapshot" if how == "old" else "empty")
    if how == "repaired":
        wait_until(lambda: state_of(lab, WITNESS, B) == "empty", "B to show as empty")
        # The holder is dead or cut from B, so it cannot say which array its address leads to.
        repair = lab.run(WITNESS, "tenure", "disk", "repair", str(B), "--vacated")
        assert repair.returncode == 0, repair.stderr


@pytest.mark.parametrize("how", ["old", "empty", "repaired"])
def test_a_rival_that_sees_only_b_and_c_is_refused(bin_dir, tmp_path, how):
    with three_hosts(bin_dir, tmp_path) as lab:
        grant_on_a_and_b_only(lab)
        # For a while the holder cannot put back what B forgot.
        lab.do("cut", hosts=[HOLDER], disks=[B], for_=5)
        lab.do("acquire", hosts=[RIVAL], leases=[VM], wait=FOR_GOOD)
        bring_back_b(lab, how)

        if how == "empty":
            # One disk is no majority, for either of them.
            lab.wait_for("down", host=RIVAL, why="reset")
        else:
            wait_until(lambda: state_of(lab, RIVAL, B) == "ok", "B to catch up")
            refusal = lab.acquire(RIVAL, VM)
            assert refusal.outcome == "busy" and "host-0" in refusal.reason
            assert lab.history().all("down") == []
        assert lab.history().grants(host=RIVAL) == []


@pytest.mark.parametrize("how", ["old", "repaired"])
def test_a_holder_that_never_sees_b_again_is_reset_before_the_rival_wins(bin_dir, tmp_path, how):
    with three_hosts(bin_dir, tmp_path) as lab:
        first = grant_on_a_and_b_only(lab)
        lab.do("cut", hosts=[HOLDER], disks=[B], for_=FOR_GOOD)
        line = lab.do("acquire", hosts=[RIVAL], leases=[VM], wait=FOR_GOOD)
        bring_back_b(lab, how)

        second = lab.wait_for("result", line=line)
        assert second.outcome == "granted" and second.generation > first.generation
        assert lab.history().one("down", host=HOLDER, why="reset").t < second.t


@pytest.mark.parametrize("how", ["old", "repaired"])
@pytest.mark.parametrize("death", ["before", "after"])
def test_generations_rise_though_the_holder_died_around_bs_return(bin_dir, tmp_path, how, death):
    with three_hosts(bin_dir, tmp_path) as lab:
        first = grant_on_a_and_b_only(lab)
        lab.do("kill_host", hosts=[RIVAL])
        if death == "before":
            lab.do("kill_host", hosts=[HOLDER])
        bring_back_b(lab, how)
        if death == "after":
            lab.do("kill_host", hosts=[HOLDER])

        # With a new boot, the rival knows only what B and C tell it.
        lab.do("start_host", hosts=[RIVAL])
        second = lab.acquire(RIVAL, VM, wait=FOR_GOOD)
        assert second.outcome == "granted" and second.generation > first.generation


@pytest.mark.parametrize("how", ["snapshot", "empty"])
def test_generations_rise_though_every_host_died_before_b_returned(bin_dir, tmp_path, how):
    with LiveCluster(bin_dir, tmp_path, hosts=2, down=[RIVAL]) as lab:
        lab.do("snapshot_disk", disks=[B])
        lab.do("cut", hosts=[HOLDER], disks=[C], for_=FOR_GOOD)
        # Generations also grow with time, so B and C must lag by more than the rival will wait.
        time.sleep(20)
        first = lab.acquire(HOLDER, VM, wait=10)
        lab.do("kill_host", hosts=[HOLDER])
        lab.do("kill_disk", disks=[B])
        lab.do("start_disk", disks=[B], state=how)

        lab.do("start_host", hosts=[RIVAL])
        second = lab.acquire(RIVAL, VM, wait=FOR_GOOD)
        assert (first.outcome, second.outcome) == ("granted", "granted")
        assert second.generation > first.generation


@pytest.mark.quiet
def test_an_array_pauses_for_90_s_with_a_dead_holders_writes_queued(bin_dir, tmp_path):
    paused, others = images_on(B, 4), images_on(A, 4) + images_on(C, 4)
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=paused + others, wait=2, write_every=0.1),
        at(3, "stall", disks=[B], for_=90),
        at(5, "kill_host", hosts=[0]),
        at(5, "acquire", hosts=[1, 2, 3], leases=paused + others, wait=120, write_every=0.1),
        hosts=4, duration=102, timers="default")
    history = run.history

    death, woke = history.one("down").t, history.one("fault", line=3, state="off").t
    for lease in paused + others:
        old, new = history.grants(lease=lease)
        old_writes = history.all("write", lease=lease, generation=old.generation)
        new_writes = history.all("write", lease=lease, generation=new.generation)
        assert old_writes[-1].t < new.t < new_writes[0].t
        if lease in paused:
            assert old_writes[-1].t > woke, "nothing was queued"
            assert new.t > woke + 2
        else:
            assert new.t <= death + 46


@contextlib.contextmanager
def load_on(lab, hosts, leases):
    """Hosts take the leases from each other, and write to them. Yields the requests' lines."""
    lines, over = [], threading.Event()

    def ask():
        for turn in itertools.takewhile(lambda _: not over.wait(0.1), itertools.count()):
            lines.append(lab.do("acquire", hosts=[turn % hosts], wait=60, hold=0.1,
                                leases=[leases[turn % len(leases)]], write_every=0.02))

    asker = threading.Thread(target=ask)
    asker.start()
    try:
        yield lines
    finally:
        over.set()
        asker.join()


def test_an_array_is_replaced_under_load_and_then_stands_in_for_another(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=4) as lab:
        kept = lab.acquire(3, "kept", wait=10)
        with load_on(lab, 4, images_on(C, 7)) as lines:
            lab.wait_for("write")
            lab.do("kill_disk", disks=[B])
            bring_back_b(lab, "repaired")
            assert state_of(lab, WITNESS, B) == "stale"
            wait_until(lambda: all(state_of(lab, host, B) == "ok" for host in range(4)),
                       "B to catch up")

            lab.do("kill_disk", disks=[A])
            asked = len(lines)
            # For longer than a fence time, every renewal and every grant needs B.
            wait_until(lambda: len(lines) > asked + 110, "more requests")

        wait_until(lambda: len(lab.history().all("result")) == 1 + len(lines), "every result")
        assert set(lab.history().outcomes()) == {"granted"}
        assert f"generation {kept.generation}" in lab.acquire(0, "kept").reason
        assert lab.history().all("down") == []


@pytest.mark.quiet
def test_a_corrupt_sector_stops_nothing(bin_dir, tmp_path):
    """In turn, every sector that three hosts share or own, up to their areas."""
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=["kept"], wait=2),
        *itertools.chain.from_iterable(
            (at(2 + sector / 4, "corrupt", disks=[B], sector=HEADER + sector),
             at(2 + sector / 4, "acquire", hosts=[1, 2], leases=["kept"], tag="kept"),
             at(2 + sector / 4, "acquire", hosts=[1, 2], leases=["vm"], wait=8, hold=0.01,
                tag="vm"))
            for sector in range(1, 25)),
        hosts=3, duration=18)

    assert len(run.history.all("fault", state="on")) == 24
    assert [result.outcome for result in run.tagged("kept")] == ["busy"] * 48
    assert [result.outcome for result in run.tagged("vm")] == ["granted"] * 48
    assert run.history.all("down") == []


@pytest.mark.quiet
@pytest.mark.parametrize("seed, loss", [(1, "snapshot_disk"), (4, "repair_disk"), (6, "corrupt")])
def test_chaos_with_a_disk_that_forgets(bin_dir, tmp_path, seed, loss):
    run = replay_generated(bin_dir, tmp_path, "chaos", "--hosts", 6, "--renew", 1, "--fence", 10,
                           "--seed", seed, "--without", "handover,together,restart")

    assert run.lines(do=loss), "this seed no longer makes that fault"
    assert [result.outcome for result in run.tagged("healed")] == ["granted"] * 12
    run.assert_all_granted("settled")
