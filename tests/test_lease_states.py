"""What status, the log and the metrics say of a lease, and the image disks that it waits for."""

import json
import os
import signal
import subprocess
import sys

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, Host, eventually
from stand_in_disk import Disk

# Leaves bytes in a socket whose server reads nothing more, as a killed NBD client's are in a cut.
STUCK_CLIENT = """
import socket, sys
client = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
client.setblocking(False)
try:
    while True:
        client.send(bytes(65536))
except BlockingIOError:
    print("full", flush=True)
sys.stdin.read()
"""


def who(host, lease):
    return json.loads(host.tenure("who", lease, "--json").stdout)


def metric(host, name):
    lines = host.tenure("metrics").stdout.splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"tenure_{name} "))


def join(cluster, name, disks=None, settings=""):
    host = Host(cluster, name)
    (host.folder / "tenure.toml").write_text(settings)
    host.start_daemon("--config", host.folder / "tenure.toml", disks=disks)
    eventually(lambda: host.event("voting"))
    return host


def test_every_host_shows_the_state_and_the_holders_process(hosts):
    alpha, beta = hosts
    holder = alpha.hold("vm", "--shared", "base")
    eventually(lambda: who(beta, "vm")["state"] == "held")
    for host in hosts:
        assert who(host, "vm")["holder"]["pid"] == holder.pid
        assert who(host, "base")["state"] == "shared"
        assert who(host, "base")["readers"][0]["pid"] == holder.pid
        assert who(host, "other")["state"] == "free"
        assert f", process {holder.pid}" in host.tenure("who", "vm").stdout
        assert f", process {holder.pid}" in host.tenure("status", "vm").stdout
    assert metric(alpha, 'leases{state="held"}') == 1
    assert metric(alpha, 'leases{state="shared"}') == 1


def test_a_lease_that_waits_for_a_drain_is_neither_free_nor_released(cluster, hosts):
    alpha, beta = hosts
    holder = alpha.hold("vm", "--image-disk", "2")
    image_disk = cluster.servers[cluster.disks[2]]
    image_disk.send_signal(signal.SIGSTOP)
    os.kill(holder.command, signal.SIGKILL)

    eventually(lambda: 'keeping "vm"' in alpha.log())
    assert 'released "vm"' not in alpha.log()
    for host in hosts:
        lease = who(host, "vm")
        assert (lease["state"], lease["holder"], lease["undrained"]) == ("draining", None, [2])
        assert lease["last_holder"]["pid"] == holder.pid
        said = host.tenure("who", "vm").stdout
        assert "vm: draining: waits for host alpha to drain disk 2" in said
    assert "1 draining" in beta.tenure("status").stdout
    outside = cluster.tenure("status", "vm", "--json", *(f"--disk={d}" for d in cluster.disks[:2]))
    assert json.loads(outside.stdout)["leases"][0]["state"] == "draining"
    assert "to drain disk 2" in beta.tenure("run", "vm", "--", "true").stderr
    assert metric(alpha, 'leases{state="draining"}') == 1
    assert metric(alpha, "lease_kept_seconds") >= 5

    image_disk.send_signal(signal.SIGCONT)
    eventually(lambda: 'released "vm"' in alpha.log())
    assert who(beta, "vm")["state"] == "free"
    assert metric(alpha, "lease_kept_seconds") == 0


@pytest.fixture
def arrays(cluster):
    """Three arrays on TCP, each of which can cut off one host."""
    disks = []
    for number in range(3):
        (cluster.folder / str(number)).mkdir()
        disks.append(Disk(cluster.bin_dir, cluster.folder / str(number)))
        disks[-1].start("--no-sync", size="256MiB")
    cluster.disks = [disk.uri for disk in disks]
    yield disks
    for disk in disks:
        disk.kill()


def join_arrays(cluster, name, number, settings=""):
    return join(cluster, name, [f"{uri}/locks-{number}" for uri in cluster.disks], settings)


def test_a_cut_off_hosts_dead_holder_is_followed_once_nothing_is_left_to_send(cluster, arrays):
    cluster.format()
    alpha, beta = join_arrays(cluster, "alpha", 1), join_arrays(cluster, "beta", 2)
    holder = alpha.hold("vm", "--image-disk", "0")
    arrays[0].do("cut", id="alpha", hosts=[1])
    # The array takes no more from this socket, and no other host's drain check can show that.
    arrays[0].process.send_signal(signal.SIGSTOP)
    stuck = cluster.start(sys.executable, "-c", STUCK_CLIENT, arrays[0].uri.rpartition(":")[2],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert stuck.stdout.readline() == "full\n"
    os.kill(holder.command, signal.SIGKILL)
    eventually(lambda: 'keeping "vm"' in alpha.log())
    assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
    assert "drop its sessions" in who(beta, "vm")["waits_for"]
    assert alpha.tenure("leave").returncode != 0

    arrays[0].process.send_signal(signal.SIGCONT)
    assert beta.tenure("run", "vm", "--wait", str(PATIENCE), "--", "true").returncode == 0
    assert who(beta, "vm")["waits_for"] == "any host's drain check of disk 0"
    assert alpha.tenure("leave").returncode == 0


def seconds_with_no_gap(cluster):
    """The least that any host's newest pulse states for any disk."""
    dump = json.loads(cluster.tenure("dump", "--json", cluster.disks[0]).stdout)
    pulses = sorted((copy["fields"]["renewal"], sector["host_id"], copy["fields"]["watched"])
                    for sector in dump["clusters"][0]["sectors"] if sector["part"] == "pulse"
                    for copy in sector["copies"] if copy["state"] == "ok")
    return min(min(watched[:3]) for watched in {id: last for _, id, last in pulses}.values())


def test_one_map_lets_a_lease_move_while_another_array_is_lost(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    alpha = join(cluster, "alpha", settings='[image_disks]\r\n"vm-a-*" = [0]\r\n')
    beta = join(cluster, "beta")
    alpha.hold("vm-a-1", "vm-other")
    eventually(lambda: who(beta, "vm-a-1")["image_disks"] == [0])
    report = json.loads(alpha.tenure("doctor", "--json").stdout)
    [finding] = [f for f in report["findings"] if f["check"] == "image-disks"]
    assert finding["level"] == "problem"
    assert "1 of the cluster's 2 held leases, such as \"vm-other\"" in finding["summary"]

    # A death within seconds of a start, or of a gap in the pulses, needs every disk to drain: S402.
    eventually(lambda: seconds_with_no_gap(cluster) >= 6)
    cluster.servers[cluster.disks[2]].send_signal(signal.SIGSTOP)
    alpha.daemon.kill()
    assert beta.gets("vm-a-1", wait=PATIENCE)
    refused = beta.tenure("run", "vm-other", "--", "true")
    assert refused.returncode != 0 and "may still land on disk 2;" in refused.stderr
    assert who(beta, "vm-other")["state"] == "draining"
    outside = cluster.tenure("status", "--json", *(f"--disk={d}" for d in cluster.disks[:2]))
    assert [(lease["name"], lease["state"]) for lease in json.loads(outside.stdout)["leases"]] == [
        ("vm-other", "draining")]


def test_a_map_that_names_a_disk_too_many_is_refused(cluster):
    host = Host(cluster, "alpha")
    (host.folder / "tenure.toml").write_text('image_disks = {"vm-*" = [3]}')
    assert host.start_daemon("--config", host.folder / "tenure.toml").wait(PATIENCE) == 2
    assert '"vm-*" that is not among 0 to 2' in host.log()
