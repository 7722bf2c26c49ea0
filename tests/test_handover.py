"""Handovers on real processes: through the lab, and through the client protocol."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest
from lab import at, generate, replay, replay_file, replay_generated, write_workload
from small_cluster import PATIENCE, RawClient

BUSY, REFUSED, OUTDATED = 1, 4, 7


def move(seconds, giver, receiver, leases, **fields):
    return at(seconds, "handover", from_=giver, to=receiver, leases=leases, **fields)


@pytest.mark.quiet
def test_leases_keep_moving_and_no_host_that_polls_cuts_in(bin_dir, tmp_path):
    run = replay_generated(bin_dir, tmp_path, "handover", "--hosts", 6, "--leases", 60,
                           "--rate", 10, "--names", 60, "--length", 10, "--racers", 5)

    moves = run.tagged("handover")
    assert len(moves) == len(run.lines(tag="handover")) > 50
    assert {result.outcome for result in moves} == {"granted"}
    assert {result.outcome for result in run.tagged("poll")} == {"busy"}
    assert run.report["handovers"]["cut_in"] == run.report["handovers"]["taken_back"] == 0


@pytest.mark.quiet
def test_hold_and_writes_go_with_the_lease(bin_dir, tmp_path):
    run = replay(bin_dir, tmp_path,
                 at(0, "acquire", hosts=[0], leases=["a"], write_every=0.1, hold=5),
                 at(0, "acquire", hosts=[0], leases=["b"]),
                 move(2, 0, 1, ["a", "b", "not held"]),
                 move(4, 1, 0, ["b"]),
                 move(4, 1, 2, ["a"]),
                 at(5, "acquire", hosts=[1], leases=["a"], wait=10),
                 hosts=3, down=[2], duration=10)
    history = run.history

    moved = history.grant(line=4, lease="a")
    assert history.all("write", lease="a", generation=moved.generation)
    assert not history.all("write", lease="b")
    assert history.one("ended", generation=moved.generation, lease="a").t >= moved.t + 5
    assert history.outcomes(line=4, lease="not held") == history.outcomes(line=6) == ["skipped"]
    assert history.grant(line=5).host == 0
    assert history.outcomes(line=7) == ["granted"]


@pytest.mark.quiet
def test_a_giver_takes_back_what_was_not_taken_unless_it_was_released(bin_dir, tmp_path):
    run = replay(bin_dir, tmp_path,
                 at(0, "acquire", hosts=[0], leases=["kept", "released"], write_every=0.1),
                 at(2, "freeze_host", hosts=[1], for_=6, only="clients"),
                 move(2.5, 0, 1, ["kept", "released"], wait=3),
                 at(3, "acquire", hosts=[2], leases=["kept", "released"], wait=6, hold=0),
                 at(4, "release", hosts=[0], leases=["released"]),
                 hosts=3, duration=11)
    history = run.history

    back = history.grant(line=0)
    assert (back.host, back.lease) == (0, "kept") and back.t >= 5.5
    assert history.all("write", generation=back.generation, lease="kept")
    assert history.outcomes(line=4) == ["busy", "busy"]
    assert history.outcomes(line=5, lease="kept") == ["timeout"]
    assert history.grant(line=5, lease="released").t >= 4
    assert run.report["handovers"]["cut_in"] == 0


@pytest.mark.quiet
def test_a_giver_that_makes_no_offer_in_time_keeps_the_lease(bin_dir, tmp_path):
    run = replay(bin_dir, tmp_path,
                 at(0, "acquire", hosts=[0], leases=["a"]),
                 at(2, "freeze_host", hosts=[0], for_=3, only="clients"),
                 move(2.5, 0, 1, ["a"], wait=1),
                 at(2.5, "acquire", hosts=[1], leases=["a"], wait=5),
                 hosts=2, duration=9)

    assert run.history.outcomes(line=4) == run.history.outcomes(line=5) == ["timeout"]
    assert run.history.grant(line=0).host == 0


@pytest.mark.quiet
def test_a_dead_givers_offer_fails_over(bin_dir, tmp_path):
    run = replay(bin_dir, tmp_path,
                 at(0, "acquire", hosts=[0], leases=["a"], write_every=0.1),
                 at(2, "freeze_host", hosts=[1], for_=17, only="clients"),
                 move(2.5, 0, 1, ["a"]),
                 at(3, "kill_host", hosts=[0]),
                 at(3, "acquire", hosts=[2], leases=["a"], wait=15, hold=0),
                 hosts=3, duration=21)

    assert run.history.outcomes(line=6) == ["granted"]
    assert run.history.outcomes(line=4) == ["busy"]


def relays(hosts, until):
    """Four handovers a second, each of a lease that nobody else wants until it is on offer."""
    for n in range(4 * until):
        start, lease = n / 4, [f"relay-{n}"]
        giver, receiver, third = ((n + i) % hosts for i in range(3))
        yield at(start, "acquire", hosts=[giver], leases=lease, hold=3, write_every=0.2)
        yield move(start + 1, giver, receiver, lease, wait=5, tag="relay")
        yield at(start + 1, "acquire", hosts=[third], leases=lease, hold=0)


@pytest.mark.quiet
def test_chaos_with_handovers(bin_dir, tmp_path):
    cluster, events = generate(bin_dir, "chaos", "--hosts", 6, "--renew", 1, "--fence", 10,
                               "--rate", 20, "--without", "together,restart")
    # The generator's own handovers are of leases in such demand that every one may be skipped.
    events = sorted([*events, *relays(hosts=6, until=40)], key=lambda event: event["at"])
    workload = write_workload(tmp_path / "workload.jsonl", cluster, events)
    run = replay_file(bin_dir, workload, tmp_path / "out")

    assert run.report["handovers"]["wait"]["count"] >= 5
    assert run.report["handovers"]["cut_in"] == 0
    assert {result.outcome for result in run.tagged("healed")} == {"granted"}
    run.assert_all_granted("settled")


def offer(client, *leases):
    client.send("offer", 2, leases)
    return client.receive()[2]


def present(client, lease, generation):
    """Returns the new generation, and the error's code."""
    client.send("acquire", 3, [[lease, None, generation]], 0)
    _, _, _, [[_, granted, error]] = client.receive()
    return granted, error and error[0]


def test_only_the_holder_offers_and_a_generation_is_taken_once(hosts):
    giver, other = RawClient(hosts[0].socket), RawClient(hosts[0].socket)
    receiver = RawClient(hosts[1].socket)
    generation = giver.acquire("vm")
    assert offer(other, "vm")[0] == offer(giver, "vm", "not held")[0] == REFUSED
    assert present(receiver, "vm", generation) == (0, BUSY)

    assert offer(giver, "vm") is None
    assert hosts[1].status("vm")["leases"][0]["offered"]
    assert "on offer" in hosts[1].tenure("status", "vm").stdout
    assert not hosts[0].gets("vm") and not hosts[1].gets("vm")
    assert present(receiver, "vm", generation)[0] > generation
    assert present(other, "vm", generation) == present(giver, "vm", generation) == (0, OUTDATED)


def test_closing_an_offer_does_not_release_the_neighbour_who_took_it(hosts):
    giver, neighbour = RawClient(hosts[0].socket), RawClient(hosts[0].socket)
    generation = giver.acquire("vm")
    offer(giver, "vm")
    taken, _ = present(neighbour, "vm", generation)
    giver.send("release", 4, [], True, ["vm"])

    assert giver.receive() == ["done", 4, None]
    assert hosts[1].status("vm")["leases"][0]["holder"]["generation"] == taken > generation


def test_an_offer_closes_with_its_connection(hosts):
    giver = RawClient(hosts[0].socket)
    generation = giver.acquire("vm")
    offer(giver, "vm")
    giver.input.close()
    giver.socket.close()

    assert hosts[1].gets("vm", wait=20)
    assert present(RawClient(hosts[1].socket), "vm", generation) == (0, OUTDATED)


def test_expiry_spares_a_client_that_has_offered_all_that_it_held(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [host] = cluster.join("alpha")
    script = ("import sys; from small_cluster import RawClient; client = RawClient(sys.argv[1]);"
              "client.acquire('vm'); client.send('offer', 2, ['vm']);"
              "print(client.receive(), flush=True); sys.stdin.read()")
    giver = cluster.start(sys.executable, "-c", script, host.socket, cwd=Path(__file__).parent,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert giver.stdout.readline() == "['done', 2, None]\n"
    holder = host.hold("other")
    for disk in cluster.disks[:2]:
        cluster.servers[disk].send_signal(signal.SIGSTOP)

    assert holder.wait(PATIENCE) == -signal.SIGKILL
    giver.communicate(timeout=PATIENCE)
    assert giver.returncode == 0
