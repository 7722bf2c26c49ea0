"""`tenure status` with and without a daemon, once and with --watch."""

import fcntl
import json
import os
import pty
import signal
import struct
import subprocess
import termios

from onlooker import (HEADER, area_sector, disk_options, door_sector, holders, outside, overwrite,
                      record_sector, take)
from small_cluster import eventually


def identities(status):
    return [(host["id"], host["epoch"], host["name"], host["state"]) for host in status["hosts"]]


def stop(hosts):
    for host in hosts:
        host.daemon.kill()
        host.daemon.wait()


def test_a_machine_that_has_not_joined_sees_what_the_daemons_see(cluster, hosts):
    alpha, beta = hosts
    clients = [take(alpha, 'vm "1"\\'), take(beta, "leader", value="10.0.0.2:80"),
               take(alpha, "base", shared=True), take(beta, "base", shared=True)]
    eventually(lambda: len(alpha.status()["leases"]) == 3)
    eventually(lambda: outside(cluster)["leases"] == beta.status()["leases"])

    status, theirs = outside(cluster), alpha.status()
    assert (status["state"], status["host_id"], status["health"]) == ("outside", None, "healthy")
    assert identities(status) == identities(theirs) and status["cluster"] == theirs["cluster"]
    base, leader, vm = status["leases"]
    assert {reader["host_name"] for reader in base["readers"]} == {"alpha", "beta"}
    assert leader["holder"]["value"] == "10.0.0.2:80"
    assert (vm["name"], vm["holder"]["generation"]) == ('vm "1"\\', clients[0].generation)
    assert holders(outside(cluster, "leader", "other")) == {"leader": "beta", "other": None}
    assert outside(cluster, "base")["leases"] == [base]
    narrowed = outside(cluster, "--host", "beta")
    assert [host["name"] for host in narrowed["hosts"]] == ["beta"]
    assert list(holders(narrowed)) == ["base", "leader"]
    text = alpha.tenure("status").stdout
    assert 'value "10.0.0.2:80"' in text and "shared by " in text


def test_only_this_hosts_time_to_expiry_is_exact(hosts):
    status = hosts[0].status()
    assert abs(status["renewed_ago"] + status["expires_in"] - 34) < 1e-3
    assert {host["name"]: host["estimated"] for host in status["hosts"]} == {
        "alpha": False, "beta": True}
    rows = {row.split()[-1]: row for row in hosts[0].tenure("status").stdout.splitlines() if row}
    assert "~" in rows["beta"] and "~" not in rows["alpha"]


def test_looking_needs_only_the_right_to_read_and_writes_nothing(cluster, hosts):
    holder = take(hosts[0], "vm")
    eventually(lambda: holders(outside(cluster)) == {"vm": "alpha"})
    stop(hosts)
    holder.close()
    files = [cluster.folder / f"copy{number}" for number in range(3)]
    for number, file in enumerate(files):
        file.write_bytes(cluster.start_of(f"disk{number}"))
    overwrite(files[1], HEADER)  # A host would mend this header.
    before = [(file.read_bytes(), file.stat().st_mtime_ns) for file in files]
    for file in files:
        file.chmod(0o444)
    uris = [cluster.export(file, "-r", "file", file) for file in files]

    for disks in (files, uris):
        status = outside(cluster, disks=disks)
        assert holders(status) == {"vm": "alpha"}
        assert status["disks"][1]["bad_sectors"] == [{"sector": HEADER, "part": "header"}]
        eventually(lambda: 'lease="vm"' in cluster.tenure("dump", *disks).stdout)
    assert [(file.read_bytes(), file.stat().st_mtime_ns) for file in files] == before


def test_without_a_majority_no_lease_is_called_free(cluster, hosts):
    holder = take(hosts[0], "vm")
    eventually(lambda: all(b"vm" in cluster.start_of(f"disk{n}") for n in range(3)))
    eventually(lambda: holders(outside(cluster, disks=cluster.disks[:0:-1], unreachable=1)))
    cluster.swap_disk(0)
    status = outside(cluster, "vm")
    assert [disk["state"] for disk in status["disks"]] == ["empty", "ok", "ok"]
    assert (status["health"], holders(status)) == ("degraded", {"vm": "alpha"})

    cluster.swap_disk(1, start=cluster.start_of("disk2"))
    status = outside(cluster, "vm")
    assert [disk["state"] for disk in status["disks"]] == ["empty", "foreign", "ok"]
    assert status["health"] == "unavailable" and "majority" in status["problem"]
    assert status["leases"] == []
    holder.close()


def test_damage_on_every_disk_is_a_problem_and_not_a_free_lease(cluster, hosts):
    holder = take(hosts[0], "vm")
    host_id = hosts[0].status()["host_id"]
    eventually(lambda: holders(outside(cluster)) == {"vm": "alpha"})
    stop(hosts)
    for sector, part in [(area_sector(host_id), "area"), (record_sector(host_id), "record")]:
        for number in range(3):
            overwrite(cluster.folder / f"disk{number}", sector)
        status = outside(cluster, "vm")
        assert f"{part} of ID {host_id}" in status["problem"] and status["leases"] == []
    holder.close()


def test_one_good_copy_of_a_record_is_too_few_to_go_by(cluster, hosts):
    host_id = hosts[0].status()["host_id"]
    stop(hosts)
    overwrite(cluster.folder / "disk0", record_sector(host_id))
    assert outside(cluster, "vm")["problem"] is None
    overwrite(cluster.folder / "disk1", record_sector(host_id))
    status = outside(cluster, "vm")
    assert f"record of ID {host_id}" in status["problem"] and status["leases"] == []


def test_a_bad_door_shows_with_a_daemon_and_without(cluster, hosts):
    host_id = hosts[1].status()["host_id"]
    sector = door_sector(host_id, 1)
    eventually(lambda: hosts[0].status()["health"] == "healthy")
    overwrite(cluster.folder / "disk2", sector)
    bad = [[], [], [{"sector": sector, "part": f"door of ID {host_id}"}]]

    eventually(lambda: [disk["bad_sectors"] for disk in outside(cluster)["disks"]] == bad)
    eventually(lambda: [disk["bad_sectors"] for disk in hosts[0].status()["disks"]] == bad)
    text = hosts[0].tenure("status").stdout
    assert text.splitlines()[0].endswith("with 1 bad sector")
    assert f"Disk 2 has 1 bad sector: {sector} (door of ID {host_id})" in text
    eventually(lambda: 'disk_bad_sectors{disk="2"} 1\n' in hosts[0].tenure("metrics").stdout)
    eventually(lambda: "disk 2 has bad sectors" in hosts[0].log())


def test_a_dead_hosts_leases_stand_until_its_verdict(cluster):
    cluster.format("--renew", "1", "--fence", "16")
    alpha, beta = cluster.join("alpha", "beta")
    holder = take(alpha, "vm")
    eventually(lambda: holders(outside(cluster)) == {"vm": "alpha"})
    stop([alpha])

    def settled(status):
        [state] = [host["state"] for host in status["hosts"] if host["name"] == "alpha"]
        shown = [(lease["state"], holders(status)[lease["name"]]) for lease in status["leases"]]
        assert shown in ([[("held", "alpha")]] if state != "dead" else [[("draining", None)], []])
        return state == "dead" and shown == []

    eventually(lambda: settled(outside(cluster)))
    eventually(lambda: 'verdict: host "alpha"' in beta.log())
    eventually(lambda: "tenure_verdicts_total 1\n" in beta.tenure("metrics").stdout)
    holder.close()


def test_a_single_look_shows_that_every_host_has_stopped(cluster, hosts):
    stop(hosts)
    status = outside(cluster)
    assert [host["silent_for"] > status["timers"]["renew"] + 3
            for host in status["hosts"]] == [True, True]
    assert all(host["late"] for host in status["hosts"])
    done = cluster.tenure("status", *disk_options(cluster.disks))
    assert "2 unknown" in done.stdout and "no host has renewed" in done.stdout


def test_watching_shows_that_every_host_has_stopped_and_follows_a_disk(cluster, hosts):
    stop(hosts)
    cluster.stop_disk(1)
    watch = cluster.start(cluster.bin_dir / "tenure", "status", "--watch", "--json", "--interval",
                          "0.2", *disk_options(cluster.disks), stdout=subprocess.PIPE)

    def look():
        return json.loads(watch.stdout.readline())

    first = eventually(lambda: (status := look())["hosts"] and status)
    assert first["disks"][1]["state"] == "unreachable"
    cluster.serve(cluster.folder / "disk1")
    eventually(lambda: [disk["state"] for disk in look()["disks"]] == ["ok"] * 3)
    longest = max(host["silent_for"] for host in first["hosts"])
    eventually(lambda: min((host["silent_for"] for host in look()["hosts"]), default=0)
               > longest + 1)
    assert look()["health"] == "unavailable"


def test_watching_fits_the_terminal_and_outlives_the_daemon(cluster, hosts):
    hosts[0].hold(*(f"vm-{number}" for number in range(100)))
    screen, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("4H", 24, 80, 0, 0))
    watch = cluster.start(cluster.bin_dir / "tenure", "status", "--watch", "--interval", "0.1",
                          stdout=terminal, env=hosts[0].environment)
    os.close(terminal)
    seen = bytearray()

    def frame_with(words):
        seen.extend(os.read(screen, 1 << 16))
        return next((frame for frame in seen.split(b"\x1b[H")[1:-1] if words in frame), None)

    frame = eventually(lambda: frame_with(b"100 held"))
    assert frame.count(b"\n") < 24 and b"Not shown: 100 leases" in frame
    stop(hosts[:1])
    eventually(lambda: frame_with(b"cannot reach tenured"))
    assert watch.poll() is None
    os.close(screen)


def test_a_frozen_or_missing_daemon_is_passed_over_for_the_configured_disks(cluster, hosts):
    holder = take(hosts[1], "vm")
    eventually(lambda: holders(outside(cluster)) == {"vm": "beta"})
    config = cluster.folder / "tenure.toml"
    config.write_text(f"disks = {json.dumps(cluster.disks)}\n")

    def ask(*options):
        done = hosts[0].tenure("status", "--json", "--config", config, *options)
        return holders(json.loads(done.stdout)) == {"vm": "beta"} and done

    hosts[0].daemon.send_signal(signal.SIGSTOP)
    done = eventually(ask)
    assert done.returncode == 69 and "did not answer" in done.stderr
    assert eventually(lambda: ask("--from-disks")).returncode == 0
    stop(hosts[:1])
    done = eventually(ask)
    assert done.returncode == 69 and "cannot reach" in done.stderr
    holder.close()


def test_bad_usage_is_refused(cluster):
    for words, why in [(["status", "--from-disks"], "name the disks"),
                       (["status", "--disk", "nowhere"], "nowhere"),
                       (["status", "--watch", "--disk", "nowhere"], "nowhere"),
                       (["status", "--watch", "--interval", "0"], "at least"),
                       (["status", "--interval", "1"], "--watch"),
                       (["dump"], "name the disks"),
                       (["metrics", "--listen", "9742"], "IP:PORT"),
                       (["metrics", "--listen", "127.0.0.1:65536"], "IP:PORT")]:
        done = cluster.tenure(*words)
        assert (done.returncode, done.stdout) == (2, "") and why in done.stderr, words


def test_a_machine_that_has_not_joined_reads_the_slowest_disk_that_hosts_use(cluster):
    disk = cluster.add_disk("only")
    cluster.format(disks=[disk])
    slow = cluster.export(cluster.folder / "slow", "--filter=delay", "file",
                          cluster.folder / "only", "rdelay=1900ms")
    status = json.loads(cluster.tenure("status", "--json", f"--disk={slow}").stdout)
    assert status["disks"][0]["state"] != "unreachable", status["disks"][0]["detail"]


def test_it_shows_each_hosts_release(cluster, hosts):
    release = cluster.tenure("--version").stdout.strip()
    for status in (hosts[0].status(), outside(cluster)):
        assert [host["release"] for host in status["hosts"]] == [release] * 2
    assert f"{release:<7}  beta" in hosts[0].tenure("status").stdout


def test_a_guests_leases_are_found_by_its_name(hosts):
    clients = [take(hosts[0], f"__LIBVIRT__DISKS__/{guest}", value=f"\0{guest}\0/images/{guest}")
               for guest in ("web", "db")]
    shown = eventually(lambda: "/images/" in (
        text := hosts[1].tenure("status", "--guest", "db").stdout) and text)
    assert 'of guest "db"' in shown and "web" not in shown
    assert "No lease matches" in hosts[1].tenure("status", "--guest", "mail").stdout
    for client in clients:
        client.close()


def test_a_large_fleets_leases_are_counted_by_its_hosts_unless_they_are_asked_for(cluster, hosts):
    hosts += cluster.join("gamma")
    for host in hosts:
        host.hold("--wait=30", *(f"{host.name}-{number}" for number in range(3400)))
    eventually(lambda: "about 10200 held" in hosts[0].tenure("status").stdout)
    assert hosts[0].tenure("status").stdout.count("  3400  ") == 3
    eventually(lambda: "Leases:    10200 held" in hosts[0].tenure("status", "--all").stdout)
    assert len(hosts[0].status()["leases"]) == 10200
