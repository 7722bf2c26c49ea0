"""`tenure disk add` and `tenure disk remove` of two disks, on running hosts."""

import json

from small_cluster import eventually
from test_replace import blank_file, boot, has_wide_sectors, shut_down, with_state
from test_restart import kill_daemon, resume
from test_votes import ROUND, command


def disks_of(status):
    return [(disk["address"], disk["state"], disk["vote"]) for disk in status["disks"]]


def whole(addresses):
    return [(address, "ok", "voting") if address != "-" else ("-", "absent", "none")
            for address in addresses]


def comes_to(addresses, *hosts):
    for host in hosts:
        eventually(lambda: disks_of(host.status()) == whole(addresses), ROUND)
        eventually(lambda: host.status()["health"] == "healthy", ROUND)


def test_three_disks_become_five_and_then_three_others(cluster):
    cluster.format()
    alpha, beta, sleeper = (with_state(cluster, name) for name in ("alpha", "beta", "sleeper"))
    for host in alpha, beta, sleeper:
        boot(host)
    shut_down(sleeper)
    holder = beta.hold("vm", "--wait", "30")
    new = [cluster.add_disk(f"disk{number}") for number in (3, 4)]

    code, events = command(alpha, "add", *new)
    assert code == 0 and {event["event"] for event in events[:-1]} == {"progress"}, events
    comes_to(cluster.disks + new, alpha, beta)
    assert beta.tenure("restart").returncode == 0, beta.log()

    code, events = command(alpha, "remove", "0", cluster.disks[1])
    assert code == 2 and "--vacated" in events[-1]["message"], events
    code, events = command(alpha, "remove", "0", cluster.disks[1], "--vacated")
    assert code == 0, events
    left = ["-", "-", cluster.disks[2], *new]
    comes_to(left, alpha, beta)
    assert "3 of 3 disks are ok" in alpha.tenure("status").stdout
    assert 'disk="0"' not in alpha.tenure("metrics").stdout
    assert alpha.tenure("disk", "can-stop", "0").returncode == 2
    node = alpha.start_tenure("node", "--trial-watchdog")
    assert "has its node lease" in node.stdout.readline(), node.stderr.read()
    node.terminate()
    node.wait(ROUND)

    listed = [f"--disk={address}" for address in cluster.disks]
    assert disks_of(json.loads(cluster.tenure("status", "--json", *listed).stdout)) == whole(left)
    findings = cluster.tenure("doctor", *cluster.disks).stdout
    assert json.dumps(left) in findings and "(-)" not in findings, findings
    boot(sleeper)
    comes_to(left, sleeper)

    note = beta.socket.with_suffix(".disks")
    eventually(lambda: note.read_text().split("\n")[1:4:2] == ["-", "-"], 2 * ROUND)
    cluster.stop_disk(0)
    cluster.stop_disk(1)
    assert beta.tenure("restart").returncode == 0, beta.log()
    kill_daemon(beta)
    resume(beta)
    comes_to(left, beta)
    assert holder.poll() is None and not alpha.gets("vm")

    holder.communicate()
    for host in alpha, beta, sleeper:
        shut_down(host)
    done = cluster.tenure("maintain", *left)
    assert done.returncode == 0, done.stderr
    boot(beta)
    assert beta.gets("vm", wait=30)


def test_one_disk_becomes_three(cluster):
    first, *new = cluster.disks
    cluster.disks = [first]
    cluster.format()
    alpha, beta = cluster.join("alpha", "beta")
    holder = beta.hold("vm", "--wait", "30")
    code, events = command(alpha, "add", *new)
    assert code == 0, events
    comes_to([first, *new], alpha, beta)
    cluster.stop_disk(0)
    done = alpha.tenure("run", "other", "--image-disk", "none", "--wait", "30", "--", "true")
    assert done.returncode == 0, done.stderr
    assert holder.poll() is None


def test_a_change_that_leaves_an_even_number_or_overwrites_data_is_refused(cluster, hosts):
    alpha, _ = hosts
    blank, used = cluster.add_disk("blank"), cluster.add_disk("used", start=b"data" * 1000)
    for words, reason in [
            (["add", blank], "two at a time"),
            (["add", blank, blank], "two different ones"),
            (["add", blank, used], "holds other data"),
            (["add", blank, cluster.disks[0]], "is this cluster's disk 0"),
            (["remove", "1", "1"], "two different ones"),
            (["remove", "1", "7"], "there is no disk 7"),
            (["remove", "1", "--vacated"], "--vacated for two"),
            (["remove", "1", "2"], "five")]:
        code, events = command(alpha, *words)
        assert code == 2 and reason in events[-1]["message"], events
    assert not any(cluster.start_of("blank"))
    comes_to(cluster.disks, alpha)


def test_a_maintenance_fills_the_first_places_with_the_others_sector_size(cluster):
    *cluster.disks, first, second = [blank_file(cluster, f"wide{number}") for number in range(7)]
    cluster.format("--sector-size", "4096", "--will-size", "256KiB")
    alpha, = cluster.join("alpha")
    assert command(alpha, "remove", "0", "1")[0] == 0
    shut_down(alpha)
    done = cluster.tenure("maintain", "--add-disks", first, second, *cluster.disks[2:])
    assert done.returncode == 0 and "now has 5 disks" in done.stdout, done.stderr
    assert has_wide_sectors(cluster, first) and has_wide_sectors(cluster, second)
