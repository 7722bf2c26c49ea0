"""What a host says after a reset. Here its notes are renamed; test-qemu really resets it."""

import json
import signal
from pathlib import Path

import pytest

from small_cluster import PATIENCE_TO_JOIN, Host, eventually


@pytest.fixture
def state(cluster, monkeypatch):
    monkeypatch.setenv("STATE_DIRECTORY", str(cluster.folder / "state"))
    cluster.format("--timers", "fast")
    return cluster.folder / "state"


def wait_for_note(state, author, cause):
    eventually(lambda: any(note.read_text().split()[1:2] == [cause]
                           for note in state.glob(f"boots/*.{author}")))


def reboot(cluster, state, host):
    for process in (host.daemon, host.feeder):
        process.send_signal(signal.SIGSTOP)
    # The notes are read before either can see the other die.
    notes = {note: note.read_bytes() for note in state.glob("boots/*")}
    for process in (host.daemon, host.feeder):
        process.kill()
        process.wait()
    for note, text in notes.items():
        note.unlink()
        note.with_stem("earlier").write_bytes(text)
    for server in cluster.servers.values():
        server.send_signal(signal.SIGCONT)
    host = Host(cluster, "alpha")
    host.start_daemon()
    eventually(lambda: host.event("listening"))
    return host


def doctor_says(cluster):
    report = json.loads(cluster.tenure("doctor", "--json").stdout)
    return next(f["summary"] for f in report["findings"] if f["check"] == "last-reset")


def kill_daemon(cluster, host):
    host.daemon.kill()


def kill_feeder(cluster, host):
    host.feeder.kill()


def stall_disks(cluster, host):
    for disk in cluster.disks[1:]:
        cluster.servers[disk].send_signal(signal.SIGSTOP)


@pytest.mark.parametrize("fault, author, cause, reason", [
    (kill_daemon, "feeder", "daemon-gone", "tenured died"),
    (kill_feeder, "daemon", "feeder-gone", "tenure-watchdog died"),
    (stall_disks, "daemon", "disks", "could not renew on a majority of the disks")])
def test_the_next_boot_says_why_the_host_was_reset(cluster, state, fault, author, cause, reason):
    [host] = cluster.join("alpha")
    wait_for_note(state, "feeder", "armed")
    fault(cluster, host)
    wait_for_note(state, author, cause)
    assert doctor_says(cluster) == "none is on record"

    host = reboot(cluster, state, host)

    eventually(lambda: reason in host.log())
    assert reason in host.status()["last_reset"]
    assert reason in doctor_says(cluster)


def test_a_host_that_left_was_not_reset(cluster, state):
    [host] = cluster.join("alpha")
    wait_for_note(state, "feeder", "armed")
    assert host.tenure("leave").returncode == 0
    wait_for_note(state, "feeder", "none")

    reboot(cluster, state, host)

    assert doctor_says(cluster) == "none is on record"


def test_a_folder_that_cannot_be_written_costs_only_a_warning(cluster, state):
    state.write_text("a file")
    [host] = cluster.join("alpha")

    eventually(lambda: "a reset would go unexplained" in host.log())
    assert host.gets("vm", wait=30)


def test_the_programs_lock_their_memory_or_say_that_they_cannot(cluster, state):
    [host] = cluster.join("alpha")
    if b"san_init" in (cluster.bin_dir / "tenured").read_bytes():
        pytest.skip("sanitizers ignore mlockall")

    def locked(process):
        status = Path(f"/proc/{process.pid}/status").read_text()
        return int(status.partition("VmLck:")[2].split()[0]) > 0

    eventually(lambda: "joined" in host.log())
    assert locked(host.daemon) == locked(host.feeder) == ("not locked" not in host.log())


def test_the_reason_is_an_event_once_the_host_has_joined(cluster, state):
    [host] = cluster.join("alpha")
    host.daemon.kill()
    wait_for_note(state, "feeder", "daemon-gone")
    host = reboot(cluster, state, host)
    eventually(lambda: "tenured died" in host.tenure("events", "--kind", "reset").stdout,
               PATIENCE_TO_JOIN)
    assert host.tenure("restart").returncode == 0
    eventually(lambda: "carried on" in host.tenure("events").stdout)
    assert host.tenure("events").stdout.count("tenured died") == 1
