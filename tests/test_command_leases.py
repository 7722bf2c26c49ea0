"""Shares, handovers, values and JSON on the command line."""

import fcntl
import json
import os
import select
import signal
import subprocess

import pytest

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS

SHOW = ["--", "sh", "-c", "echo $TENURE_GENERATIONS$TENURE_TERM; exec cat"]


def event(process):
    return json.loads(process.stderr.readline())


def test_readers_share_and_who_shows_them(hosts):
    first, second = (host.hold(host.name, "--shared", "[base,1]") for host in hosts)
    hosts[0].status()  # A grant shows at once only on its own host.
    done = hosts[1].tenure("who", "[base,1]", "beta")
    assert done.returncode == 0
    assert sorted(line.split(" (")[0] for line in done.stdout.splitlines()) == [
        "[base,1]: shared by alpha", "[base,1]: shared by beta", "beta: held by beta"]
    first.communicate()
    assert not hosts[0].gets("[base,1]")
    second.communicate()
    assert hosts[0].gets("[base,1]")

    hosts[1].hold("beta")
    done = hosts[1].tenure("who", "--json", "beta", "alpha")
    held, free = map(json.loads, done.stdout.splitlines())
    assert (done.returncode, held["holder"]["host_name"], free["holder"]) == (1, "beta", None)
    assert hosts[0].tenure("run", "--shared", "beta", "--", "true").returncode == 75


def test_json_says_what_was_granted_and_what_is_in_the_way(hosts):
    holder = hosts[0].start_tenure("run", "--json", 'a"\\', "--shared", "b", *SHOW)
    generations = list(map(int, holder.stdout.readline().split()))
    assert event(holder)["leases"] == [
        {"name": 'a"\\', "generation": generations[0], "shared": False},
        {"name": "b", "generation": generations[1], "shared": True}]
    done = hosts[1].tenure("run", "--json", 'a"\\', "--wait", "2", "--", "true")
    events = list(map(json.loads, done.stderr.splitlines()))
    assert done.returncode == 75
    assert [events[-1][key] for key in ["event", "lease"]] == ["error", 'a"\\']
    assert events[-1]["holder"]["generation"] == generations[0]
    done = hosts[1].tenure("who", "a", "--json", "--socket", "/no/such/socket")
    assert (done.returncode, json.loads(done.stderr)["code"]) == (69, "disconnected")


def test_an_offer_moves_leases_with_nobody_cutting_in(hosts):
    giver = hosts[0].start_tenure("run", "a", "b", "--shared", "base", "--offer", "forever",
                                  "--json", *SHOW)
    given = giver.stdout.readline().split()[:2]
    rival = hosts[1].start_tenure("run", "a", "--wait", "forever", *SHOW)
    assert "waiting" in rival.stderr.readline()
    giver.stdin.close()
    assert [event(giver)["event"] for _ in range(2)] == ["granted", "offered"]

    take = ["run", "a", "b", "--shared", "base", "--take", ",".join(given), "--wait", "30"]
    receiver = hosts[1].start_tenure(*take, *SHOW)
    taken = receiver.stdout.readline().split()
    assert all(int(new) > int(old) for new, old in zip(taken, given)) and len(taken) == 3
    assert giver.wait(PATIENCE) == 0
    assert hosts[0].tenure(*take, "--", "true").returncode == 76
    receiver.communicate()
    assert int(rival.stdout.readline()) > int(taken[0])


def test_an_offer_that_is_not_taken_ends_in_a_release(hosts):
    assert hosts[0].tenure("run", "vm", "--offer", "0.2", "--", "true").returncode == 75
    assert hosts[1].gets("vm")
    failed = hosts[0].tenure("run", "vm", "--offer", "forever", "--", "sh", "-c", "exit 3")
    assert failed.returncode == 3 and hosts[1].gets("vm")

    giver = hosts[0].start_tenure("run", "vm", "--offer", "forever", "--", "true")
    assert "--take" in giver.stderr.readline()
    assert hosts[1].tenure("who", "vm").stdout.startswith("vm: offered by alpha")
    giver.terminate()
    assert giver.wait(PATIENCE) == 128 + signal.SIGTERM and hosts[1].gets("vm")


def test_an_ignored_signal_ends_no_offer(cluster, hosts):
    giver = cluster.start("env", "--ignore-signal=HUP", cluster.bin_dir / "tenure", "run", "vm",
                          "--offer", "forever", "--", "setsid", "--fork", "cat",
                          env=hosts[0].environment, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    assert "left running" in giver.stderr.readline()
    giver.send_signal(signal.SIGHUP)
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS) and giver.poll() is None
    giver.stdin.close()
    assert any("--take" in line for line in giver.stderr)
    giver.send_signal(signal.SIGHUP)
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS) and giver.poll() is None


def test_observers_read_each_leaders_value_with_its_term(hosts):
    watcher = hosts[1].start_tenure("elect", "boss", "--watch", "--json")
    assert json.loads(watcher.stdout.readline())["leader"] is None
    assert hosts[1].tenure("elect", "boss", "--wait", "0.1").returncode == 1
    waiter = hosts[1].start_tenure("elect", "boss", "--wait", "forever")

    for host, value in zip(hosts, ["[::1]:80", 'é "x"']):
        leader = host.start_tenure("elect", "boss", "--value", value, *SHOW)
        term = int(leader.stdout.readline())
        seen = json.loads(watcher.stdout.readline())
        assert (seen["term"], seen["value"]) == (term, value)
        assert seen["leader"]["host_name"] == host.name
        if host is hosts[0]:
            assert waiter.communicate()[0].endswith(f'term {term}, value "[::1]:80"\n')
        leader.communicate()
        assert json.loads(watcher.stdout.readline())["term"] is None


def test_a_command_gets_notice_of_a_loss_though_the_daemon_is_dead(cluster):
    cluster.format("--timers", "fast")
    [host] = cluster.join("alpha")
    holder = host.start_tenure("run", "vm", "--notice", "12", "--json", "--", "sh", "-c",
                               "trap 'echo stopping; exit' TERM; echo up; read line")
    assert holder.stdout.readline() == "up\n"
    host.daemon.kill()
    assert holder.stdout.readline() == "stopping\n"
    assert [event(holder)["event"] for _ in range(2)] == ["granted", "losing"]


def test_a_command_gets_notice_of_a_loss_though_its_log_is_stalled(cluster):
    cluster.format("--timers", "fast")
    [host] = cluster.join("alpha")
    unread, log = os.pipe()
    os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
    holder = cluster.start(cluster.bin_dir / "tenure", "run", "vm", "--notice", "12", "--", "sh",
                           "-c", "trap 'echo stopping; exit' TERM; echo up; read line",
                           env=host.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           stderr=log)
    os.close(log)
    assert holder.stdout.readline() == "up\n"
    host.daemon.kill()
    assert select.select([holder.stdout], [], [], PATIENCE)[0]
    assert holder.stdout.readline() == "stopping\n"
    os.close(unread)


@pytest.mark.parametrize("notice", ["18", "60"])
def test_a_notice_that_a_healthy_host_would_give_is_refused(cluster, notice):
    cluster.format("--timers", "fast")
    [host] = cluster.join("alpha")
    done = host.tenure("run", "vm", "--notice", notice, "--", "echo", "ran")
    assert (done.returncode, done.stdout) == (2, "") and "under 18 s" in done.stderr


BAD_USAGE = [
    (["run", "a", "--take", "x", "--", "true"], "generations"),
    (["run", "a", "--take", "0", "--", "true"], "generations"),
    (["run", "a", "--take", "9" * 30, "--", "true"], "generations"),
    (["run", "a", "b", "--take", "1", "--", "true"], "2, not 1"),
    (["run", "--shared", "a", "--offer", "1", "--", "true"], "not shared"),
    (["run", "a", "--shared", "a", "--", "true"], "twice"),
    (["run", "--shared", "", "--", "true"], "empty"),
    (["run", "a", "--notice", "forever", "--", "true"], "seconds"),
    (["elect", "a", "--value", "x" * 201, "--", "true"], "200"),
    (["elect", "a", "--value", "x"], "COMMAND"),
    (["elect", "a", "--watch", "--", "true"], "no command"),
    (["who"], "LEASE"),
]


def test_bad_usage_names_its_cause(hosts):
    for command, cause in BAD_USAGE:
        done = hosts[0].tenure(*command)
        assert done.returncode == 2 and cause in done.stderr, command
    assert hosts[1].gets("a")
