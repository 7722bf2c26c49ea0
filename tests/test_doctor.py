"""`tenure doctor` on real disks and programs. src/cli/doctor/doctor_test.cc has the rest."""

import json

import pytest


def findings(cluster, check, *arguments):
    done = cluster.tenure("doctor", "--json", *arguments)
    report = json.loads(done.stdout)
    assert done.returncode == (1 if report["problems"] else 0)
    assert all(f["remedy"] for f in report["findings"] if f["level"] != "ok")
    return [f"{f['level']}: {f['summary']}" for f in report["findings"] if f["check"] == check]


def test_a_clusters_disks_are_known_and_left_alone(cluster):
    assert all("is blank" in f for f in findings(cluster, "disk-identity", *cluster.disks))
    cluster.format()
    before = cluster.contents()

    found = findings(cluster, "disk-identity", *cluster.disks)

    assert len(found) == 3 and all(f.startswith("ok: ") for f in found)
    assert cluster.contents() == before


@pytest.mark.parametrize("listed, complaint", [
    ("bac", "was formatted as disk 1 of 3"), ("a", "was formatted as disk 0 of 3"),
    ("fbc", "is not of the same cluster"), ("dbc", "holds other data"),
    ("mbc", "cannot be reached"), ("ab", "1, 3 or 5 disks")])
def test_a_wrong_first_disk_is_named(cluster, listed, complaint):
    cluster.format()
    disks = dict(zip("abc", cluster.disks), f=cluster.add_disk("foreign"),
                 d=cluster.add_disk("data", start=b"x" * 1024), m="/no/such\ndisk")
    cluster.format(disks=[disks["f"]])

    found = findings(cluster, "disk-identity", *(disks[letter] for letter in listed))

    assert found[0].startswith("problem: ") and complaint in found[0]
    assert found[-1].startswith("ok: ") == (len(listed) == 3)


def test_a_socket_that_others_can_use_or_replace_is_a_problem(cluster):
    cluster.format()
    [host] = cluster.join("alpha")
    sockets = ["--socket", host.socket, "--watchdog", host.folder / "watchdog"]
    assert [f[:3] for f in findings(cluster, "sockets", *sockets)] == ["ok:", "ok:"]
    assert "cannot reach" not in str(findings(cluster, "programs", *sockets))

    host.socket.chmod(0o666)
    (host.folder / "watchdog").chmod(0o660)
    feeder, daemon = findings(cluster, "sockets", *sockets)
    assert "can get this host reset" in feeder and "can take leases" in daemon

    host.folder.chmod(0o1777)
    assert "a socket of their own" in findings(cluster, "sockets", *sockets)[0]


def test_the_text_gives_a_remedy_and_the_count(cluster):
    done = cluster.tenure("doctor", "--device", cluster.folder / "none")

    assert done.returncode == 1
    assert "cannot find the watchdog device" in done.stdout and "Remedy: " in done.stdout
    assert " problems and " in done.stdout.splitlines()[-1]


def test_a_disk_from_before_the_last_maintenance_is_named(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    old = cluster.start_of("disk0")
    assert cluster.tenure("maintain", "--hosts", "5", *cluster.disks).returncode == 0
    cluster.swap_disk(0, start=old)

    first, *others = findings(cluster, "disk-identity", *cluster.disks)

    assert "from before the last maintenance" in first
    assert [f[:3] for f in others] == ["ok:", "ok:"]
