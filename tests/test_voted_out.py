"""Reloads, and the commands that need no daemon, while a disk is voted out."""

import json

import pytest

from small_cluster import descriptors, eventually
from test_restart import kill_daemon, resume
from test_votes import ROUND, command, votes

WITHOUT_THE_LAST = ["voting", "voting", "out"]


@pytest.fixture
def alpha(cluster):
    cluster.format()
    [host] = cluster.join("alpha")
    host.hold("vm")
    assert command(host, "remove", "2")[0] == 0
    return host


def test_a_new_daemon_keeps_the_step(alpha):
    assert alpha.tenure("restart").returncode == 0, alpha.log()
    assert votes(alpha) == WITHOUT_THE_LAST
    kill_daemon(alpha)
    resume(alpha)
    assert votes(alpha) == WITHOUT_THE_LAST and not alpha.gets("vm")


RAISES_THE_LEVEL = pytest.mark.parametrize(
    "words", [["disk", "remove", "2"], ["timers", "limit", "default"]], ids=["vote", "limit"])


def raise_the_level(host, words):
    eventually(lambda: all(disk["state"] == "ok" for disk in host.status()["disks"]))
    running = host.start_tenure(*words)
    assert running.wait(3 * ROUND) == 0, running.stderr.read()


@RAISES_THE_LEVEL
def test_the_last_release_cannot_resume_once_the_level_has_risen(cluster, words):
    """S901. Release 0.4.1 reads only a notebook whose first word is 3."""
    def first_word():
        [link, *_] = (link for link, target in descriptors(host.daemon.pid).items()
                      if "tenure-notebook" in target)
        with open(link, "rb") as notebook:
            return int.from_bytes(notebook.read(4), "little")

    cluster.format("--timers-limit", "patient")
    [host] = cluster.join("alpha")
    assert first_word() == 3
    raise_the_level(host, words)
    assert first_word() != 3
    kill_daemon(host)
    resume(host)
    assert first_word() != 3 and host.gets("vm", wait=30)


@RAISES_THE_LEVEL
def test_a_program_that_knows_of_no_steps_is_refused(cluster, words):
    """Release 0.4.1 is fit only if the words that it is asked are its own."""
    cluster.format("--timers-limit", "patient")
    [host] = cluster.join("alpha")
    tenured, program = cluster.bin_dir / "tenured", host.folder / "tenured"
    program.symlink_to(tenured)
    kill_daemon(host)
    start = host.start_daemon
    host.start_daemon = lambda: start(under=["sh", "-c", 'shift && exec "$0" "$@"', program])
    resume(host)
    raise_the_level(host, words)
    program.unlink()
    program.write_text(f"""#!/bin/sh
        case $1 in --could-succeed*cluster\\ ?????????????????*) echo "other words"; exit 1 ;; esac
        exec {tenured} "$@"
        """)
    program.chmod(0o755)
    refusal = host.tenure("restart")
    assert refusal.returncode != 0 and "other words" in refusal.stderr, refusal


def test_commands_that_read_the_disks_show_the_vote(cluster, alpha):
    disks = [f"--disk={address}" for address in cluster.disks]
    status = json.loads(cluster.tenure("status", "--json", *disks).stdout)
    assert [disk["vote"] for disk in status["disks"]] == WITHOUT_THE_LAST
    assert status["disks"][2]["kept_out"]
    assert '"out":[2]' in "".join(cluster.tenure("dump", "--json", *cluster.disks).stdout.split())
    assert "tenure disk add 2" in cluster.tenure("doctor", *cluster.disks).stdout
