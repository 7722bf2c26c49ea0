"""`tenure disk remove` and `tenure disk add`, on running hosts."""

import json
import signal

from lab import LiveCluster, wait_until
from small_cluster import PATIENCE, Host, eventually
from test_can_stop import can_stop
from test_disks_that_forget import A, B, C, FOR_GOOD, HOLDER, RIVAL, TIMERS, WITNESS, images_on

# A round waits for the verdict on any claim of an ID that was lost as the hosts joined.
ROUND = PATIENCE + 60


def votes(host):
    return [disk["vote"] for disk in host.status()["disks"]]


def command(host, *words):
    """Returns its exit status, and the events that it printed."""
    running = host.start_tenure("disk", *words, "--json")
    output, messages = running.communicate(timeout=3 * ROUND)
    return running.returncode, [json.loads(line) for line in (messages + output).splitlines()]


def test_a_dead_array_is_voted_out_and_returns_by_itself(cluster):
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    holder = alpha.hold("vm", "--wait", "30")
    cluster.stop_disk(0)
    eventually(lambda: all(host["lacks_disks"] == [0] for host in beta.status()["hosts"]))

    code, events = command(beta, "remove", "0")
    assert code == 0 and "until it works for every host" in events[-1]["message"], events
    assert {event["event"] for event in events[:-1]} == {"progress"}
    assert votes(alpha) == ["out", "voting", "voting"]
    assert "Disk 0 is voted out" in alpha.tenure("status").stdout
    assert 'tenure_disk_votes{disk="0"} 0' in alpha.tenure("metrics").stdout

    cluster.serve(cluster.folder / "disk0")
    eventually(lambda: votes(alpha) == votes(beta) == ["voting"] * 3, ROUND)
    assert holder.poll() is None and not beta.gets("vm")
    eventually(lambda: "disk 0 was voted back in" in alpha.tenure("events").stdout)


def test_a_disk_that_works_stays_out_until_it_is_added(hosts):
    alpha, beta = hosts
    code, events = command(alpha, "remove", "2")
    assert code == 0 and "tenure disk add 2" in events[-1]["message"], events
    status = beta.status()
    assert status["disks"][2]["kept_out"] and status["health"] == "degraded"
    assert can_stop(beta, 0)["would_reset"] == ["alpha", "beta"]
    for verb in "remove", "repair", "gone":
        code, events = command(beta, verb, "0")
        assert code == 2 and "`tenure disk add 2`" in events[-1]["message"], events

    assert command(beta, "add", "2")[0] == 0
    assert votes(alpha) == ["voting"] * 3


def test_hosts_vote_a_disk_out_by_themselves_if_that_is_set(cluster):
    cluster.format()
    config = cluster.folder / "tenure.toml"
    config.write_text("vote_out_after = 0\n")
    alpha = Host(cluster, "alpha")
    assert alpha.start_daemon("--config", config).wait(PATIENCE) != 0
    assert "at least 10 seconds" in alpha.log()
    config.write_text("vote_out_after = 10\n")
    alpha.start_daemon("--config", config)
    alpha.await_event()
    cluster.stop_disk(1)
    eventually(lambda: votes(alpha) == ["voting", "out", "voting"], ROUND)


def test_the_host_that_holds_a_vote_up_is_named(cluster):
    cluster.format("--renew", "1", "--fence", "120")
    [alpha] = cluster.join("alpha")
    [beta] = cluster.join("beta")
    beta.daemon.send_signal(signal.SIGSTOP)
    running = alpha.start_tenure("disk", "remove", "2")
    assert any('"beta"' in line for line in running.stderr)
    beta.daemon.send_signal(signal.SIGCONT)
    assert running.wait(ROUND) == 0


def test_a_guest_fails_over_past_a_dead_leader_and_a_restored_disk(bin_dir, tmp_path):
    [on_a], [on_c] = images_on(A, 1), images_on(C, 1)
    with LiveCluster(bin_dir, tmp_path, hosts=3, timers=TIMERS) as lab:
        def vote():
            status = json.loads(lab.run(RIVAL, "tenure", "status", "--json").stdout)
            return status["disks"][A]["vote"]

        for host in HOLDER, RIVAL, WITNESS:
            lab.wait_for_vote(host)
        lab.do("snapshot_disk", disks=[B])
        first = {lease: lab.acquire(HOLDER, lease, wait=30, write_every=0.2)
                 for lease in (on_a, on_c)}
        lab.do("kill_disk", disks=[A])
        lab.do("remove_disk", disks=[A])
        wait_until(lambda: vote() != "voting", "the first step", 2 * ROUND)
        lab.do("kill_host", hosts=[HOLDER])
        wait_until(lambda: vote() == "out", "another host to finish the vote", 2 * ROUND)
        lab.do("kill_disk", disks=[B])
        lab.do("start_disk", disks=[B], state="snapshot")

        waiting = lab.do("acquire", hosts=[RIVAL], leases=[on_a], wait=FOR_GOOD)
        second = lab.acquire(RIVAL, on_c, wait=FOR_GOOD)
        assert second.outcome == "granted" and second.generation > first[on_c].generation
        assert lab.history().all("result", line=waiting) == []
        lab.do("start_disk", disks=[A])
        assert lab.wait_for("result", line=waiting).generation > first[on_a].generation
        wait_until(lambda: vote() == "voting", "A to vote again", 2 * ROUND)
        assert lab.history().all("down", why="reset") == []
