"""A real control plane moves a writer's pod once Tenure has fenced its node.

See scripts/test-kubernetes. Every client has a kubeconfig for the server that its story started.
"""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import ROOT
from lab import wait_until
from nodes import PATIENCE, Nodes, name_of

HERE = Path(__file__).parent
AGENT = ROOT / "agents/tenure-kubernetes"
TAINT = "node.kubernetes.io/out-of-service"
WRITER = {
    "apiVersion": "apps/v1", "kind": "StatefulSet", "metadata": {"name": "writer"},
    "spec": {"selector": {"matchLabels": {"app": "writer"}},
             "template": {"metadata": {"labels": {"app": "writer"}},
                          "spec": {"containers": [{"name": "write", "image": "none"}]}}}}
# As `tenure`, but it stops the controller just after its first fence has succeeded.
FREEZING_TENURE = """#!/bin/sh
{tenure} "$@" || exit
[ "$1" = fence ] || exit 0
if mkdir {folder}/frozen 2>/dev/null; then echo $PPID >{folder}/frozen/pid; kill -STOP $PPID; fi
"""


class Kubernetes(Nodes):
    def __init__(self, bin_dir, folder, count=3):
        super().__init__(bin_dir, folder, count)
        self._programs = bin_dir.parent / "kubernetes/bin"

    def start(self):
        self._start_the_control_plane()
        self.kubectl("apply", "--validate=strict", "-f", ROOT / "agents/kubernetes/controller.yaml")
        self._log_in("tenure", self.kubectl("create", "token", "tenure", "-n", "tenure").strip())
        for host in self.hosts:
            self._log_in(name_of(host), name_of(host))
            self.create({"apiVersion": "v1", "kind": "Node", "metadata": {"name": name_of(host)}})
            self.boot(host)
        wait_until(lambda: all(map(self.is_in_service, self.hosts)), "the nodes", PATIENCE)
        self.create(WRITER)

    def _start_the_control_plane(self):
        key, tokens = self.folder / "key", self.folder / "tokens"
        subprocess.run(["openssl", "genrsa", "-out", key, "2048"], check=True, capture_output=True)
        tokens.write_text("admin,admin,admin,system:masters\n" + "".join(
            f"{name},system:node:{name},{name},system:nodes\n"
            for name in map(name_of, self.hosts)))
        self.serve("etcd", self._programs / "etcd", "--data-dir", self.folder / "etcd",
                   "--listen-client-urls=http://127.0.0.1:2379",
                   "--advertise-client-urls=http://127.0.0.1:2379")
        self.api_server = self.serve(
            "api", self._programs / "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379",
            f"--cert-dir={self.folder}", f"--bind-address={self.HUB_ADDRESS}",
            f"--advertise-address={self.HUB_ADDRESS}", "--endpoint-reconciler-type=none",
            f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}",
            "--service-account-issuer=lab", f"--token-auth-file={tokens}",
            "--service-cluster-ip-range=10.1.0.0/24", "--authorization-mode=Node,RBAC",
            "--enable-admission-plugins=NodeRestriction",
            "--disable-admission-plugins=ServiceAccount")
        admin = self._log_in("admin", "admin")
        wait_until(lambda: self.try_kubectl("get", "--raw", "/readyz").returncode == 0,
                   "the API server", PATIENCE)
        alone = [f"--kubeconfig={admin}", "--secure-port=0", "--leader-elect=false"]
        self.serve("scheduler", self._programs / "kube-scheduler", *alone)
        self.serve("manager", self._programs / "kube-controller-manager", *alone,
                   "--node-monitor-grace-period=15s", "--node-monitor-period=2s",
                   "--controllers=node-lifecycle-controller,taint-eviction-controller,"
                   "pod-garbage-collector-controller,statefulset-controller")

    def kubeconfig(self, user):
        return self.folder / f"{user}.kubeconfig"

    def _log_in(self, user, token):
        self.kubeconfig(user).write_text(json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "lab",
            "contexts": [{"name": "lab", "context": {"cluster": "lab", "user": user}}],
            "users": [{"name": user, "user": {"token": token}}],
            "clusters": [{"name": "lab", "cluster": {
                "server": f"https://{self.HUB_ADDRESS}:6443",
                "certificate-authority": str(self.folder / "apiserver.crt")}}]}))
        return self.kubeconfig(user)

    def try_kubectl(self, *words, user="admin", **options):
        return subprocess.run(
            [*self.inside("hub"), self._programs / "kubectl", "--kubeconfig", self.kubeconfig(user),
             "--cache-dir", self.folder / "cache", *words],
            capture_output=True, text=True, timeout=PATIENCE, **options)

    def kubectl(self, *words, **options):
        done = self.try_kubectl(*words, **options)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def create(self, thing):
        self.kubectl("create", "-f", "-", input=json.dumps(thing))

    def node(self, host):
        return json.loads(self.kubectl("get", "node", name_of(host), "-o", "json"))

    def taints(self, host):
        return {taint["key"] for taint in self.node(host)["spec"].get("taints", [])}

    def is_in_service(self, host):
        ready = [each["status"] for each in self.node(host)["status"].get("conditions", [])
                 if each["type"] == "Ready"]
        return ready == ["True"] and not self.taints(host)

    def boot(self, host):
        """As the units do."""
        self.enlist(host)
        own = self.kubeconfig(name_of(host))
        return self.spawn(host, "kubelet", "sh", "-c", '"$0" admit --kubeconfig "$3" && exec "$@"',
                          AGENT, sys.executable, HERE / "kubelet.py", own, name_of(host),
                          HERE / "write", self.image, str(host))

    def control(self, *hosts, reset_after="5", under=()):
        for host in hosts:
            self.spawn(host, "controller", *under, AGENT, "control", "--kubeconfig",
                       self.kubeconfig("tenure"), "--reset-after", reset_after)

    def log(self, name, host):
        path = self.folder / f"{name}-{host}.log"
        return path.read_text() if path.exists() else ""

    def await_log(self, name, host, words):
        wait_until(lambda: words in self.log(name, host), repr(words), PATIENCE)

    def others(self, host):
        return [other for other in self.hosts if other != host]

    def control_until_fenced(self, host):
        """Returns a function that gives the controller's PID, once it has frozen there."""
        wrapper = self.folder / "wrapper/tenure"
        wrapper.parent.mkdir()
        wrapper.write_text(FREEZING_TENURE.format(tenure=self._bin_dir / "tenure",
                                                  folder=self.folder))
        wrapper.chmod(0o755)
        self.control(host, under=["env", f"PATH={wrapper.parent}:/usr/bin"])
        pid = self.folder / "frozen/pid"
        return lambda: int(wait_until(lambda: pid.exists() and pid.read_text(), "a fence",
                                      PATIENCE))


@pytest.mark.parametrize("fault", ["killed", "frozen", "unplugged", "isolated"])
def test_the_writer_moves_and_its_node_comes_back(bin_dir, tmp_path, fault):
    with Kubernetes(bin_dir, tmp_path) as cluster:
        cluster.control(*cluster.hosts)
        victim = cluster.fail_over(fault)
        assert cluster.downs() == [victim] and TAINT in cluster.taints(victim)
        cluster.power_on(victim)
        cluster.boot(victim)
        wait_until(lambda: cluster.is_in_service(victim), "its return", PATIENCE)
        assert not cluster.had_two_writers()
        assert cluster.downs() == [victim]


def test_the_writer_moves_though_the_fencer_dies_half_way(bin_dir, tmp_path):
    with Kubernetes(bin_dir, tmp_path) as cluster:
        victim = cluster.writer()
        first, second = cluster.others(victim)
        await_freeze = cluster.control_until_fenced(first)
        cluster.strike(victim, "unplugged")
        await_freeze()
        cluster.strike(first, "killed")
        cluster.control(second)
        assert cluster.writer(other_than=[victim, first]) == second
        assert not cluster.had_two_writers()


def test_a_fencer_that_thaws_taints_no_node_that_has_booted_since(bin_dir, tmp_path):
    """The node runs its old pod again, and is cut off again as the controller goes on."""
    with Kubernetes(bin_dir, tmp_path) as cluster:
        victim = cluster.writer()
        fencer = cluster.others(victim)[0]
        await_freeze = cluster.control_until_fenced(fencer)
        cluster.strike(victim, "killed")
        controller = await_freeze()
        cluster.power_on(victim)
        cluster.boot(victim)
        wait_until(lambda: len(cluster.turns()) == 2, "its pod to run again", PATIENCE)
        cluster.unplug(victim)
        wait_until(lambda: not cluster.is_in_service(victim), "its silence", PATIENCE)
        os.kill(controller, signal.SIGCONT)
        cluster.writer(other_than=[victim])
        assert not cluster.had_two_writers()
        assert cluster.downs() == [victim, victim]


def test_a_kubelet_waits_until_its_taint_is_lifted(bin_dir, tmp_path):
    with Kubernetes(bin_dir, tmp_path) as cluster:
        victim = cluster.writer()
        first, second = cluster.others(victim)
        cluster.control(first)
        cluster.strike(victim, "killed")
        cluster.await_log("controller", first, "out of service")
        cluster.strike(first, "killed")
        cluster.power_on(victim)
        cluster.boot(victim)
        cluster.await_log("kubelet", victim, "waits for its out-of-service taint")
        assert not cluster.is_in_service(victim)
        cluster.control(second)
        wait_until(lambda: cluster.is_in_service(victim), "its return", PATIENCE)
        wait_until(lambda: len(cluster.turns()) > 1, "a new writer", PATIENCE)
        assert not cluster.had_two_writers()


def test_no_node_is_reset_while_most_are_silent_nor_one_that_has_no_pod(bin_dir, tmp_path):
    with Kubernetes(bin_dir, tmp_path) as cluster:
        busy = cluster.writer()
        idle, fencer = cluster.others(busy)
        for host in (busy, idle):
            cluster.unplug(host)
        wait_until(lambda: cluster.taints(busy) and cluster.taints(idle), "silence", PATIENCE)
        cluster.control(fencer, reset_after="0")
        cluster.await_log("controller", fencer, f"{name_of(busy)} is silent, but has not been")
        cluster.plug(busy)
        wait_until(lambda: cluster.is_in_service(busy), "its return", PATIENCE)
        cluster.await_log("controller", fencer, f"{name_of(idle)} is silent, but has no pod")
        assert cluster.downs() == [] and TAINT not in cluster.taints(idle)
        assert len(cluster.turns()) == 1


def test_the_controller_may_change_nothing_but_its_taint(bin_dir, tmp_path):
    with Kubernetes(bin_dir, tmp_path) as cluster:
        cluster.writer()
        for words in ["label node host-0 a=b", "cordon host-0", "taint node host-0 a=b:NoExecute",
                      "delete node host-0", "delete pod writer-0", "get secrets",
                      'patch node host-0 -p {"spec":{"providerID":"x://y"}}',
                      'patch node host-0 -p {"spec":{"podCIDR":"10.9.0.0/24"}}',
                      "annotate node host-0 a=b", "label node host-0 tenure/generation-"]:
            done = cluster.try_kubectl(*words.split(), user="tenure")
            assert "may change only" in done.stderr or "Forbidden" in done.stderr, words
