"""A guest has ended with its command, whatever its lease still waits for."""

import contextlib
import subprocess
import time

import pytest
from small_cluster import RawClient, eventually
from test_lost import PAST_A_START, lost
from test_rescues import Start
from test_restart import crash_and_resume
from test_users import needs_root


@pytest.fixture
def mount(tmp_path):
    """A command that mounts a volume. No other test's holder waits for one that is read-only."""
    volume, folder = tmp_path / "volume", tmp_path / "mounted"
    subprocess.run(["mkfs.ext4", "-q", volume, "8M"], check=True, capture_output=True)
    device = subprocess.check_output(["losetup", "-rf", "--show", volume], text=True).strip()
    folder.mkdir()
    yield ["mount", "-r", device, folder]
    unmount(folder)
    subprocess.run(["losetup", "-d", device], check=True)


def unmount(folder):
    """Any mount namespace that was made meanwhile has a copy, until the folder is removed."""
    if folder.exists():
        subprocess.run(["umount", "--quiet", "--lazy", folder])
        folder.rmdir()


def lost_after(cluster, tmp_path, end_guest):
    cluster.format("--timers", "fast")
    alpha, beta = cluster.join("alpha", "beta")
    (definition := tmp_path / "definition").touch()
    end_guest(alpha, definition)
    # This waits for a later version of the will.
    alpha.hold("witness", "--definition", definition, "--wait", "30")
    alpha.daemon.kill()
    assert beta.start_tenure("lost", "--watch").stdout.readline()
    return list(lost(beta))


def test_it_is_not_lost_while_its_hosts_writes_are_awaited(cluster, tmp_path):
    def flush_as_run_does(host, _):
        client = clients.enter_context(contextlib.closing(RawClient(host.socket)))
        client.ask(1, ["vm"], wait=30)
        assert client.receive()[0] == "decisions"
        client.send("flush", 2)
        assert client.receive() == ["done", 2, None]
        assert host.status("vm")["leases"][0]["holder"]

    with contextlib.ExitStack() as clients:
        assert lost_after(cluster, tmp_path, flush_as_run_does) == ["witness"]


@needs_root
def test_nor_while_a_mount_keeps_its_lease(cluster, tmp_path, mount):
    def run(host, definition):
        guest = host.start_tenure("run", "vm", "--wait", "30", "--definition", definition, "--",
                                  "sh", "-c", "echo up; cat", mount[-2])
        assert guest.stdout.readline() == "up\n"
        subprocess.run(mount, check=True)
        _, said = guest.communicate(timeout=60)
        assert guest.returncode == 0 and "to be unmounted" in said

    assert lost_after(cluster, tmp_path, run) == ["witness"]


@needs_root
def test_and_a_start_that_ends_so_has_failed(cluster, tmp_path, mount):
    start = Start(cluster, tmp_path, script=f"""#!/bin/sh
        mkdir {tmp_path}/tried && "$1" run vm -- sh -c '"$@"; exit' - {" ".join(map(str, mount))}
        exit 1""")
    log = start.folder / "log"
    eventually(lambda: "failed to start" in log.read_text())
    assert "to be unmounted" in log.read_text()
    crash_and_resume(start.host)
    time.sleep(PAST_A_START)
    start.service.terminate()
    unmount(mount[-1])
    eventually(start.is_lost)
