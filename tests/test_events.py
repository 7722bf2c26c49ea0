"""`tenure events`, on real processes."""

import json
import signal
import struct
from datetime import datetime, timedelta, timezone

import msgpack
import pytest
from onlooker import SECTOR, disk_options, overwrite
from small_cluster import PATIENCE, Host, RawClient, eventually
from test_maintenance import QUICK, disk_state, leave
from test_monitoring import get
from test_serve import serve
from test_status import stop

RECORD_RESCUE = 22  # Its place in wire::Request.


def events(source, *options):
    """From a host's daemon, or else from the cluster's disks."""
    disks = [] if isinstance(source, Host) else disk_options(source.disks)
    done = source.tenure("events", "--json", *disks, *options)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def told(history):
    return [(event["kind"], event["host"]) for event in history["events"]]


def on_one_disk(cluster, number):
    done = cluster.tenure("events", "--json", "--disk", cluster.disks[number])
    assert done.returncode == 69 and "may have more events" in done.stderr
    return json.loads(done.stdout)


def join_as(cluster, name, host_id):
    host = Host(cluster, name)
    host.start_daemon("--host-id", str(host_id))
    eventually(lambda: host.event("voting"))
    return host


def restart_guests(host, names):
    """Tells the daemon what tenure-ha would."""
    client = RawClient(host.socket)
    for name in names:
        guest = [name, 1, 1, "dead", 1, [], 0, [name, "", 0, 0, []], 0, 0]
        body = bytes([RECORD_RESCUE]) + msgpack.packb([1, guest, True])
        client.socket.sendall(struct.pack("<I", len(body)) + body)
        assert client.receive() == ["done", 1, None]
    client.close()


def restarted(history):
    return [event["lease"] for event in history["events"] if event["kind"] == "restart"]


def head_of(cluster, text):
    """The first sector that has those words of an event."""
    return eventually(lambda: cluster.start_of("disk0").find(text) + 1) // SECTOR


def test_every_host_the_disks_and_the_server_tell_the_same_story(cluster):
    cluster.format()
    alpha, beta, gamma = cluster.join("alpha", "beta", "gamma")
    for command in ("cordon beta", "uncordon beta", "timers set --ride-out 40", "fence beta"):
        done = alpha.tenure(*command.split())
        assert done.returncode == 0, done.stderr
    leave(alpha)

    history = eventually(lambda: len(told(seen := events(gamma, "--since", "1h"))) > 8 and seen)
    assert sorted(told(history)[:3]) == [("join", "alpha"), ("join", "beta"), ("join", "gamma")]
    assert told(history)[3:] == [("cordon", "beta"), ("uncordon", "beta"), ("timers", None),
                                 ("order", "beta"), ("verdict", "beta"), ("leave", "alpha")]
    order, verdict = history["events"][6:8]
    assert order["by"] == "alpha" and "obeyed the order" in verdict["text"]
    assert history["warnings"] == []
    assert events(cluster) == history
    port = serve(gamma)
    assert json.loads(get(port, "/v1/events?since=1h30m")[1]) == history
    assert json.loads(get(port, "/v1/events?host=beta&kind=order")[1])["events"] == [order]
    assert get(port, "/v1/events?since=soon")[0] == 400

    assert "order        beta   ordered to reset itself (by alpha)" in gamma.tenure("events").stdout
    assert told(events(gamma, "--host", "alpha")) == [("join", "alpha"), ("leave", "alpha")]
    far_east = timezone(timedelta(hours=12))
    for minutes, expected in ((-30, history["events"]), (30, [])):
        since = datetime.now(far_east) + timedelta(minutes=minutes)
        for text in (since.isoformat(), f"{since.astimezone():%F %R}"):
            assert events(gamma, "--since", text)["events"] == expected


def test_events_outlive_a_power_loss_the_reuse_of_an_id_and_a_maintenance(cluster):
    cluster.format(*QUICK)
    alpha = join_as(cluster, "alpha", 1)
    guests = [f"vm-{number}" for number in range(40)]
    restart_guests(alpha, guests)
    eventually(lambda: all(restarted(on_one_disk(cluster, n)) == guests for n in range(3)))
    stop([alpha])
    leave(join_as(cluster, "heir", 1))
    assert cluster.tenure("maintain", *cluster.disks).returncode == 0

    history = events(cluster)
    assert told(history) == [("join", "alpha"), *[("restart", "alpha")] * 40, ("verdict", "alpha"),
                             ("join", "heir"), ("leave", "heir"), ("maintenance", None)]
    assert history["warnings"] == []


def test_a_host_that_finds_many_dead_counts_those_that_would_fill_its_log(cluster):
    cluster.format(*QUICK, "--will-size", "24KiB")
    survivor, *others = cluster.join(*(f"hv-{number}" for number in range(5)))
    stop(others)
    history = eventually(lambda: ("verdict", None) in told(seen := events(survivor)) and seen)
    *named, rest = [event for event in history["events"] if event["kind"] == "verdict"]
    assert len(named) == 3 and rest["text"] == "found dead: 1 more host"


def test_a_change_of_size_says_that_it_dropped_them(cluster):
    cluster.format(*QUICK)
    leave(*cluster.join("alpha"))
    assert cluster.tenure("maintain", *cluster.disks, "--will-size", "1MiB").returncode == 0
    history = events(cluster)
    assert told(history) == [("maintenance", None)] and history["dropped_until"]


def test_a_full_log_drops_its_oldest_events_and_says_up_to_when(cluster):
    cluster.format("--will-size", "100KiB")
    alpha, beta = cluster.join("alpha", "beta")
    guests = [f"vm-{number}" for number in range(300)] + ['"é' * 85]
    restart_guests(alpha, guests)

    history = eventually(lambda: guests[-1] in restarted(seen := events(beta)) and seen)
    kept = restarted(history)
    assert 40 < len(kept) < 100 and kept == guests[-len(kept):]
    assert [host for kind, host in told(history) if kind == "join"] == ["beta"]
    assert history["dropped_until"] < history["events"][1]["time"]
    assert "have been dropped from the disks" in beta.tenure("events").stderr
    assert events(beta, "--since", "0s")["dropped_until"] is None


def test_a_disk_that_was_away_or_is_new_gets_every_log(cluster):
    cluster.format(*QUICK)
    alpha, beta = cluster.join("alpha", "beta")
    cluster.stop_disk(2)
    for host in (alpha, beta):
        restart_guests(host, [f"{host.name}-{number}" for number in range(20)])
    eventually(lambda: len(restarted(events(alpha))) == 40)
    assert events(alpha)["unread_disks"] == [2]
    cluster.serve(cluster.folder / "disk2")
    eventually(lambda: len(restarted(on_one_disk(cluster, 2))) == 40)

    leave(beta)
    assert alpha.tenure("restart").returncode == 0
    eventually(lambda: disk_state(alpha, 2) == "ok")
    cluster.swap_disk(0)
    eventually(lambda: disk_state(alpha, 0) == "empty")
    assert alpha.tenure("disk", "repair", "0", "--vacated").returncode == 0
    history = eventually(lambda: ("disk", None) in told(seen := events(alpha)) and seen)
    eventually(lambda: on_one_disk(cluster, 0)["events"] == history["events"])
    assert len(restarted(history)) == 40


def test_a_disk_that_was_away_gets_the_log_of_a_host_that_left_meanwhile(cluster):
    cluster.format(*QUICK)
    _, beta = cluster.join("alpha", "beta")
    cluster.stop_disk(2)
    leave(beta)
    cluster.serve(cluster.folder / "disk2")
    eventually(lambda: ("leave", "beta") in told(on_one_disk(cluster, 2)))


def test_a_hung_disk_is_named_and_a_damaged_log_is_too(cluster, hosts):
    restart_guests(hosts[1], ["vm"])
    eventually(lambda: restarted(on_one_disk(cluster, 1)))
    head = head_of(cluster, b"runs here")
    overwrite(cluster.folder / "disk0", head)
    cluster.servers[cluster.disks[2]].send_signal(signal.SIGSTOP)
    for source in (hosts[0], cluster):
        history = events(source)
        assert restarted(history) == ["vm"] and history["unread_disks"] == [2]
    overwrite(cluster.folder / "disk1", head)
    assert "the events of 1 host ID are damaged" in events(hosts[0])["warnings"]


def test_a_log_that_no_disk_can_write_costs_nothing_else(cluster):
    cluster.format(*QUICK)
    alpha = join_as(cluster, "alpha", 1)
    start = head_of(cluster, b"joined as ID") * SECTOR
    leave(alpha)
    for number in range(3):
        cluster.stop_disk(number)
        path = cluster.folder / f"disk{number}"
        cluster.export(path, "--filter=protect", "--filter=fua", "file", path, "fuamode=discard",
                       f"protect={start}-{start + 2 * SECTOR - 1}")
    beta = join_as(cluster, "beta", 2)

    def failed_writes():
        return sum(float(line.split()[-1]) for line in beta.tenure("metrics").stdout.splitlines()
                   if "failures_total{" in line and "write" in line)

    eventually(lambda: failed_writes() >= 9)
    assert [disk["state"] for disk in beta.status()["disks"]] == ["ok"] * 3
    assert beta.gets("vm", wait=PATIENCE)
    leave(beta)


@pytest.mark.parametrize("option, why", [
    ("--since=yesterday", "takes an age"), ("--since=-1h", "takes an age"),
    ("--since=1h30", "takes an age"), ("--since=nan", "takes an age"),
    ("--kind=joins", "one of join, leave")])
def test_bad_words_are_refused(cluster, option, why):
    done = cluster.tenure("events", option)
    assert done.returncode == 2 and why in done.stderr
