"""Each program outlives the reader of its output, as when a terminal or a log's pipe closes."""

import contextlib
import os
import signal
import subprocess

from small_cluster import PATIENCE, Host, eventually


@contextlib.contextmanager
def no_reader():
    """Options for a process that gets SIGPIPE from its first word."""
    reader, writer = os.pipe()
    os.close(reader)
    yield {"stdout": writer, "stderr": writer}
    os.close(writer)


def status_of(cluster, *words, **options):
    with no_reader() as output:
        return cluster.start(cluster.bin_dir / "tenure", *words, **output, **options).wait(PATIENCE)


def test_commands_finish_their_work_and_give_their_status(cluster):
    assert status_of(cluster, "format", *cluster.disks, "--hosts", "4") == 0
    [host] = cluster.join("alpha")
    ran = cluster.folder / "ran"
    assert status_of(cluster, "run", "vm", "--json", "--", "touch", ran, env=host.environment) == 0
    assert ran.exists()
    host.hold("vm")
    assert status_of(cluster, "run", "vm", "--wait", "0.1", "--", "true",
                     env=host.environment) == 75
    assert status_of(cluster, "restart", env=host.environment) == 0


def test_a_watch_ends_without_a_word(cluster, hosts):
    watch = hosts[0].start_tenure("status", "--watch", "--interval", "0.1")
    watch.stdout.close()
    assert (watch.wait(PATIENCE), watch.stderr.read()) == (1, "")


def test_the_command_of_a_run_still_gets_sigpipe(cluster, hosts):
    assert status_of(cluster, "run", "vm", "--", "yes",
                     env=hosts[0].environment) == 128 + signal.SIGPIPE


def test_the_daemon_and_the_feeder_go_on(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    host.feeder.terminate()
    host.feeder.wait(PATIENCE)
    watchdog = host.folder / "unread"
    with no_reader() as output:
        feeder = cluster.start(cluster.bin_dir / "tenure-watchdog", "--socket", watchdog,
                               "--stand-in", host.folder / "device", **output)
        listening = ["grep", "-q", f"00010000 .*{watchdog}", "/proc/net/unix"]
        eventually(lambda: subprocess.call(listening) == 0)
        cluster.start(cluster.bin_dir / "tenured", "--socket", host.socket, "--watchdog", watchdog,
                      *cluster.disks, **output)
    assert host.gets("vm", wait=PATIENCE)
    assert host.tenure("restart").returncode == 0
    assert host.gets("vm", wait=PATIENCE) and feeder.poll() is None
