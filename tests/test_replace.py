"""`tenure disk replace`, and how hosts and tools find disks that have moved."""

import json
import signal

from small_cluster import PATIENCE, Host, eventually
from test_restart import kill_daemon, resume
from test_votes import ROUND, command, votes


def addresses(host):
    return [disk["address"] for disk in host.status()["disks"]]


def is_whole(host, disks):
    seen = host.status()["disks"]
    return [(disk["address"], disk["state"], disk["vote"]) for disk in seen] == [
        (address, "ok", "voting") for address in disks]


def with_state(cluster, name):
    """A host whose daemon has a folder that outlasts a boot."""
    host = Host(cluster, name)
    start = host.start_daemon
    host.start_daemon = lambda: start("--state-dir", host.folder / "state")
    return host


def boot(host):
    (host.folder / "events").unlink(missing_ok=True)
    host.socket.with_suffix(".disks").unlink(missing_ok=True)
    host.start_daemon()
    host.await_event()


def shut_down(host):
    host.daemon.send_signal(signal.SIGTERM)
    assert host.daemon.wait(PATIENCE) == 0, host.log()


def test_all_three_disks_are_replaced_under_a_holder_and_old_lists_still_work(cluster):
    cluster.format()
    alpha, beta, sleeper = (with_state(cluster, name) for name in ("alpha", "beta", "sleeper"))
    for host in alpha, beta, sleeper:
        boot(host)
    shut_down(sleeper)
    holder = beta.hold("vm", "--wait", "30")
    new = [cluster.add_disk(f"new{number}") for number in range(3)]

    cluster.stop_disk(0)
    for old, fresh in zip(["0", cluster.disks[1], "2"], new):
        code, events = command(alpha, "replace", old, fresh, "--vacated")
        assert code == 0 and "Every host now uses" in events[-1]["message"], events
        assert {event["event"] for event in events[:-1]} == {"progress"}
    eventually(lambda: is_whole(alpha, new) and is_whole(beta, new))
    assert holder.poll() is None and not alpha.gets("vm")

    # Tools that are given the first list follow it.
    listed = [f"--disk={address}" for address in cluster.disks]
    status = json.loads(cluster.tenure("status", "--json", *listed).stdout)
    assert [disk["address"] for disk in status["disks"]] == new
    assert "disk 2 was replaced" in cluster.tenure("events", *listed).stdout
    assert json.dumps(new) in cluster.tenure("doctor", *cluster.disks).stdout

    # A host that has been off reaches one old disk, which names a disk that was replaced later.
    cluster.stop_disk(2)
    boot(sleeper)
    eventually(lambda: is_whole(sleeper, new))
    assert not sleeper.gets("vm")

    # With no old disk left, only a host's own notes lead to the new ones.
    cluster.stop_disk(1)
    assert beta.tenure("restart").returncode == 0, beta.log()
    kill_daemon(beta)
    resume(beta)
    shut_down(alpha)
    boot(alpha)
    eventually(lambda: is_whole(alpha, new) and is_whole(beta, new))
    assert holder.poll() is None and not alpha.gets("vm")


def test_a_replacement_that_could_lose_data_is_refused_and_changes_nothing(cluster, hosts):
    alpha, beta = hosts
    used = cluster.add_disk("used", start=b"somebody's data" * 1000)
    before = cluster.start_of("used")
    beta.hold("vm", "--wait", "30")
    for words, reason in [
            (["2", used, "--vacated"], "holds other data"),
            (["2", cluster.disks[1], "--vacated"], "is this cluster's disk 1"),
            (["2", cluster.add_disk("small", size=4 << 20), "--vacated"], "and needs"),
            (["2", f"{cluster.folder}/nothing", "--vacated"], "cannot be reached"),
            (["2", "blank", "--vacated"], "neither an NBD URI nor a path"),
            (["3", used], "there is no disk 3"),
            (["/dev/unlisted", used], "none of this host's disks"),
            (["2", cluster.add_disk("blank")], 'the image of "vm" may be on the old array')]:
        code, events = command(alpha, "replace", *words)
        assert code == 2 and reason in events[-1]["message"], events
    assert cluster.start_of("used") == before and not any(cluster.start_of("blank"))
    assert is_whole(beta, cluster.disks)


def test_another_host_finishes_when_the_first_stops(cluster, hosts):
    alpha, beta = hosts
    new = cluster.add_disk("new")
    running = alpha.start_tenure("disk", "replace", "1", new)
    eventually(lambda: votes(beta)[1] != "voting", ROUND)
    alpha.daemon.kill()
    running.kill()
    eventually(lambda: is_whole(beta, [cluster.disks[0], new, cluster.disks[2]]), 3 * ROUND)


def test_a_host_that_cannot_reach_the_new_disk_is_named_and_not_stranded(cluster):
    """The new disk's path goes through each daemon's own working folder."""
    cluster.format()
    alpha, beta = Host(cluster, "alpha"), Host(cluster, "beta")
    for host in alpha, beta:
        host.start_daemon(under=["env", "-C", host.folder])
        host.await_event()
    cluster.add_disk("new")
    (alpha.folder / "lun").symlink_to(cluster.folder / "new.sock")
    new = "nbd+unix:///?socket=/proc/self/cwd/lun"

    code, events = command(alpha, "replace", "0", new)
    assert code == 69 and events[-1]["message"].endswith('until they can: "beta"'), events
    assert f"it has moved to {new}, which this host cannot use" in (
        beta.status()["disks"][0]["detail"])
    code, events = command(alpha, "replace", "1", cluster.add_disk("next"))
    assert code == 2 and 'without a majority of working disks: "beta"' in events[-1]["message"]
    assert beta.gets("vm", wait=30)

    (beta.folder / "lun").symlink_to(cluster.folder / "new.sock")
    eventually(lambda: is_whole(beta, [new, *cluster.disks[1:]]), ROUND)


def test_a_replacement_is_refused_the_address_of_another_place(cluster, hosts):
    alpha, _ = hosts
    cluster.swap_disk(1)
    eventually(lambda: alpha.status()["disks"][1]["state"] == "empty")
    code, events = command(alpha, "replace", "2", cluster.disks[1], "--vacated")
    assert code == 2 and "is where disk 1 is" in events[-1]["message"], events


def test_a_daemon_starts_though_its_note_has_one_address_twice(cluster):
    """Disk 2 has moved to the LUN that disk 1 left, and this host cannot reach the new disk 1."""
    cluster.format()
    alpha = with_state(cluster, "alpha")
    boot(alpha)
    first = cluster.add_disk("first")
    assert command(alpha, "replace", "1", first)[0] == 0
    cluster.swap_disk(1)
    assert command(alpha, "replace", "2", cluster.disks[1])[0] == 0
    cluster.servers[first].kill()
    sleeper = with_state(cluster, "sleeper")
    for _ in range(2):
        boot(sleeper)
        assert addresses(sleeper)[1:] == [cluster.disks[1]] * 2
        kill_daemon(sleeper)
        resume(sleeper)
        shut_down(sleeper)


def test_a_replacement_that_has_retired_the_old_disk_does_not_say_refused(cluster, hosts):
    alpha, _ = hosts
    new = cluster.add_disk("new")
    running = alpha.start_tenure("disk", "replace", "2", new)
    eventually(lambda: addresses(alpha)[2] == new, 3 * ROUND)
    cluster.servers[new].kill()
    message = running.communicate(timeout=6 * ROUND)[1]
    assert running.returncode == 69 and "The old disk is retired" in message, message


def blank_file(cluster, name):
    with open(cluster.folder / name, "wb") as file:
        file.truncate(2 << 30)
    return str(file.name)


def has_wide_sectors(cluster, disk):
    return "4096" in cluster.tenure("dump", "--json", disk).stdout.split('"sector_bytes"')[1][:8]


def test_a_new_disk_gets_the_sector_size_of_the_others(cluster):
    *cluster.disks, new = [blank_file(cluster, f"wide{number}") for number in range(4)]
    cluster.format("--sector-size", "4096", "--will-size", "256KiB")
    alpha, = cluster.join("alpha")
    code, events = command(alpha, "replace", "2", new)
    assert code == 0, events
    assert has_wide_sectors(cluster, new)
