"""Timers by intent, their change under held leases, and orders to reset."""

import signal

import pytest
from small_cluster import PATIENCE, eventually


def fence_and_ride_out(host):
    timers = host.status()["timers"]
    return timers["fence"], timers["rides_out"]


def test_timers_change_while_leases_are_held(cluster):
    cluster.format("--ride-out", "66")
    alpha, beta = cluster.join("alpha", "beta")
    holder = beta.hold("vm")
    assert fence_and_ride_out(beta) == (72, 66)

    for words, wanted in (["patient"], (76, 70)), (["--ride-out", "68.5"], (74.5, 68.5)):
        done = alpha.tenure("timers", "set", *words)
        assert done.returncode == 0 and f"ride out {wanted[1]} s" in done.stdout, done.stderr
        assert fence_and_ride_out(alpha) == fence_and_ride_out(beta) == wanted

    assert beta.tenure("restart").returncode == 0
    assert "fence 74.5 s, drain 2 s; rides out 68.5 s" in beta.tenure("status").stdout
    [gamma] = cluster.join("gamma")
    eventually(lambda: fence_and_ride_out(gamma) == (74.5, 68.5))
    assert holder.poll() is None and not alpha.gets("vm")
    assert "cannot extend" not in beta.log()


def fence_limit(host):
    return host.status()["timers"]["fence_limit"]


@pytest.mark.parametrize("options, limit", [
    ([], 57), (["--timers", "quick"], 24), (["--renew", "1", "--fence", "12"], 12),
    (["--timers-limit", "patient"], 97), (["--timers", "quick", "--timers-limit", "6.5"], 33.5)])
def test_a_format_fixes_the_limit(cluster, options, limit):
    cluster.format(*options)
    [host] = cluster.join("alpha")
    assert fence_limit(host) == limit
    done = host.tenure("timers", "set", "--ride-out", "92")
    assert done.returncode == 2 and f"limit is {limit} s" in done.stderr


def test_bad_limits_are_refused_before_a_format(cluster):
    for limit, why in [("fast", "shorter than the timers"), ("slow", "unknown timer profile"),
                       ("1801", "half an hour"), ("9x", "seconds"), ("", "unknown timer profile")]:
        done = cluster.tenure("format", *cluster.disks, "--timers-limit", limit)
        assert done.returncode == 2 and why in done.stderr, (limit, done.stderr)
    cluster.format()


def test_the_limit_is_lowered_while_leases_are_held(cluster):
    cluster.format("--timers-limit", "patient")
    alpha, beta = cluster.join("alpha", "beta")
    holder = beta.hold("vm")

    done = alpha.tenure("timers", "limit", "default")
    assert done.returncode == 0, done.stderr
    assert beta.tenure("restart").returncode == 0
    eventually(lambda: fence_limit(alpha) == fence_limit(beta) == 57)
    for words, why in [(["set", "patient"], "limit is 57 s"), (["limit", "fast"], "set` first"),
                       (["limit", "patient"], "can only be lowered")]:
        done = beta.tenure("timers", *words)
        assert done.returncode == 2 and why in done.stderr, (words, done.stderr)
    assert holder.poll() is None and not alpha.gets("vm")


def test_renewals_every_ten_seconds_ride_out_as_much(cluster):
    cluster.format("--timers", "default", "--renew", "10")
    [host] = cluster.join("alpha")
    assert host.status()["timers"]["renew"] == 10 and fence_and_ride_out(host) == (45, 30)


def test_bad_timers_and_hosts_are_refused(cluster, hosts):
    host, _ = hosts
    before = fence_and_ride_out(host)
    for words, why in [(["timers", "set"], "fast or patient"),
                       (["timers", "set", "slow"], 'unknown timer profile "slow"'),
                       (["timers", "set", "--ride-out", "1"], "from 1.5 s"),
                       (["timers", "set", "--ride-out", "nan"], "seconds"),
                       (["timers", "set", "fast", "--ride-out", "9"], "excludes"),
                       (["fence", "nobody"], 'no live host has the name or ID "nobody"'),
                       (["fence", host.name], "that is this host")]:
        done = host.tenure(*words)
        assert done.returncode == 2 and why in done.stderr, (words, done.stderr)
    assert fence_and_ride_out(host) == before

    done = cluster.tenure("format", "--timers", "quick", cluster.add_disk("lone"))
    assert done.returncode == 2 and "three or more disks" in done.stderr


def test_a_fenced_host_stops_its_holders_and_its_leases_move(cluster):
    cluster.format("--ride-out", "600")
    alpha, beta = cluster.join("alpha", "beta")
    holder = beta.hold("vm")

    done = alpha.tenure("fence", "beta")
    assert done.returncode == 0, done.stderr
    assert holder.wait(PATIENCE) == -signal.SIGKILL
    assert "an operator ordered it" in beta.log()
    assert alpha.gets("vm", wait=PATIENCE)


def test_fence_tells_a_dead_host_from_one_that_left_and_from_a_wrong_name(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, dead, gone = cluster.join("alpha", "dead", "gone")
    dead.hold("vm")
    its_id = str(dead.status()["host_id"])
    dead.daemon.kill()
    assert gone.tenure("leave").returncode == 0
    assert alpha.gets("vm", wait=PATIENCE)

    for word, code, said in [("dead", 5, "is dead already"), (its_id, 5, '"dead"'),
                             ("gone", 4, "has left the cluster, and was not reset"),
                             ("daed", 2, "no live host has the name")]:
        done = alpha.tenure("fence", word)
        assert done.returncode == code and said in done.stderr, (word, done.stderr)


def test_a_host_that_does_not_obey_keeps_its_leases(cluster):
    cluster.format("--ride-out", "600")
    alpha, beta = cluster.join("alpha", "beta")
    holder = beta.hold("vm")
    beta.daemon.send_signal(signal.SIGSTOP)

    done = alpha.tenure("fence", "beta")
    assert done.returncode == 75 and "did not obey, so it keeps its leases" in done.stderr
    beta.daemon.send_signal(signal.SIGCONT)
    assert beta.gets("other", wait=PATIENCE) and not alpha.gets("vm")
    assert holder.poll() is None
