"""A daemon that takes over reaches its disks, whatever has become of their names."""

import json
import os
import socket
import subprocess

import pytest

from small_cluster import PATIENCE, Host, eventually
from test_restart import kill_daemon, notebook_of, resume, resumptions

# It gives the daemon a hosts file of its own, and no name server.
WITH_HOSTS = 'mount --bind "$0" /etc/nsswitch.conf && mount --bind "$1" /etc/hosts && shift && ' \
             'exec "$@"'


def serve_on_tcp(cluster, name):
    # nbdkit can bind this port too, and the kernel gives it to nobody else.
    with socket.socket() as keeper:
        keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        keeper.bind(("127.0.0.1", 0))
        port = keeper.getsockname()[1]
        cluster.start_nbdkit(cluster.folder / f"{name}.tcp", "-i", "127.0.0.1", "-p", port, "file",
                             cluster.folder / name)
    return port


@pytest.fixture
def named(cluster):
    """A host whose disks are on a server that it knows by name."""
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("needs the right to mount")
    cluster.format()
    cluster.disks = [f"nbd://array.test:{serve_on_tcp(cluster, f'disk{n}')}" for n in range(3)]
    host = Host(cluster, "alpha")
    switch, host.names = host.folder / "nsswitch.conf", host.folder / "hosts"
    switch.write_text("hosts: files\n")
    host.names.write_text("127.0.0.1 array.test\n")
    host.under = ["unshare", "--mount", "sh", "-c", WITH_HOSTS, switch, host.names]
    host.start_daemon(under=host.under)
    eventually(lambda: host.event("voting"))
    return host


def forget(names):
    names.write_text("")


def mislead(names):
    names.write_text("127.0.0.2 array.test\n")


def hang(names):
    names.unlink()
    os.mkfifo(names)


@pytest.mark.quiet
@pytest.mark.parametrize("spoil", [forget, mislead, hang])
def test_a_crashed_daemon_needs_no_name_server(named, spoil):
    holder = named.hold("vm")
    spoil(named.names)
    for _ in range(2):
        kill_daemon(named)
        resume(named, under=named.under)
    assert holder.communicate(timeout=PATIENCE) == ("", "")


@pytest.mark.quiet
@pytest.mark.parametrize("spoil", [forget, hang])
def test_a_new_address_that_does_not_resolve_leaves_the_old_route(cluster, named, spoil):
    holder = named.hold("vm")
    kill_daemon(named)
    spoil(named.names)
    resume(named, under=named.under, disks=[d.replace("array", "other") for d in cluster.disks])
    assert named.log().count("keeping nbd://127.0.0.1:") == 3
    assert [disk["address"] for disk in named.status()["disks"]] == cluster.disks
    assert holder.communicate(timeout=PATIENCE) == ("", "")


def test_a_reload_looks_the_name_up_again(named):
    named.names.write_text("127.0.0.3 array.test\n127.0.0.1 array.test\n")
    assert named.tenure("restart").returncode == 0
    assert resumptions(named) == 1
    assert b"nbd://127.0.0.3:" in notebook_of(named).read_bytes()


def reload_with(host, disks, meanwhile):
    """The shell runs `meanwhile` between the vetting and the new daemon's start."""
    tenured = host.cluster.bin_dir / "tenured"
    program, settings = host.folder / "tenured", host.folder / "tenure.toml"
    program.symlink_to(tenured)
    settings.write_text(f"disks = {json.dumps(host.cluster.disks)}")
    kill_daemon(host)
    resume(host, "--config", disks=[settings],
           under=[*host.under, "env", f"RUNTIME_DIRECTORY={host.folder}",
                  "sh", "-c", 'shift && exec "$0" "$@"', program])

    program.unlink()
    program.write_text(f"""#!/bin/sh
        case $1 in --could-succeed*) ;; *) {meanwhile} ;; esac
        exec {tenured} "$@"
        """)
    program.chmod(0o755)
    settings.write_text(f"disks = {json.dumps(disks)}")
    done = host.tenure("restart")
    assert done.returncode == 0, done.stderr
    return [disk["address"] for disk in host.status()["disks"]]


def test_a_reload_uses_the_routes_that_were_vetted(cluster, named):
    named.names.write_text("127.0.0.3 other.test\n127.0.0.1 other.test array.test\n")
    moved = [disk.replace("array", "other") for disk in cluster.disks]
    assert reload_with(named, moved, f": >{named.names}") == moved
    assert b"nbd://127.0.0.3:" in notebook_of(named).read_bytes()


def test_an_edit_that_follows_the_vetting_is_left_for_the_next_reload(cluster, named):
    slip = f"sed -i s/array.test/127.0.0.2/g {named.folder / 'tenure.toml'}"
    assert reload_with(named, cluster.disks, slip) == cluster.disks
    assert "the settings have been edited" in named.log()
