"""Reloads that go wrong, though nothing refuses them."""

import grp
import os
import shutil
import signal

import pytest

from small_cluster import PATIENCE, Host, descriptors, eventually
from test_restart import kill_daemon, resume
from test_restart_hazards import configured, runtime_directory  # noqa: F401
from test_users import paused


def test_a_reload_outlasts_the_reader_of_the_events(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    os.mkfifo(host.folder / "events")
    reader = os.open(host.folder / "events", os.O_RDONLY | os.O_NONBLOCK)
    host.start_daemon()
    eventually(lambda: "joined as" in host.log())
    host.hold("vm")
    os.close(reader)
    assert host.tenure("restart").returncode == 0, host.log()
    assert "cannot open" in host.log() and not host.gets("vm")


def test_a_reload_is_refused_once_the_sockets_folder_has_gone(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    host.socket = host.folder / "run/clients"
    host.socket.parent.mkdir()
    host.start_daemon()
    eventually(lambda: host.event("voting"))
    shutil.rmtree(host.socket.parent)
    host.daemon.send_signal(signal.SIGUSR2)
    eventually(lambda: "refusing to restart" in host.log())
    assert "cannot use the folder" in host.log() and host.daemon.poll() is None


def test_a_reload_ends_as_soon_as_the_daemon_has_crashed(hosts):
    """systemd starts no other until then."""
    daemon = hosts[0].daemon
    with paused(daemon):
        reload = hosts[0].start_tenure("restart")
        eventually(lambda: any("pidfd" in target for target in descriptors(reload.pid).values()))
        daemon.kill()
    assert reload.wait(PATIENCE) == 69 and "has ended" in reload.stderr.read()


@pytest.mark.skipif(os.geteuid() != 0, reason="gives the socket to a group")
def test_a_reload_takes_the_socket_from_a_group_that_is_no_longer_named(cluster):
    cluster.format()
    host = Host(cluster, "alpha")
    settings = host.folder / "tenure.toml"
    settings.write_text('socket_group = "users"\n')
    host.start_daemon("--config", settings)
    eventually(lambda: host.event("voting"))
    assert host.socket.stat().st_gid == grp.getgrnam("users").gr_gid
    settings.write_text("")
    assert host.tenure("restart").returncode == 0
    assert host.socket.stat().st_gid == os.getegid()


@pytest.mark.quiet
@pytest.mark.parametrize("line, options", [('"db-{a,b}" = [1]', []), ("", ["--host-id", "+1"])])
def test_a_crashed_daemon_is_succeeded_though_this_version_refuses_its_settings(
        cluster, monkeypatch, line, options):
    """A later release may refuse what this one accepts. None of a refused map counts."""
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(cluster.folder))
    cluster.format()
    host = Host(cluster, "alpha")
    settings = host.folder / "tenure.toml"
    settings.write_text('[image_disks]\n"*-a" = [0]\n')
    host.start_daemon("--config", settings)
    eventually(lambda: host.event("voting"))
    holder = host.hold("vm", "--image-disk", "none")
    kill_daemon(host)
    for file in [settings, cluster.folder / "settings-in-use.toml"]:
        file.write_text(file.read_text() + line)

    daemon = host.start_daemon("--config", settings, *options)
    eventually(lambda: host.event("resumed") or daemon.poll() is not None)
    assert host.event("resumed"), host.log()
    host.hold("db-a")
    assert host.status("db-a")["leases"][0]["image_disks"] == ([0, 1, 2] if line else [0])
    assert host.tenure("restart").returncode == 69
    assert holder.communicate(timeout=PATIENCE) == ("", "")


def test_a_reload_fails_no_question_about_a_lease(hosts, python):
    asker = python(hosts[0], """
        term = client.campaign("boss").term
        print()
        def ask():
            try:
                while client.leader("boss").generation == term: pass
            except tenure.Error as error: print(error)
            os._exit(1)
        threading.Thread(target=ask, daemon=True).start()
        input()
        print(client.leader("boss").generation == term)
        os._exit(0)
        """)
    assert asker.stdout.readline() == "\n"
    for _ in range(10):
        assert hosts[0].tenure("restart").returncode == 0
    assert asker.communicate("\n", timeout=PATIENCE)[0] == "True\n"


@pytest.fixture
def held_reload(runtime_directory, cluster, configured):  # noqa: F811
    """A reload whose vetting has read the settings, and lasts until the file `held` has gone."""
    host, tenured = configured, cluster.bin_dir / "tenured"
    program, host.held = host.folder / "tenured", host.folder / "held"
    program.symlink_to(tenured)
    kill_daemon(host)
    host.start_daemon = lambda: Host.start_daemon(
        host, "--config", disks=[host.folder / "tenure.toml"],
        under=["sh", "-c", 'shift && exec "$0" "$@"', program])
    resume(host)
    program.unlink()
    program.write_text(f"""#!/bin/sh
        case $1 in --could-succeed*) ;; *) exec {tenured} "$@" ;; esac
        {tenured} "$@"
        rm {program} && ln -s {tenured} {program} && touch {host.held}
        while [ -e {host.held} ]; do sleep 0.05; done
        """)
    program.chmod(0o755)
    first = host.start_tenure("restart")
    eventually(host.held.exists)
    return first


def reload_meanwhile(host):
    """Returns its exit status. It opens the pidfd once it has sent its request."""
    second = host.start_tenure("restart")
    eventually(lambda: any("pidfd" in target for target in descriptors(second.pid).values()))
    host.held.unlink()
    return second.wait(PATIENCE)


def addresses(host):
    return [disk["address"] for disk in host.status()["disks"]]


@pytest.mark.parametrize("by", ["command", "signal"])
def test_a_reload_that_is_asked_for_during_another_takes_the_edit(
        cluster, configured, held_reload, by):  # noqa: F811
    moved = cluster.folder / "moved"
    moved.symlink_to(cluster.folder / "disk0.sock")
    disks = [f"nbd+unix:///?socket={moved}", *cluster.disks[1:]]
    configured.configure(disks=disks)
    if by == "command":
        assert reload_meanwhile(configured) == 0 and addresses(configured) == disks
    else:
        configured.daemon.send_signal(signal.SIGUSR2)
        configured.status()  # So that the daemon has had a turn.
        configured.held.unlink()
        eventually(lambda: addresses(configured) == disks)
    assert held_reload.wait(PATIENCE) == 0


def test_it_is_refused_if_the_edit_is_bad(cluster, configured, held_reload):  # noqa: F811
    (configured.folder / "tenure.toml").write_text("[")
    assert reload_meanwhile(configured) == 69 and held_reload.wait(PATIENCE) == 0
    assert addresses(configured) == cluster.disks
