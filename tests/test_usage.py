"""What people type by mistake, and commands that start before their daemon."""

import json
import subprocess

import pytest

from onlooker import outside
from small_cluster import PATIENCE, Host


@pytest.fixture
def no_daemon(cluster, monkeypatch):
    monkeypatch.setenv("TENURE_SOCKET", str(cluster.folder / "nothing"))
    return cluster.tenure


def test_bad_usage_names_its_cause_even_without_a_daemon(no_daemon):
    for words, why in [
            ([], "name a command, one of format, run"),
            (["stauts"], '"stauts" is not a command'),
            (["disk", "mend", "1"], '"mend" is not a command: use one of repair'),
            (["--json", "status"], "options after the command"),
            (["run", "vm"], "LEASE... -- COMMAND"),
            (["run", "vm", "--wait", "1m", "--", "true"], "takes seconds"),
            (["run", "vm", "--image-disk", "0,x", "--", "true"], "x not in"),
            (["who"], "LEASE..."),
            (["elect", "boss", "--watch", "--wait", "1"], "does not go with --watch"),
            (["leave", "--", "now"], "not expected"),
            (["status", "--disk", "/a", "/b", "/c"], "put --disk before /b"),
            (["maintain"], "name the disks"),
            (["maintain", "/a", "/b", "/c", "--without", "3"], "there is no disk 3")]:
        done = no_daemon(*words)
        assert (done.returncode, done.stdout) == (2, "") and why in done.stderr, words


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
