"""`tenure node`, `tenure fence --certain` and fence_tenure, on real daemons.

tools/sim/stories/certain_fences_test.cc has the rules, and tests/managers the real Pacemaker.
"""

import os
import shutil
import signal
import subprocess
import time
from xml.etree import ElementTree

import pytest

from conftest import ROOT
from lab import LiveCluster, wait_until
from small_cluster import Host

AGENT = ROOT / "agents/fence_tenure"


def enlist(lab, host):
    node = lab.spawn(host, "tenure", "node", "--trial-watchdog")
    assert "has its node lease" in node.stdout.readline()


def test_a_fence_is_certain_whether_the_host_obeys_or_has_lost_power(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=4, timers="fast") as lab:
        def fence(name, *more):
            return lab.run(0, "tenure", "fence", name, "--certain", *more)

        def agent(action, name=""):
            return lab.run(0, AGENT, f"--action={action}", f"--plug={name}")

        enlist(lab, 1)
        enlist(lab, 2)
        assert fence("host-1", "--no-order").returncode == 75
        assert agent("status", "host-1").stdout == "Status: ON\n"
        assert agent("monitor").returncode == 0
        for name in ("host-0", "host-3", "hots-1"):
            assert fence(name).returncode == 2
            assert agent("reboot", name).returncode == 1
        assert agent("off", "--help").returncode == 1
        assert not lab.history().all("down")

        lab.do("kill_host", hosts=[2])
        assert agent("reboot", "host-1").returncode == 0
        assert lab.history().one("down", host=1).why == "reset"
        assert fence("host-2").stdout == 'Host "host-2" is down, and its writes have drained.\n'
        assert agent("off", "host-2").returncode == 0
        assert agent("status", "host-2").returncode == 2
        assert agent("list").stdout.split() == [f"host-{host}," for host in range(4)]

        lab.do("start_host", hosts=[2])
        enlist(lab, 2)
        assert fence("host-2", "--no-order").returncode == 75


def test_a_host_is_a_node_only_with_a_real_watchdog_and_until_it_stops(hosts, tmp_path):
    alpha, beta = hosts
    refused = beta.tenure("node")
    assert refused.returncode == 2 and "stand-in watchdog" in refused.stderr
    (tmp_path / "settings").write_text("[watchdog]\nallow_softdog = true\n")
    refused = beta.tenure("node", "--config", tmp_path / "settings")
    assert refused.returncode == 2 and "softdog" in refused.stderr
    assert alpha.tenure("run", "tenure-node/beta", "--", "true").returncode == 2

    node = beta.start_tenure("node", "--trial-watchdog")
    assert "has its node lease" in node.stdout.readline()
    assert beta.tenure("leave").returncode == 2
    node.terminate()
    assert node.wait() == 0
    refused = alpha.tenure("fence", "beta", "--certain")
    assert refused.returncode == 2 and "runs without its node lease" in refused.stderr


def test_the_agent_describes_itself_and_fails_without_a_daemon(bin_dir, tmp_path):
    def agent(text):
        return subprocess.run([AGENT], input=text, capture_output=True, text=True,
                              env={**os.environ, "PATH": str(bin_dir)})

    metadata = ElementTree.fromstring(agent("action=metadata\n").stdout)
    assert {action.get("name") for action in metadata.iter("action")} >= {
        "on", "off", "reboot", "status", "list", "monitor", "metadata", "validate-all"}
    assert {"plug", "socket"} <= {each.get("name") for each in metadata.iter("parameter")}
    for action in ("monitor", "status", "off", "reboot"):
        done = agent(f"action={action}\nplug=alpha\nsocket={tmp_path}/none\n")
        assert done.returncode == 1 and f"{tmp_path}/none" in done.stderr


def test_a_node_keeps_its_name_until_it_has_left_cleanly(bin_dir, tmp_path):
    """K741. Otherwise its old lease would stay lost, and prove a fence of a host that runs."""
    with LiveCluster(bin_dir, tmp_path, hosts=3, keeps_state=True) as lab:
        def name_after_a_boot():
            lab.do("start_host", hosts=[1])
            node = lab.spawn(1, "sh", "-c", "echo $$; exec tenure node --trial-watchdog")
            return int(node.stdout.readline()), node.stdout.readline().split('"')[1]

        enlist(lab, 1)
        lab.do("kill_host", hosts=[1])
        lab.wait_for("down", host=1)
        (lab.out / "cluster/host1/state/hostname").write_text("renamed\n")
        node, name = name_after_a_boot()
        assert name == "host-1"
        assert lab.run(0, "tenure", "fence", "host-1", "--certain", "--no-order").returncode == 75

        os.kill(node, signal.SIGTERM)
        wait_until(lambda: lab.run(0, "tenure", "who", "tenure-node/host-1").returncode, "its end")
        lab.do("stop_host", hosts=[1])
        wait_until(lambda: len(lab.history().all("down", host=1)) == 2, "its leave")
        assert name_after_a_boot()[1] == "renamed"
        assert lab.run(0, "tenure", "fence", "host-1", "--certain", "--no-order").returncode == 2


def test_a_copy_of_a_nodes_disk_has_its_own_name(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2, keeps_state=True) as lab:
        enlist(lab, 0)
        lab.do("stop_host", hosts=[1])
        lab.wait_for("down", host=1)
        shutil.copy(lab.out / "cluster/host0/state/node-name", lab.out / "cluster/host1/state")
        lab.do("start_host", hosts=[1])
        assert '"host-1"' in lab.spawn(1, "tenure", "node", "--trial-watchdog").stdout.readline()


def test_a_node_that_waits_outlasts_its_daemon(cluster):
    """K792. systemd would drop the manager's start with it."""
    cluster.format()
    host = Host(cluster, "alpha")
    for server in cluster.servers.values():
        server.send_signal(signal.SIGSTOP)
    host.start_daemon()
    node = host.start_tenure("node", "--trial-watchdog")
    while "majority" not in (line := node.stderr.readline()):
        assert line
    time.sleep(1)  # By then its second request, which waits, is with the daemon.
    host.daemon.terminate()
    host.daemon.wait()
    host.start_daemon()
    for server in cluster.servers.values():
        server.send_signal(signal.SIGCONT)
    assert "has its node lease" in node.stdout.readline()


def test_so_does_one_whose_lease_has_yet_to_be_listed(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=1, timers="default") as lab:
        lab.do("slow", disks="all", only="writes", latency_ms=700, for_=15)
        node = lab.spawn(0, "timeout", "120", "tenure", "node", "--trial-watchdog")
        wait_until(lambda: "held" in lab.run(0, "tenure", "who", "tenure-node/host-0").stdout,
                   "the grant")
        lab.do("kill_daemon", hosts=[0], for_=4)
        assert "has its node lease" in node.stdout.readline()


def test_the_agent_lists_the_nodes_through_a_stall(bin_dir, tmp_path):
    """K802. Pacemaker takes a failure for "cannot fence"."""
    with LiveCluster(bin_dir, tmp_path, hosts=2, timers="default") as lab:
        lab.do("stall", disks=[0, 1], for_=14)
        assert lab.run(0, AGENT, "--action=list").stdout.split() == ["host-0,", "host-1,"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="A602")
def test_a_renamed_node_with_no_state_folder_does_not_pass_for_fenced(bin_dir, tmp_path):
    with LiveCluster(bin_dir, tmp_path, hosts=2) as lab:
        enlist(lab, 1)
        lab.do("kill_host", hosts=[1])
        lab.wait_for("down", host=1)
        (lab.out / "cluster/host1/state/hostname").write_text("renamed\n")
        lab.do("start_host", hosts=[1])
        runs = "has its node lease" in lab.spawn(
            1, "tenure", "node", "--trial-watchdog").stdout.readline()
        wait_until(lambda: "host-1" in lab.run(0, "tenure", "lost").stdout, "the old lease's loss")
        fence = lab.run(0, "tenure", "fence", "host-1", "--certain", "--no-order")
    if runs and fence.returncode == 0:
        pytest.fail("the fence of a running node succeeded")
