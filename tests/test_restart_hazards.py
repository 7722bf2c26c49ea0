"""What a restart must not turn into a reset, or into a lease that stays held."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from small_cluster import PATIENCE, Host, descriptors, eventually
from test_holders import start_raw_client
from test_restart import (TokenClient, crash_and_resume, install, installed,  # noqa: F401
                          kill_daemon, resume, resumptions)


@pytest.fixture
def configured(cluster):
    """A host whose name and disks are in its settings."""
    cluster.format()
    host = Host(cluster, "alpha")
    settings = host.folder / "tenure.toml"

    def configure(name="alpha", disks=cluster.disks):
        settings.write_text(f"name = {json.dumps(name)}\ndisks = {json.dumps(disks)}\n")

    def start_daemon():
        with open(host.folder / "log", "a") as log:
            host.daemon = cluster.start(
                cluster.bin_dir / "tenured", "--config", settings, "--socket", host.socket,
                "--watchdog", host.folder / "watchdog", "--events", host.folder / "events",
                stderr=log)

    host.configure, host.start_daemon = configure, start_daemon
    configure()
    start_daemon()
    eventually(lambda: host.event("voting"))
    return host


def assert_restart_is_refused(host, cause):
    holder = host.hold("vm")
    done = host.tenure("restart")
    assert done.returncode == 69 and cause in done.stderr, host.log()
    assert resumptions(host) == 0
    assert holder.communicate(timeout=PATIENCE) == ("", "")


@pytest.mark.quiet
def test_a_restart_with_a_bad_name_is_refused(configured):
    configured.configure(name="n" * 65)
    assert_restart_is_refused(configured, "the host name is 65 bytes long")


@pytest.mark.quiet
def test_a_bad_name_does_not_keep_a_crashed_daemon_from_resuming(configured):
    holder = configured.hold("vm")
    configured.configure(name="n" * 65)
    kill_daemon(configured)
    resume(configured)

    assert "the host name is 65 bytes long" in configured.log()
    assert holder.communicate(timeout=PATIENCE) == ("", "")


@pytest.fixture
def runtime_directory(cluster, monkeypatch):
    """As under systemd. List it before `configured`."""
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(cluster.folder))


@pytest.mark.quiet
@pytest.mark.parametrize("edit", ['disks = ["/half', "", 'disks = ["/a", "/b", "/c"]'])
def test_a_crashed_daemon_resumes_whatever_has_become_of_its_settings(
        runtime_directory, configured, edit):
    holder = configured.hold("vm")
    (configured.folder / "tenure.toml").write_text(edit)
    for _ in range(2):
        crash_and_resume(configured)

    assert "keeping the last daemon's" in configured.log()
    assert configured.tenure("restart").returncode == 69
    assert holder.communicate(timeout=PATIENCE) == ("", "")


def test_settings_that_were_reloaded_outlast_a_crash(runtime_directory, cluster, configured):
    moved = cluster.folder / "moved"
    moved.symlink_to(cluster.folder / "disk0.sock")
    disks = [f"nbd+unix:///?socket={moved}", *cluster.disks[1:]]
    configured.configure(disks=disks)
    assert configured.tenure("restart").returncode == 0
    (configured.folder / "tenure.toml").write_text("[")
    crash_and_resume(configured)

    assert [disk["address"] for disk in configured.status()["disks"]] == disks


def test_a_reload_takes_a_renamed_disk_and_refuses_a_copy(cluster, configured):
    """L34. Drain checks would go to the copy, and the images may be on the old array."""
    copy = shutil.copyfile(cluster.folder / "disk2", cluster.folder / "copy")
    # A daemon renews as it resumes, and without disk 0 that takes disk 2.
    cluster.stop_disk(0)
    for _ in range(2):
        assert configured.tenure("restart").returncode == 0

    configured.configure(disks=[*cluster.disks[:2], cluster.serve(copy)])
    refused = configured.tenure("restart")
    assert refused.returncode == 69 and "so it is a copy" in refused.stderr
    assert [disk["address"] for disk in configured.status()["disks"]] == cluster.disks

    renamed = cluster.folder / "renamed"
    renamed.symlink_to(cluster.folder / "disk2.sock")
    configured.configure(disks=[*cluster.disks[:2], f"nbd+unix:///?socket={renamed}"])
    done = configured.tenure("restart")
    assert done.returncode == 0, done.stderr


@pytest.mark.quiet
def test_an_edit_that_is_made_as_a_daemon_starts_is_not_taken_for_its_settings(
        runtime_directory, cluster):
    """A pipe stands in for the file until the daemon has opened it."""
    cluster.format()
    host = Host(cluster, "alpha")
    settings = host.folder / "tenure.toml"
    os.mkfifo(settings)
    host.start_daemon("--config", disks=[settings])
    with open(settings, "w") as opened:
        settings.unlink()
        settings.write_text('disks = ["/a", "/b", "/c"]')
        opened.write(f"disks = {json.dumps(cluster.disks)}")
    eventually(lambda: host.event("voting"))
    holder = host.hold("vm")
    kill_daemon(host)
    resume(host, "--config", disks=[settings])

    assert [disk["address"] for disk in host.status()["disks"]] == cluster.disks
    assert holder.communicate(timeout=PATIENCE) == ("", "")


def test_a_daemon_with_nothing_to_resume_goes_by_its_settings(runtime_directory, configured):
    assert configured.tenure("leave").returncode == 0
    configured.daemon.wait(PATIENCE)
    (configured.folder / "tenure.toml").write_text("[")
    configured.start_daemon()
    assert configured.daemon.wait(PATIENCE) == 2


def test_the_machines_own_settings_are_kept_too(runtime_directory, cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    program = shutil.copy(cluster.bin_dir / "tenured", host.folder)
    settings = host.folder / "tenure.toml"
    settings.write_text(f"disks = {json.dumps(cluster.disks)}\nsocket = '{host.socket}'\n"
                        f"watchdog.socket = '{host.folder}/watchdog'\n")

    def start_daemon():
        host.daemon = cluster.start(program, "--events", host.folder / "events")

    host.start_daemon = start_daemon
    start_daemon()
    eventually(lambda: host.event("voting"))
    settings.write_text("[")
    crash_and_resume(host)
    assert host.gets("vm")


@pytest.mark.quiet
@pytest.mark.parametrize("option, cause", [("--readonly", "read-only"), ("--filter=fua", "FUA")])
def test_a_restart_onto_disks_that_take_no_writes_is_refused(cluster, configured, option, cause):
    disks = [cluster.export(cluster.folder / f"path{number}", option, "file",
                            cluster.folder / f"disk{number}") for number in range(3)]
    configured.configure(disks=disks)
    assert_restart_is_refused(configured, cause)


def test_an_unheard_grant_arrives_though_its_client_is_at_its_limit(hosts):
    host, other = hosts
    other.hold("busy")
    client = TokenClient(host)
    client.ask(5, ["unheard"])
    [granted] = client.receive()[3]
    crash_and_resume(host)

    client = TokenClient(host, resent=5)
    for request in range(1, 5):
        client.ask(request, ["busy"] * 4096, wait=600)
    client.ask(5, ["unheard"])
    assert client.receive()[3:] == [[granted]]


def bytes_read_by(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def test_holders_that_die_together_share_each_reading_of_the_hosts_sockets(hosts):
    """Thousands of readings, each of thousands of sockets, would hold up the renewals."""
    host, other = hosts
    holder, _ = start_raw_client(host, """
clients = [RawClient(sys.argv[1], version=None) for _ in range(400)]
for client in clients:
    client.send('hello', 1, 0, os.fstat(client.socket.fileno()).st_ino)
    client.send('acquire', 1, [['base', [], 0, True]], 30_000_000)
assert all(client.receive()[3][0][1] for client in clients)
print()""")
    crash_and_resume(host)
    with contextlib.ExitStack() as stack:
        for _ in range(400):
            stack.enter_context(socket.socket(socket.AF_UNIX))
        listed = len(Path("/proc/net/unix").read_bytes())
        before = bytes_read_by(host.daemon.pid)
        holder.kill()

        assert other.gets("base", wait=PATIENCE)
        listed = max(listed, len(Path("/proc/net/unix").read_bytes()))  # Other tests add theirs.
        assert bytes_read_by(host.daemon.pid) - before < 100 * listed


def children_of(thread):
    """Empty for a thread that has ended, or for one that only awaits a deputy."""
    try:
        is_a_deputys = (thread / "comm").read_text() == "write-back\n"
        return [] if is_a_deputys else (thread / "children").read_text().split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def test_a_program_that_is_slow_to_start_keeps_no_connection_of_the_daemon_open(
        cluster, installed):  # noqa: F811
    """A copy of a disk's connection would go on sending a write that the daemon had aborted."""
    host, _ = installed
    install(host, cluster.bin_dir / "tenured")
    # A lease on the file holds up its exec, as a stalled local disk would.
    blocker = cluster.start(sys.executable, "-uc", f"""
import fcntl, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
program = open({str(host.program)!r})
fcntl.fcntl(program, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print()
signal.sigwait([signal.SIGIO])
print()
signal.pause()""", stdout=subprocess.PIPE)
    blocker.stdout.readline()
    host.daemon.send_signal(signal.SIGUSR2)
    blocker.stdout.readline()

    # It has a deputy too if it has cleared a flag that another test's daemon left.
    [child] = (pid for thread in Path(f"/proc/{host.daemon.pid}/task").iterdir()
               for pid in children_of(thread))
    assert {link.name for link in descriptors(child)} == {"0", "1", "2"}
    blocker.kill()
    eventually(lambda: resumptions(host) == 1)
