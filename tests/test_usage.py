"""What people type by mistake, and commands that start before their daemon."""

import json
import subprocess

import pytest

from lab import LiveCluster, wait_until
from onlooker import outside
from small_cluster import PATIENCE, Host, eventually


@pytest.fixture
def no_daemon(cluster, monkeypatch):
    monkeypatch.setenv("TENURE_SOCKET", str(cluster.folder / "nothing"))
    return cluster.tenure


def test_bad_usage_names_its_cause_even_without_a_daemon(no_daemon):
    for words, why in [
            ([], "name a command, one of format, run"),
            (["stauts"], '"stauts" is not a command'),
            (["disk", "mend", "1"],
             '"mend" is not a command: use one of can-stop, remove, add, replace, repair, gone'),
            (["--json", "status"], "options after the command"),
            (["run", "vm"], "LEASE... -- COMMAND"),
            (["run", "vm", "--wait", "1m", "--", "true"], "takes seconds"),
            (["run", "vm", "--image-disk", "0,x", "--", "true"], "x not in"),
            (["run", "vm", "--image-disk", "0", "1", "--", "true"], "commas between image disks"),
            (["run", "vm", "--image-disk=0,", "1", "--", "true"], "write --lease=1"),
            (["who"], "LEASE..."),
            (["elect", "boss", "--watch", "--wait", "1"], "does not go with --watch"),
            (["leave", "--", "now"], "not expected"),
            (["status", "--disk", "/a", "/b", "/c"], "put --disk before /b"),
            (["maintain"], "name the disks"),
            (["maintain", "/a", "/b", "/c", "--without", "3"], "there is no disk 3")]:
        done = no_daemon(*words)
        assert (done.returncode, done.stdout) == (2, "") and why in done.stderr, words


def test_a_leading_zero_does_not_make_a_number_octal(no_daemon):
    def size(hosts):
        return int(no_daemon("format", "--size", "--hosts", hosts).stdout)
    assert size("0100") == size("100") != size("64")


def test_output_that_cannot_be_written_is_a_failure(bin_dir):
    for words in (["format", "--size"], ["doctor"]):
        with open("/dev/full", "w") as full:
            done = subprocess.run([bin_dir / "tenure", *words], stdout=full, stderr=subprocess.PIPE,
                                  text=True)
        assert done.returncode == 1 and "cannot write the output" in done.stderr, words


def test_help_is_a_command_too(no_daemon):
    assert no_daemon("help").stdout == no_daemon("--help").stdout != ""
    assert "Usage: tenure run [OPTIONS] LEASE... -- COMMAND" in no_daemon("help", "run").stdout


def test_json_errors_are_json(no_daemon):
    for words in (["status"], ["who", "vm"], ["leave"], ["restart"], ["disk", "repair", "0"]):
        done = no_daemon(*words, "--json")
        assert done.returncode == 69 and json.loads(done.stderr)["code"] == "disconnected", words
    for words in (["format"], ["maintain"], ["dump"]):
        done = no_daemon(*words, "--json")
        assert done.returncode == 2 and json.loads(done.stderr)["code"] == "refused", words


def test_a_chore_says_in_json_that_it_is_done(hosts):
    done = hosts[0].tenure("leave", "--json")
    assert (done.returncode, json.loads(done.stdout)["event"]) == (0, "done")


def test_image_disks_can_be_listed_with_commas(hosts):
    assert hosts[0].gets("vm", wait=PATIENCE)
    assert hosts[0].tenure("run", "vm", "--image-disk", "0,2", "--", "true").returncode == 0
    done = hosts[0].tenure("run", "vm", "--image-disk", "0,4", "--", "true")
    assert done.returncode == 2 and "no such image disk" in done.stderr


def test_a_wait_includes_the_start_of_the_daemon(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    for wait in ("0", "0.2"):
        assert host.tenure("run", "vm", "--wait", wait, "--", "true").returncode == 69

    early = [host.start_tenure("run", "vm", "--wait", "forever", "--", "echo", "ran"),
             host.start_tenure("elect", "boss", "--", "echo", "ran")]
    for command in early:
        assert "waiting for the daemon" in command.stderr.readline()
    host.start_daemon()
    for command in early:
        assert command.communicate(timeout=PATIENCE)[0] == "ran\n"


def test_a_maintenance_that_was_cut_short_does_not_look_healthy(cluster):
    cluster.format("--timers", "patient")
    run = cluster.start(cluster.bin_dir / "tenure", "maintain", *cluster.disks,
                        stderr=subprocess.PIPE)
    assert any("closed to hosts" in line for line in run.stderr)
    run.kill()
    status = outside(cluster)
    assert status["health"] == "unavailable" and "run it again" in status["problem"]


def test_a_refusal_names_only_the_disk_that_has_not_drained(cluster):
    cluster.format("--timers", "patient")
    [host] = cluster.join("alpha")
    holder = host.hold("vm")
    cluster.stop_disk(2)
    holder.terminate()

    def awaited_disks():
        done = host.tenure("run", "vm", "--json", "--", "true")
        return json.loads(done.stderr)["disks"]
    eventually(lambda: awaited_disks() == [2])

    cluster.swap_disk(2)
    eventually(lambda: host.tenure("disk", "repair", "2").returncode == 0)
    assert host.gets("vm", wait=PATIENCE)


def test_a_daemon_says_that_it_waits_for_its_id(cluster, hosts):
    taken = hosts[0].event("joined")["host_id"]
    late = Host(cluster, "gamma")
    late.start_daemon("--host-id", str(taken))
    eventually(lambda: f"waiting: host ID {taken} is in use" in late.log())


def test_a_lab_host_that_is_told_to_leave_goes_down(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=1, timers="patient") as lab:
        assert lab.run(0, "tenure", "leave").returncode == 0
        lab.wait_for("down", host=0, why="stopped")
        lab.do("start_host", hosts=[0])
        # With no peer, that takes a fence time.
        wait_until(lambda: lab.history().all("joined", host=0, boot=2), "its next join", 140)
