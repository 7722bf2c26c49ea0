"""A lease stays held for as long as anything that its holder started could write."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, RawClient, eventually, running

# Leaves a process with no descriptor, environment, session or parent in common with the holder.
ESCAPE = [sys.executable, "-c", """
import os, subprocess
print(subprocess.Popen(["/bin/sleep", "600"], env={}, start_new_session=True, close_fds=True,
                       stdin=-3, stdout=-3, stderr=-3).pid, flush=True)
"""]


def start_raw_client(host, script):
    """Runs `script` in a process of its own, then waits for its first line."""
    program = ("import os, socket, sys, time; from small_cluster import RawClient\n"
               f"client = RawClient(sys.argv[1])\n{script}\ntime.sleep(600)")
    process = host.cluster.start(sys.executable, "-uc", program, host.socket,
                                 cwd=Path(__file__).parent, stdout=subprocess.PIPE)
    return process, process.stdout.readline()


def assert_held_until_killed(other, pid):
    assert not other.gets("vm", wait=WRONG_RELEASE_SHOWS)
    os.kill(pid, signal.SIGKILL)
    assert other.gets("vm", wait=PATIENCE)


@pytest.mark.parametrize("harm", ["client.close()", "client.socket.sendall(bytes(99))",
                                  "client.socket.shutdown(socket.SHUT_RDWR)"])
def test_a_closed_or_garbled_socket_releases_nothing(hosts, harm):
    holder, _ = start_raw_client(hosts[0], f"client.acquire('vm'); {harm}; print()")
    assert_held_until_killed(hosts[1], holder.pid)


@pytest.mark.parametrize("first", ["pass", "client.socket.shutdown(socket.SHUT_WR)"])
def test_a_child_with_the_socket_keeps_the_lease(cluster, hosts, first):
    holder, child = start_raw_client(
        hosts[0], f"client.acquire('vm'); {first}\nif pid := os.fork(): print(pid); sys.exit()")
    child = cluster.adopt(child)
    holder.wait()
    assert_held_until_killed(hosts[1], child)


@pytest.mark.parametrize("end_run_with", [None, signal.SIGKILL, signal.SIGTERM])
def test_an_escaped_descendant_keeps_the_lease(cluster, hosts, end_run_with):
    run = hosts[0].start_tenure("run", "vm", "--", *ESCAPE)
    escaped = cluster.adopt(run.stdout.readline())
    assert "left running" in run.stderr.readline()
    if end_run_with:
        run.send_signal(end_run_with)
        run.wait(PATIENCE)
    assert_held_until_killed(hosts[1], escaped)


def test_a_descendant_that_keeps_changing_its_pid_keeps_the_lease(cluster, hosts):
    flag = cluster.folder / "go-on"
    flag.touch()
    hop = f"""
import os, time
os.closerange(3, 1000); print(flush=True)
while os.path.exists({str(flag)!r}):
    time.sleep(0.001)
    if os.fork(): os._exit(0)
"""
    run = hosts[0].start_tenure("run", "vm", "--", sys.executable, "-c", hop)
    run.stdout.readline()
    run.kill()
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS)
    flag.unlink()
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_nested_run_belongs_to_both_trees_and_outlives_neither(cluster, hosts):
    tenure = cluster.bin_dir / "tenure"
    outer = hosts[0].start_tenure(
        "run", "vm", "--", "sh", "-c",
        f"{tenure} run inner -- sh -c 'echo $PPID $$; exec sleep 600'; "
        f"exec {tenure} run second -- \"$@\"", "sh", *ESCAPE)
    for pid in outer.stdout.readline().split():
        os.kill(int(pid), signal.SIGKILL)
    escaped = cluster.adopt(outer.stdout.readline())
    assert hosts[1].gets("inner", wait=PATIENCE)
    for line in Path(f"/proc/{escaped}/status").read_text().splitlines():
        if line.startswith("PPid:") and int(line.split()[1]) != outer.pid:
            os.kill(cluster.adopt(line.split()[1]), signal.SIGKILL)
    outer.kill()
    assert_held_until_killed(hosts[1], escaped)


@pytest.mark.parametrize("victim", ["command", "both"])
def test_a_killed_holders_lease_waits_for_its_image_disk_to_drain(cluster, hosts, victim):
    holder = hosts[0].hold("vm", "--image-disk", "2")
    image_disk = cluster.servers[cluster.disks[2]]
    image_disk.send_signal(signal.SIGSTOP)
    if victim == "both":
        holder.kill()
    os.kill(holder.command, signal.SIGKILL)
    assert not hosts[1].gets("vm", wait=WRONG_RELEASE_SHOWS)
    image_disk.send_signal(signal.SIGCONT)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_dead_clients_open_acquire_is_cancelled(cluster, hosts):
    holder = hosts[0].hold("vm")
    waiter, child = start_raw_client(
        hosts[0], "client.ask(1, ['vm'], 600); client.sync()\nif pid := os.fork(): print(pid)")
    cluster.adopt(child)
    waiter.kill()
    waiter.wait()
    holder.communicate()
    assert hosts[1].gets("vm", wait=PATIENCE)
    assert hosts[0].status()["leases"] == []


def test_a_grant_that_the_client_disowns_is_released(hosts):
    client = RawClient(hosts[0].socket)
    client.acquire("kept")
    client.acquire("unseen")
    client.send("abandon", ["kept"])
    assert hosts[1].gets("unseen", wait=PATIENCE)
    assert not hosts[1].gets("kept")


def test_only_the_holder_may_release(hosts):
    hosts[0].hold("vm")
    thief = RawClient(hosts[0].socket)
    thief.acquire("own")
    thief.send("release", 2, ["own", "vm"], True)
    assert "does not hold" in thief.receive()[2][1]
    assert not hosts[1].gets("vm") and not hosts[1].gets("own")


def test_expiry_kills_every_holder_and_nobody_else(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [host] = cluster.join("alpha")
    holders = [host.hold(f"vm-{n}") for n in range(3)]
    orphaned = host.start_tenure("run", "orphaned", "--", *ESCAPE)
    escaped = cluster.adopt(orphaned.stdout.readline())
    orphaned.kill()
    waiter = host.start_tenure("run", "vm-0", "--wait", "forever", "--", "true")
    assert "waiting" in waiter.stderr.readline()

    for disk in cluster.disks[:2]:
        cluster.servers[disk].send_signal(signal.SIGSTOP)
    assert [holder.wait(PATIENCE) for holder in holders] == [-signal.SIGKILL] * 3
    eventually(lambda: not any(map(running, [escaped, *(holder.command for holder in holders)])))
    assert waiter.wait(PATIENCE) == 69 and "expired" in waiter.stderr.read()

    for disk in cluster.disks[:2]:
        cluster.servers[disk].send_signal(signal.SIGCONT)
    assert host.event("expired") and host.status()["state"] == "expired"
    assert host.tenure("run", "new", "--", "true").returncode == 69
    assert host.tenure("leave").returncode == 69
    assert host.device_state.read_text() == "active\n"


def test_a_client_frozen_until_after_expiry_never_sees_its_grant(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    [host] = cluster.join("alpha")
    holder = host.hold("vm")
    waiter = host.start_tenure("run", "vm", "--wait", "forever", "--", "echo", "ran")
    assert "waiting" in waiter.stderr.readline()
    time.sleep(1)  # For its second request to be sent.
    waiter.send_signal(signal.SIGSTOP)
    holder.communicate()
    eventually(lambda: host.status()["leases"])
    host.daemon.send_signal(signal.SIGSTOP)
    time.sleep(6)  # The local expiry.
    waiter.send_signal(signal.SIGCONT)
    with pytest.raises(subprocess.TimeoutExpired):
        waiter.wait(1)
    host.daemon.send_signal(signal.SIGCONT)
    assert waiter.communicate(timeout=PATIENCE)[0] == ""
