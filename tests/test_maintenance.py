"""`tenure maintain`, and replacing an array, on real processes."""

import json
import os
import signal
import subprocess
import time

import pytest

from onlooker import SECTOR, area_sector, door_sector, outside, overwrite
from small_cluster import PATIENCE, Host, eventually

QUICK = ["--renew", "0.5", "--fence", "12"]


@pytest.fixture
def hosts(cluster):
    cluster.format(*QUICK)
    return cluster.join("alpha", "beta")


def generation(host, *options):
    done = host.tenure("run", "vm", "--wait", str(PATIENCE), *options, "--",
                       "sh", "-c", "echo $TENURE_GENERATION")
    assert done.returncode == 0, done.stderr
    return int(done.stdout)


def leave(*hosts):
    for host in hosts:
        assert host.tenure("leave").returncode == 0
        host.daemon.wait(PATIENCE)


def start_maintenance(cluster, *options):
    """Returns once the cluster is closed."""
    run = cluster.start(cluster.bin_dir / "tenure", "maintain", *cluster.disks, *options,
                        stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    assert any("closed to hosts" in line for line in run.stderr)
    return run


def disk_state(host, number):
    return host.status()["disks"][number]["state"]


def test_it_is_refused_while_a_host_runs(cluster, hosts):
    hosts[0].hold("vm")
    leave(hosts[1])
    done = cluster.tenure("maintain", *cluster.disks, "--timers", "fast")
    assert done.returncode == 75 and 'host "alpha"' in done.stderr
    [newcomer] = cluster.join("gamma")
    assert not newcomer.gets("vm")


def test_a_host_waits_for_it_and_joins_with_the_new_settings(cluster):
    cluster.format(*QUICK, "--timers-limit", "quick")
    hosts = cluster.join("alpha", "beta")
    before = generation(hosts[0])
    leave(*hosts)
    run = start_maintenance(cluster, "--timers", "fast", "--hosts", "30")
    run.send_signal(signal.SIGSTOP)
    early = Host(cluster, "gamma")
    early.start_daemon("--host-id", "40")
    eventually(lambda: "closed for maintenance" in early.log())
    assert early.device_state.read_text() == "inactive\n"

    run.send_signal(signal.SIGCONT)
    assert "40 host IDs, renewals every 1 s, fence time 22 s" in run.stdout.read()
    assert run.wait() == 0
    eventually(lambda: early.event("voting"))
    assert generation(early) > before


def test_it_can_be_killed_and_run_again_and_mends_a_door(cluster, hosts):
    before = generation(hosts[0])
    leave(*hosts)
    with open(cluster.folder / "disk1", "r+b") as disk:
        disk.seek(door_sector(1, 0) * 512 + 100)
        disk.write(b"damage")
    start_maintenance(cluster, "--hosts", "30").kill()

    done = cluster.tenure("maintain", *cluster.disks)
    assert "6 host IDs" in done.stdout and "Bad sectors mended: 1" in done.stdout
    assert generation(cluster.join("gamma")[0]) > before


def test_a_disk_that_missed_it_votes_only_after_a_repair(cluster, hosts):
    before = generation(hosts[0])
    leave(*hosts)
    cluster.stop_disk(2)
    done = cluster.tenure("maintain", *cluster.disks)
    assert done.returncode == 69 and "--without 2" in done.stderr
    assert cluster.tenure("maintain", "--without", "2", *cluster.disks).returncode == 0

    cluster.serve(cluster.folder / "disk2")
    [host] = cluster.join("gamma")
    assert "tenure disk repair 2" in host.status()["disks"][2]["detail"]
    assert generation(host, "--image-disk", "0") > before
    assert host.tenure("run", "vm-2", "--image-disk", "2", "--", "true").returncode == 69
    assert "add --vacated" in host.tenure("disk", "repair", "2").stderr
    assert host.tenure("disk", "repair", "2", "--vacated").returncode == 0
    assert generation(host, "--image-disk", "2") > before


@pytest.mark.parametrize("order, options, why", [
    ([1, 0, 2], [], "was formatted as disk 1"),
    ([0], [], "a cluster of 3 disks"),
    ([0, 1, 2], ["--hosts", "3000"], "bytes, and needs"),
    ([0, 1, 2], ["--without", "0", "--without", "1"], "only a minority"),
    ([0, 1, 2], ["--timers", "slow"], "unknown timer profile"),
])
def test_bad_arguments_change_nothing(cluster, order, options, why):
    cluster.format()
    before = cluster.start_of("disk0")
    done = cluster.tenure("maintain", *options, *(cluster.disks[n] for n in order))
    assert done.returncode == 2 and why in done.stderr
    assert cluster.start_of("disk0") == before


def test_an_array_is_replaced_at_a_new_address_under_a_running_holder(cluster):
    cluster.format("--renew", "1", "--fence", "16")
    hosts = [Host(cluster, name) for name in ("alpha", "beta")]

    def configure(host, disks):
        (host.folder / "tenure.toml").write_text(f"disks = {json.dumps(disks)}\n")

    for host in hosts:
        configure(host, cluster.disks)
        host.start_daemon(disks=["--config", host.folder / "tenure.toml"])
    eventually(lambda: all(host.event("voting") for host in hosts))
    alpha, beta = hosts
    alpha.hold("vm")
    new_disks = [*cluster.disks[:2], cluster.add_disk("new")]

    configure(beta, new_disks)
    assert beta.tenure("restart").returncode == 0
    refused = beta.tenure("disk", "repair", "2")
    assert refused.returncode == 2 and 'image of "vm" may be on the old array' in refused.stderr
    assert beta.tenure("disk", "repair", "2", "--vacated").returncode == 0
    # The old array still runs, and the other host still has its address.
    eventually(lambda: "has been replaced" in alpha.status()["disks"][2]["detail"])
    configure(alpha, new_disks)
    assert alpha.tenure("restart").returncode == 0
    for host in hosts:
        eventually(lambda: disk_state(host, 2) == "ok")

    cluster.stop_disk(0)
    cluster.stop_disk(2)
    assert beta.gets("other", wait=PATIENCE) and not beta.gets("vm")


def test_a_repair_without_a_majority_exits_with_69(cluster):
    cluster.format("--timers", "patient")
    [host] = cluster.join("alpha")
    cluster.swap_disk(2)
    cluster.stop_disk(1)
    done = host.tenure("disk", "repair", "2")
    assert done.returncode == 69 and "no majority" in done.stderr


def test_an_array_is_declared_gone_and_later_replaced(cluster, hosts):
    alpha, beta = hosts
    refused = alpha.tenure("disk", "gone", "2")
    assert refused.returncode == 2 and "still reaches it" in refused.stderr
    holder = alpha.hold("vm")
    cluster.stop_disk(2)
    holder.kill()
    os.kill(holder.command, signal.SIGKILL)
    assert beta.tenure("run", "vm", "--wait", "5", "--", "true").returncode != 0

    assert beta.tenure("disk", "gone", "2").returncode == 0
    before = generation(beta)
    eventually(lambda: alpha.status()["disks"][2]["detail"] == "it was declared gone")
    assert outside(cluster, unreachable=1)["disks"][2]["detail"] == "it was declared gone"

    cluster.add_disk("disk2")
    eventually(lambda: alpha.tenure("disk", "repair", "2").returncode == 0)
    eventually(lambda: disk_state(beta, 2) == "ok")
    assert generation(beta) > before


def test_status_from_the_disks_waives_no_drain_if_a_new_lun_answers(cluster, hosts):
    alpha, beta = hosts
    cluster.stop_disk(2)
    eventually(lambda: beta.tenure("disk", "gone", "2").returncode == 0)
    cluster.add_disk("disk2")
    eventually(lambda: disk_state(alpha, 2) == disk_state(beta, 2) == "empty")
    alpha.hold("vm", "--image-disk", "2")
    alpha.daemon.kill()
    eventually(lambda: [lease["state"] for lease in beta.status()["leases"]] == ["draining"])
    assert [lease["state"] for lease in outside(cluster)["leases"]] == ["draining"]


def test_the_drain_is_kept_until_it_is_changed(cluster):
    def drain():
        return outside(cluster)["timers"]["drain"]

    refused = cluster.tenure("format", *cluster.disks, "--drain", "1")
    assert refused.returncode == 2 and "from 2 s to a minute" in refused.stderr
    cluster.format(*QUICK, "--drain", "3")
    assert cluster.tenure("maintain", *cluster.disks, "--drain", "61").returncode == 2
    assert cluster.tenure("maintain", *cluster.disks, *QUICK).returncode == 0
    assert drain() == 3
    assert cluster.tenure("maintain", *cluster.disks, "--drain", "2.5").returncode == 0
    assert drain() == 2.5


def test_a_run_that_is_suspended_as_it_writes_dies_before_another_could_finish(cluster):
    cluster.format(*QUICK, disks=cluster.disks[:1])
    cluster.stop_disk(0)
    path = cluster.folder / "disk0"
    # A MiB takes two seconds.
    cluster.export(path, "--filter=rate", "--filter=fua", "file", path, "fuamode=discard",
                   "rate=4M", "burstiness=2.5")
    areas = area_sector(1)
    overwrite(path, areas)
    run = cluster.start(cluster.bin_dir / "tenure", "maintain", cluster.disks[0],
                        stderr=subprocess.PIPE)
    assert any("being rewritten" in line for line in run.stderr)

    def is_filling():
        with open(path, "rb") as disk:
            return os.pread(disk.fileno(), 1, areas * SECTOR) == b"\x7e"
    eventually(is_filling)
    time.sleep(0.5)
    run.send_signal(signal.SIGSTOP)
    assert run.wait(PATIENCE) == -signal.SIGKILL
