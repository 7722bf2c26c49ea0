"""A run in parts, as on separate machines: a hub, and a part for each disk and each few hosts."""

import json
import socket
import subprocess

import pytest

from lab import History, at, cluster_line, is_running, wait_until, write_workload


class Parts:
    def __init__(self, bin_dir, folder):
        self.lab = bin_dir / "tenure-lab"
        self.folder = folder
        self.processes = []

    def start_hub(self, *events, **cluster):
        self.workload = write_workload(self.folder / "w.jsonl", cluster_line(**cluster), events)
        self.hub = self.start("hub", "hub", self.workload, "--listen=127.0.0.1:0")
        self.address = self.hub.stdout.readline().strip()

    def start(self, name, *arguments):
        with open(self.folder / f"{name}.log", "a") as log:
            process = subprocess.Popen([self.lab, *arguments, "--out", self.folder / name],
                                       stdout=subprocess.PIPE, stderr=log, text=True)
        self.processes.append(process)
        return process

    def part(self, name, *arguments, workload=None):
        return self.start(name, "part", workload or self.workload, "--hub", self.address,
                          *arguments)

    def disk(self, number):
        return self.part(f"disk{number}", f"--disk={number}", f"--listen=127.0.0.{number + 2}:0")

    def hosts(self, numbers):
        return self.part(f"hosts{numbers}", f"--hosts={numbers}")

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def wait_for(self, name, words):
        wait_until(lambda: words in self.log(name), f"{name} to say {words}")

    def finish(self):
        verdict = self.hub.communicate(timeout=120)[0]
        assert self.hub.returncode == 0, verdict + self.log("hub")
        self.report = json.loads((self.folder / "hub/report.json").read_text())
        return History((self.folder / "hub/history.jsonl").read_text())


@pytest.fixture
def parts(bin_dir, tmp_path):
    parts = Parts(bin_dir, tmp_path)
    yield parts
    for process in parts.processes:
        process.kill()
        process.communicate()


def test_leases_move_between_parts(parts):
    parts.start_hub(
        at(0, "acquire", hosts=[0], leases=["moved"], wait=9, write_every=0.1),
        at(0, "acquire", hosts=[3], leases=["taken"], wait=9, write_every=0.1),
        at(3, "handover", **{"from": 0, "to": 2}, leases=["moved", "unheld"], wait=9),
        at(3, "cut", hosts="all", disks=[1], for_=1),
        at(4, "kill_host", hosts=[3]),
        at(5, "handover", **{"from": 3, "to": 0}, leases=["taken"], wait=9),
        at(5, "acquire", hosts="all", leases=["taken"], wait=30, write_every=0.1),
        at(5, "start_host", hosts=[3], state={"clone_of": 1}),
        hosts=4, duration=22)
    players = [*map(parts.disk, range(3)), parts.hosts("0-1"), parts.hosts("2-3")]
    history = parts.finish()

    assert [player.wait(timeout=60) for player in players] == [0] * 5
    assert history.one("ended", host=0).t < history.grant(host=2, lease="moved").t
    assert history.outcomes(line=4, lease="unheld") == history.outcomes(line=7) == ["skipped"]
    assert history.grant(line=8).t > history.one("down", host=3).t + 9
    assert history.one("joined", host=3, boot=2).t > 5
    assert [fault.disks for fault in history.all("fault", line=5)] == [[1], [1]]
    for lease in ("moved", "taken"):
        assert len({write.generation for write in history.all("write", lease=lease)}) == 2
    assert parts.report["verdict"]["skew"] == max(each.bound for each in history.all("skew")) > 0
    assert parts.report["resets"] == []


def test_a_disks_part_that_died_is_started_again_with_its_records(parts):
    parts.start_hub(at(0, "acquire", hosts=[0], leases=["vm"], wait=9, write_every=0.05),
                    at(2, "slow", disks=[0], for_=9, latency_ms=1),
                    hosts=1, disks=1, duration=12, timers="fast")
    disk = parts.disk(0)
    parts.hosts("0")
    parts.wait_for("disk0", "line 3: slow")
    server = int(subprocess.check_output(["pgrep", "-P", str(disk.pid), "tenure-disk"]))
    disk.kill()
    wait_until(lambda: not is_running(server), "the disk to die")
    impostor = parts.part("elsewhere", "--disk=0")
    assert impostor.wait(timeout=60) == 2
    assert "another part already plays disk 0" in parts.log("elsewhere")
    parts.disk(0)
    history = parts.finish()

    writes = [write.t for write in history.all("write")]
    assert writes[0] < 2 and writes[-1] > 11
    assert history.all("fault", state="off")[-1].t > 10.9
    assert parts.report["resets"] == []


def test_a_run_that_loses_hosts_records_is_not_judged(parts):
    parts.start_hub(hosts=1, disks=1, duration=600)
    disk, hosts = parts.disk(0), parts.hosts("0")
    parts.wait_for("hub", "time 0")
    hosts.kill()

    assert parts.hub.wait(timeout=60) == disk.wait(timeout=60) == 2
    assert "the part with host 0 has gone" in parts.log("hub")
    assert not (parts.folder / "hub/history.jsonl").exists()


def test_a_wrong_part_is_refused_and_the_run_goes_on(parts):
    parts.start_hub(hosts=2, disks=1, duration=1)
    parts.hosts("0-1")
    parts.wait_for("hub", "hosts 0-1 is here")
    other = write_workload(parts.folder / "other.jsonl", cluster_line(hosts=2, duration=1), [])
    for arguments, workload, complaint in [
            (["--hosts=1"], None, "another part already plays hosts 0-1"),
            (["--disk=0"], other, "but the hub has version"),
            (["--hosts=1-2"], None, "the workload has 1 disks and 2 hosts"),
            (["--hosts=1-0"], None, "a range such as"),
            (["--disk=0", "--listen=here"], None, "use HOST:PORT"),
            ([], None, "give --disk or --hosts"),
            (["--disk=0", "--hosts=0"], None, "--disk excludes --hosts")]:
        assert parts.part("wrong", *arguments, workload=workload).wait(timeout=60) == 2
        assert complaint in parts.log("wrong")
    host, port = parts.address.split(":")
    with socket.create_connection((host, int(port))) as stranger:
        stranger.sendall(b"GET / HTTP/1.0\n")
        assert b"refused" in stranger.makefile("rb").readline()
    parts.disk(0)

    assert len(parts.finish().all("joined")) == 2
