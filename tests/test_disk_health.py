"""What real hosts say of a disk that fails some requests, or that their peers do not share."""

import json
import shutil
import socket
import subprocess
import time

import pytest
from onlooker import HEADER, pulse_sector, record_sector
from small_cluster import PATIENCE, Host, eventually
from test_monitoring import logged, metrics
from test_reset_reasons import doctor_says, reboot, state, wait_for_note  # noqa: F401

FAST = ["--timers", "fast"]


def with_write_errors(cluster, number):
    """Serves the disk anew. It fails every write while the returned file exists."""
    cluster.stop_disk(number)
    path = cluster.folder / f"disk{number}"
    switch = cluster.folder / f"fail{number}"
    cluster.export(path, "--filter=error", "--filter=fua", "file", path, "fuamode=discard",
                   "error-pwrite=EIO", "error-pwrite-rate=1", f"error-pwrite-file={switch}")
    return switch


def with_spoiling(cluster, number):
    """Serves the disk anew. Returns a function that makes a sector unreadable until written."""
    cluster.stop_disk(number)
    control = cluster.folder / "control"
    server = cluster.start(cluster.bin_dir / "tenure-disk", cluster.folder / f"disk{number}",
                           "--port", 0, "--no-sync", "--control", control, stdout=subprocess.PIPE)
    cluster.disks[number] = server.stdout.readline().strip()

    def spoil(sector):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(control))
            connection.sendall(json.dumps({"do": "spoil", "sector": sector}).encode() + b"\n")
            assert json.loads(connection.makefile().readline())["ok"]
    return spoil


def states(status):
    return [disk["state"] for disk in status["disks"]]


def from_disks(cluster):
    disks = [f"--disk={disk}" for disk in cluster.disks]
    return json.loads(cluster.tenure("status", "--json", *disks).stdout)


def health_findings(run, *disks):
    report = json.loads(run("doctor", "--json", *disks).stdout)
    return [(f["level"], f["summary"]) for f in report["findings"] if f["check"] == "disk-health"]


def test_a_disk_that_fails_writes_is_never_ok(cluster):
    cluster.format(*FAST)
    switch = with_write_errors(cluster, 0)
    alpha, beta = cluster.join("alpha", "beta")
    assert health_findings(alpha.tenure) == [("ok", "every disk is ok")]
    switch.touch()
    logged(alpha, r"disk 0 \(.*\) is failing: writes fail")
    since = len(alpha.log())

    for _ in range(12):  # Over three renewals.
        status = alpha.status()
        assert (status["health"], states(status)) == ("degraded", ["failing", "ok", "ok"])
        figures = metrics(alpha)
        assert figures['disk_state{disk="0",state="ok"}'] == 0
        assert figures['disk_state{disk="0",state="failing"}'] == 1
        time.sleep(0.5)
    assert "is ok" not in alpha.log()[since:]
    [(level, summary)] = health_findings(alpha.tenure)
    assert level == "problem" and "writes fail" in summary
    assert beta.gets("vm", wait=PATIENCE)

    eventually(lambda: states(from_disks(cluster)) == ["degraded", "ok", "ok"])
    [(level, summary)] = health_findings(cluster.tenure, *cluster.disks)
    assert level == "warning" and "lacks the last renewals" in summary

    switch.unlink()
    eventually(lambda: alpha.status()["health"] == from_disks(cluster)["health"] == "healthy")


def test_a_host_that_expires_for_failed_writes_blames_the_disks(cluster, state):  # noqa: F811
    switches = [with_write_errors(cluster, number) for number in (1, 2)]
    [host] = cluster.join("alpha")
    wait_for_note(state, "feeder", "armed")
    for switch in switches:
        switch.touch()
    eventually(lambda: host.status()["health"] == "unavailable")
    why = logged(host, "has expired, so the host will be reset: (.*)")[1]
    assert why.count("writes fail") == 2 and "too slow" not in why

    # That the disks recover before the reset does not clear them.
    for switch in switches:
        switch.unlink()
    eventually(lambda: "failing" not in states(host.status()))
    time.sleep(0.5)
    host = reboot(cluster, state, host)

    for report in (eventually(lambda: host.status()["last_reset"]), doctor_says(cluster)):
        assert "disk 0: ok; disk 1: writes fail" in report and "; disk 2: writes fail" in report


def test_unreadable_sectors_are_mended_or_shown_and_stop_nothing(cluster):
    cluster.format(*FAST)
    spoil = with_spoiling(cluster, 0)
    # One at a time: if both lost a claim of one ID, it would not be free, and C1 would follow.
    [alpha], [beta] = cluster.join("alpha"), cluster.join("beta")
    ids = [host.status()["host_id"] for host in (alpha, beta)]
    own, free = record_sector(ids[0]), record_sector(min({1, 2, 3, 4} - set(ids)))

    def bad_sectors(status):
        return [bad["sector"] for bad in status["disks"][0]["bad_sectors"]]

    cluster.stop_disk(2)
    for sector in (HEADER, own, free):
        spoil(sector)
    assert beta.gets("vm", wait=PATIENCE)
    eventually(lambda: alpha.status() and bad_sectors(from_disks(cluster)) == [free])

    for status in (beta.status(), from_disks(cluster)):
        assert (status["health"], states(status)) == ("degraded", ["degraded", "ok", "unreachable"])
        assert "cannot be read" in status["disks"][0]["detail"]
    eventually(lambda: bad_sectors(beta.status()) == [free])
    assert beta.gets("another")


def test_an_unreadable_signpost_is_mended(cluster):
    cluster.format(*FAST)
    spoil = with_spoiling(cluster, 0)
    [host] = cluster.join("alpha")
    spoil(0)

    def can_read():
        host.status()
        return subprocess.run(["nbddump", "--length", "512", cluster.disks[0]],
                              capture_output=True).returncode == 0

    eventually(can_read)


@pytest.mark.parametrize("timers", ["fast", "default"])
def test_a_host_on_snapshots_says_so_and_takes_nothing(cluster, timers):
    cluster.format("--timers", timers)
    alpha, beta = cluster.join("alpha", "beta")
    alpha.hold("before")
    copies = [cluster.serve(shutil.copy(cluster.folder / f"disk{n}", cluster.folder / f"copy{n}"))
              for n in (0, 1)]
    alpha.hold("after")
    eventually(lambda: states(json.loads(cluster.tenure(
        "status", "--json", *[f"--disk={disk}" for disk in (*copies, cluster.disks[2])]).stdout))
        == ["degraded", "degraded", "ok"])

    stray = Host(cluster, "stray")
    stray.start_daemon(disks=[*copies, cluster.disks[2]])
    for number in (0, 1):
        logged(stray, rf"disk {number} \(.*\) is unshared")

    for lease in ("before", "after", "free"):
        assert stray.tenure("run", lease, "--wait", "1", "--", "true").returncode == 69
    status = stray.status()
    assert (status["health"], states(status)) == ("unavailable", ["unshared", "unshared", "ok"])
    assert metrics(stray)['disk_state{disk="0",state="unshared"}'] == 1
    assert [level for level, _ in health_findings(stray.tenure)] == ["problem", "problem"]
    assert beta.status()["health"] == "healthy"
    assert beta.gets("free") and not beta.gets("after")


def test_the_first_status_shows_an_unreadable_sector_on_a_slow_disk(cluster):
    cluster.format()
    spoil = with_spoiling(cluster, 0)
    with socket.socket(socket.AF_UNIX) as control:
        control.connect(str(cluster.folder / "control"))
        control.sendall(b'{"do": "slow", "id": "drives", "latency_ms": 15}\n')
        assert json.loads(control.makefile().readline())["ok"]
    [alpha] = cluster.join("alpha")
    # A status that names a lease checks no sectors, and no host reads a free ID's spare slots.
    eventually(lambda: alpha.status("vm")["health"] == "healthy")
    free = min({1, 2} - {alpha.status("vm")["host_id"]})
    spoil(pulse_sector(free, 3))

    first = alpha.status()
    assert first["health"] == "degraded" or "still being checked" in first["disks"][0]["detail"]
    eventually(lambda: alpha.status()["health"] == "degraded")
