"""The lab itself: it plays each event as the workload format says, and cleans up."""

import json
import signal
import subprocess
import sys
import time
import zlib
from pathlib import Path

import pytest
from lab import (History, LiveCluster, at, cluster_line, is_running, replay, wait_until,
                 write_workload)

READ_CLOCKS = """
import time
start = time.clock_gettime(time.CLOCK_MONOTONIC_RAW), time.monotonic()
time.sleep(1)
print((time.clock_gettime(time.CLOCK_MONOTONIC_RAW) - start[0]) / (time.monotonic() - start[1]))
"""


def children_of(pid):
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for listed in lists for child in listed.read_text().split()]


def state_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def run_lab(bin_dir, *arguments):
    return subprocess.run([bin_dir / "tenure-lab", *arguments], capture_output=True, text=True)


@pytest.mark.quiet
def test_requests_follow_their_fields_and_defaults(bin_dir, tmp_path):
    odd = "-a \"b\"\\n{é}"
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=["kept"]),                                    # Line 2.
        at(0, "acquire", hosts=[0], leases=[odd], hold=1, write_every=0.25),
        at(2, "acquire", hosts="all", leases=["kept"]),
        at(2, "acquire", hosts=[1], leases=["kept"], wait=1),
        at(2, "acquire", hosts=[2], leases=["kept", odd]),
        at(2, "start_host", hosts=[1]),
        at(5, "release", hosts=[0, 1], leases=["kept", "never-held"]),
        at(5, "acquire", hosts=[1], leases=["kept"], wait=3),
        hosts=3, down=[2], duration=8)
    history = run.history

    assert history.outcomes(line=4) == ["busy", "busy"]
    timeout = history.one("result", line=5, outcome="timeout")
    assert timeout.asked >= 2 and timeout.t >= 2.99
    assert history.outcomes(line=6) == ["skipped", "skipped"]
    assert history.one("skipped", line=7).host == 1
    assert 5 <= history.one("ended", lease="kept").t < history.grant(line=9).t

    writes = history.all("write")
    assert {(write.lease, write.disk) for write in writes} == {(odd, zlib.crc32(odd.encode()) % 3)}
    ended = history.one("ended", lease=odd)
    assert 2 <= len(writes) <= 5
    assert history.grant(lease=odd).t + 1 <= ended.t and writes[-1].t < ended.t
    assert max(joined.t for joined in history.all("joined")) <= 0
    assert list((tmp_path / "out" / "cluster").glob("*.img")) == []
    assert run_lab(bin_dir, "check", tmp_path / "out" / "history.jsonl").returncode == 0


@pytest.mark.quiet
def test_a_wait_includes_the_boot_and_the_join(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(0, "start_host", hosts=[1], host_id=2),
        at(0, "acquire", hosts=[1], leases=["patient"], wait=10),
        at(0, "acquire", hosts=[1], leases=["hasty"]),
        hosts=2, down=[0, 1], duration=10)

    joined = run.history.one("joined", host=1, boot=1, host_id=2)
    assert run.history.grant(lease="patient").t > joined.t
    assert run.history.one("result", lease="hasty", outcome="unavailable").t < joined.t


@pytest.mark.quiet
def test_a_clean_stop_frees_the_leases_at_once(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=["vm"], write_every=0.1),
        at(1, "acquire", hosts=[1], leases=["vm"], wait=6),
        at(2, "stop_host", hosts=[0]),
        at(2, "start_host", hosts=[0]),
        hosts=4, down=[2, 3], duration=12)
    history = run.history

    stopped = history.one("down", host=0, why="stopped")
    assert history.one("ended", host=0).t < min(stopped.t, history.grant(host=1).t)
    assert history.one("joined", host=0, boot=2).t > stopped.t
    assert len(history.all("down")) == 1


@pytest.mark.quiet
@pytest.mark.parametrize("mode", ["silent", "error", "lose_replies"])
def test_a_write_with_no_acknowledgement_ends_only_after_a_drain_check(bin_dir, tmp_path, mode):
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=["vm"], write_every=0.1),
        at(1, "cut", hosts=[0], disks=[zlib.crc32(b"vm") % 3], for_=7, mode=mode),
        at(2, "release", hosts=[0], leases=["vm"]),
        at(2, "acquire", hosts=[1], leases=["vm"], wait=18, write_every=0.1),
        hosts=2, duration=20)
    history = run.history

    ended = history.one("ended", host=0)
    assert ended.t > history.one("fault", state="off").t + 2
    assert history.all("write", generation=ended.generation)[-1].t < ended.t
    assert history.grant(host=1).t > ended.t


@pytest.mark.quiet
@pytest.mark.parametrize("fault", [
    at(2, "freeze_host", hosts=[0], for_=60),
    at(2, "freeze_host", hosts=[0], for_=60, only="daemon"),
    at(2, "kill_daemon", hosts=[0]),
], ids=["frozen", "frozen-daemon", "dead-daemon"])
def test_the_watchdog_resets_a_host_that_stops_renewing(bin_dir, tmp_path, fault):
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=["vm"], write_every=0.1),
        fault,
        at(2, "acquire", hosts=[1], leases=["vm"], wait=30),
        hosts=2, duration=22)
    history = run.history

    assert history.one("down", host=0, why="reset").t < history.grant(host=1).t
    wrote_on = history.all("write")[-1].t > history.one("fault", state="on").t + 2
    assert wrote_on == (fault["do"] == "kill_daemon" or "only" in fault)


@pytest.mark.quiet
def test_frozen_clients_keep_their_leases_and_go_on_writing(bin_dir, tmp_path):
    run = replay(
        bin_dir, tmp_path,
        at(0, "acquire", hosts=[0], leases=["vm"], write_every=0.1),
        at(2, "freeze_host", hosts=[0], for_=12, only="clients"),
        at(3, "freeze_host", hosts=[0], for_=1, only="clients"),
        at(3, "acquire", hosts=[1], leases=["vm"], wait=11),
        hosts=2, duration=17)

    times = [write.t for write in run.history.all("write")]
    assert not any(3 < t < 14 for t in times) and times[-1] > 14
    assert run.history.outcomes(host=1) == ["timeout"]
    assert run.history.all("down") == []


def test_a_disk_comes_back_intact_older_or_empty_with_its_faults(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=1, down=[0]) as lab:
        address = lab.status()["disks"][0]["address"]

        def first_sector(export="", seconds=30):
            script = "import sys; sys.stdout.buffer.write(h.pread(512, 0))"
            return subprocess.check_output([sys.executable, "-m", "nbd", "-u", address + export,
                                            "-c", script], timeout=seconds)

        def after_a_crash(state):
            lab.do("kill_disk", disks=[0])
            lab.do("start_disk", disks=[0], state=state)
            return first_sector()

        formatted = first_sector()
        lab.do("snapshot_disk", disks=[0])
        lab.do("corrupt", disks=[0], sector=0)
        lab.do("cut", hosts=[0], disks=[0], for_=600, mode="error")
        assert after_a_crash("intact") == bytes(255 - byte for byte in formatted)
        assert after_a_crash("snapshot") == formatted
        assert after_a_crash("empty") == bytes(512) != formatted
        with pytest.raises(subprocess.CalledProcessError):
            first_sector("locks-0")


def test_a_clone_has_the_name_and_a_skewed_host_the_rate(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2, down=[1]) as lab:
        lab.do("start_host", hosts=[1], state={"clone_of": 0}, clock_rate=1.05)
        lab.wait_for("joined", host=1)

        assert lab.host(1)["name"] == lab.host(0)["name"]
        assert "host-0" in lab.run(1, "tenure", "status").stdout
        assert float(lab.run(1, sys.executable, "-c", READ_CLOCKS).stdout) == pytest.approx(
            1.05, abs=0.02)
        assert lab.acquire(1, "vm", wait=10).outcome == "granted"


def test_a_guest_freezes_and_dies_with_its_host(bin_dir, tmp_path):
    deep = tmp_path / ("a folder too long for a socket " * 4)
    with LiveCluster(bin_dir, deep, hosts=2, timers="fast") as lab:
        guest = lab.spawn(0, "tenure", "run", "vm", "--", "sh", "-c",
                          "setsid sleep 600 & echo $!; wait")
        stray = int(guest.stdout.readline())
        assert lab.acquire(1, "vm").outcome == "busy"

        lab.do("freeze_host", hosts=[0], for_=600, only="clients")
        wait_until(lambda: state_of(stray) == "T", "the guest to freeze")
        lab.do("kill_host", hosts=[0])
        assert not is_running(stray)
        assert guest.wait() == 128 + signal.SIGKILL
        # The daemon must not have seen its holder die, and released.
        assert lab.acquire(1, "vm").outcome == "busy"
        assert "host 0 is not up" in lab.run(0, "true").stderr


def test_a_live_cluster_refuses_a_bad_event(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=1) as lab:
        for text in ["{", "[]", '{"do": "dance"}', '{"do": "kill_host", "hosts": [0, 9]}']:
            assert lab.ask("do", text).returncode == 2
        assert "another lab" in run_lab(bin_dir, "up", "--out", lab.out).stderr
        assert lab.acquire(0, "vm").outcome == "granted"


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_nothing_is_left_running(bin_dir, tmp_path, ending):
    workload = write_workload(tmp_path / "w.jsonl", cluster_line(hosts=3, duration=600),
                              [at(0, "freeze_host", hosts=[0], for_=500)])
    out = tmp_path / "out"
    with subprocess.Popen([bin_dir / "tenure-lab", "run", workload, "--out", out],
                          stderr=subprocess.PIPE, text=True) as lab:
        assert any("freeze_host" in line for line in lab.stderr)
        children = children_of(lab.pid)
        lab.send_signal(ending)
        lab.communicate()

    assert len(children) == 3 + 3 * 3
    wait_until(lambda: not any(map(is_running, children)), "the lab's processes to end", 10)
    if ending == signal.SIGINT:
        assert lab.returncode == 2
        assert History((out / "history.jsonl").read_text()).all("end") == []
        assert run_lab(bin_dir, "check", out / "history.jsonl").returncode == 2


def test_a_guest_does_not_outlive_a_killed_lab(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=1) as lab:
        guest = lab.spawn(0, "sh", "-c", "setsid sleep 600 & echo $!")
        stray = int(guest.stdout.readline())
        time.sleep(0.2)
        assert is_running(stray)
        lab.process.kill()
        lab.process.wait()
        guest.wait(timeout=10)
        assert not is_running(stray)


@pytest.mark.parametrize("line, cause", [
    ('{"at": 1, "do": "acquire"', "JSON"),
    (json.dumps(at(1, "dance")), "dance"),
    (json.dumps(at(1, "kill_host", hosts=[2])), "host"),
    (json.dumps(at(1, "acquire", hosts=[0], leases=[""])), "empty"),
    (json.dumps(at(1, "acquire", hosts=[0], leases=["x" * 256])), "255"),
    (json.dumps(at(1, "handover", from_=0, to=0, leases=["a"])), "the same host"),
])
def test_a_bad_workload_is_refused_by_line_before_anything_starts(bin_dir, tmp_path, line, cause):
    workload = write_workload(tmp_path / "w.jsonl", cluster_line(hosts=2, duration=5),
                              [at(0, "acquire", hosts=[0], leases=["a"])])
    workload.write_text(workload.read_text() + line + "\n")
    refusal = run_lab(bin_dir, "run", workload, "--out", tmp_path / "out")

    assert refusal.returncode == 2
    assert cause in refusal.stderr.partition("line 3: ")[2]
    assert not (tmp_path / "out").exists()


def test_the_lab_deletes_no_folder_that_is_not_its_own(bin_dir, tmp_path):
    precious = tmp_path / "cluster" / "notes.txt"
    precious.parent.mkdir()
    precious.write_text("mine")

    assert run_lab(bin_dir, "up", "--out", tmp_path).returncode == 2
    assert precious.read_text() == "mine"
