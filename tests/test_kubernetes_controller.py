"""The controller's decisions, with stand-ins for the API and for `tenure`.

tests/managers has it under a real control plane.
"""

import copy
import importlib.machinery
import json
import math
import subprocess
import sys
import types

import pytest

from conftest import ROOT

TAINT = "node.kubernetes.io/out-of-service"
RESET_AFTER = 60


@pytest.fixture(scope="module")
def program():
    module = sys.modules["tenure_kubernetes"] = types.ModuleType("tenure_kubernetes")
    importlib.machinery.SourceFileLoader(
        module.__name__, str(ROOT / "agents/tenure-kubernetes")).exec_module(module)
    module.FENCE_AGAIN_AFTER = module.LOOK_EVERY = 0
    return module


class World:
    """Four nodes, each with a pod, and each admitted at generation 1."""

    def __init__(self, program):
        self.program = program
        self.nodes = {name: {"metadata": {"name": name, "uid": name,
                                          "labels": {"tenure/generation": "1"}},
                             "spec": {}, "status": {}} for name in "abcd"}
        self.pods = {name: [{"metadata": {}, "spec": {}, "status": {}}] for name in self.nodes}
        self.holders = dict.fromkeys(self.nodes, 1)
        self.lost = set()
        self.resets = []
        self.after_a_fence = lambda: None
        program.tenure = self.tenure
        self.now = 0
        self.troubled_at = -math.inf
        self.controller = program.Controller(self, RESET_AFTER, lambda: self.now)
        self.controller._start = lambda work, *arguments: work(*arguments)

    def node(self, name):
        return self.program.Node(copy.deepcopy(self.nodes[name]))

    def admitted_nodes(self):
        return list(map(self.node, self.nodes))

    def pods_on(self, name):
        return self.pods[name]

    def change(self, node, **spec):
        self.nodes[node.boot.name]["spec"].update(spec)
        return True

    def tenure(self, command, *words):
        if command == "who":
            holders = {lease: self.holders[lease[-1]] for lease in words[1:]}
            return subprocess.CompletedProcess([], 0, "".join(
                json.dumps({"name": lease, "holder": held and {"generation": held}}) + "\n"
                for lease, held in holders.items()))
        name = words[0]
        if "--no-order" not in words:
            self.resets.append(name)
            self.kill(name)
        status = 0 if name in self.lost else 2
        self.after_a_fence()
        return subprocess.CompletedProcess([], status, "", "")

    def report(self, names, ready):
        for name in names:
            self.nodes[name]["status"]["conditions"] = [{"type": "Ready", "status": ready}]

    def kill(self, name):
        self.report(name, "Unknown")
        self.holders[name] = None
        self.lost.add(name)

    def boot(self, name, is_admitted=True):
        self.holders[name] = 2
        self.lost.discard(name)
        if is_admitted:
            self.nodes[name]["metadata"]["labels"]["tenure/generation"] = "2"

    def look(self, now):
        """Returns the nodes that are then out of service."""
        self.now = now
        self.controller.look()
        return [name for name in self.nodes if self.node(name).taint]


@pytest.fixture
def world(program):
    return World(program)


def test_a_node_is_tainted_only_once_it_is_fenced(world):
    world.kill("a")
    world.report("b", "Unknown")
    world.holders["b"] = None  # It has left.
    world.report("c", "False")
    assert world.look(0) == world.look(1000) == ["a"]
    assert not world.resets


def test_a_node_that_runs_is_reset_after_its_time_if_a_pod_would_move(world):
    world.report("ab", "Unknown")
    world.pods["b"][0]["metadata"]["ownerReferences"] = [{"kind": "DaemonSet"}]
    assert world.look(0) == world.look(RESET_AFTER - 1) == world.resets == []
    assert world.look(RESET_AFTER) == world.resets == ["a"]


def test_a_host_that_has_booted_again_gets_its_whole_time(world):
    world.report("a", "Unknown")
    world.look(0)
    world.boot("a", is_admitted=False)
    assert world.look(RESET_AFTER) == world.resets == []
    assert world.look(2 * RESET_AFTER) == world.resets == ["a"]


def test_no_node_is_reset_in_an_outage_of_most_or_as_that_ends(world):
    world.report("abc", "Unknown")
    world.kill("d")
    assert world.look(0) == world.look(1000) == ["d"]
    world.report("ab", "True")
    assert world.look(1002) == ["d"] and not world.resets


def test_no_boot_is_tainted_that_was_admitted_after_the_fence_began(world):
    world.kill("a")
    world.after_a_fence = lambda: world.boot("a")
    assert world.look(0) == []


def test_a_taint_is_lifted_once_the_node_is_back_and_its_old_pods_have_gone(world):
    other = {"key": "gpu", "effect": "NoSchedule"}
    world.nodes["a"]["spec"]["taints"] = [other]
    world.nodes["b"]["spec"]["taints"] = [{"key": TAINT, "value": "mine", "effect": "NoExecute"}]
    world.kill("a")
    assert world.look(0) == ["a", "b"]
    world.boot("a")
    world.pods["b"] = []
    assert world.look(1) == ["a", "b"]
    world.pods["a"] = [{"metadata": {}, "spec": {"tolerations": [{"operator": "Exists"}]}}]
    assert world.look(2) == ["b"]
    assert world.node("a").taints == [other]


def test_an_operators_taint_counts_whatever_its_effect(world):
    """K742. Kubernetes deletes pods by force under either."""
    theirs = {"key": TAINT, "effect": "NoSchedule"}
    world.nodes["a"]["spec"]["taints"] = [theirs]
    world.report("a", "Unknown")
    assert world.look(0) == world.look(1000) == ["a"] and not world.resets

    world.nodes["a"]["spec"]["taints"].append(
        {"key": TAINT, "value": "tenure-1", "effect": "NoExecute"})
    world.boot("a")
    world.pods["a"] = []
    assert world.look(1001) == ["a"] and world.node("a").taints == [theirs]


def test_no_kubelet_is_admitted_under_a_taint_of_either_effect(world, monkeypatch):
    for effect in ("NoExecute", "NoSchedule"):
        taints = world.nodes["a"]["spec"]["taints"] = [{"key": TAINT, "effect": effect}]
        monkeypatch.setattr(world.program.time, "sleep", lambda _: taints.clear())
        world.program.admit(world, "a", "1")
        assert not taints


def test_a_pod_that_has_ended_keeps_no_taint(world):
    """K797."""
    world.kill("a")
    assert world.look(0) == ["a"]
    world.boot("a")
    world.pods["a"][0]["metadata"] = {"deletionTimestamp": "then", "finalizers": ["backup"]}
    assert world.look(1) == ["a"]
    world.pods["a"][0]["status"]["phase"] = "Failed"
    assert world.look(2) == []


@pytest.mark.parametrize("call", ["admitted_nodes", "node", "pods_on"])
def test_a_node_gets_its_whole_time_after_an_outage_that_a_call_sat_out(world, call):
    """K801."""
    def sit_out(*arguments):
        if world.now < 1000:
            world.troubled_at = world.now = 1000
        return answer(*arguments)

    world.report("a", "Unknown")
    world.look(0)
    listed = world.admitted_nodes()
    world.admitted_nodes = lambda: listed
    answer = getattr(world, call)
    setattr(world, call, sit_out)
    assert world.look(RESET_AFTER) == world.look(1000 + RESET_AFTER - 1) == world.resets == []
    assert world.look(1000 + RESET_AFTER) == world.resets == ["a"]


def test_a_call_that_fails_or_ends_late_counts_as_an_outage(program, monkeypatch):
    now = 0

    def answer(takes, status=200, **_):
        nonlocal now
        now += takes
        if status != 200:
            raise program.ApiException(status)
        return types.SimpleNamespace(data="{}")

    monkeypatch.setattr(program.kubernetes.config, "load_kube_config", lambda _: None)
    monkeypatch.setattr(program, "time", types.SimpleNamespace(monotonic=lambda: now))
    api = program.Api("unread")
    api._call(answer, 11)
    with pytest.raises(program.ApiException):
        api._call(answer, 1, 403)
    assert api.troubled_at < 0
    api._call(answer, 65)
    assert api.troubled_at == 77
    with pytest.raises(program.ApiException):
        api._call(answer, 1, 500)
    assert api.troubled_at == 78


def test_admission_asks_again_while_tenure_cannot_say(program, monkeypatch):
    """K791."""
    def status(problem, *leases):
        return 0, json.dumps({"host_name": "a", "host_id": 1, "problem": problem, "leases": leases})

    held = {"state": "held", "holder": {"host_id": 1, "generation": 7}}
    answers = [(69, ""), status(None), status("too few disks answer"), status(None, held),
               status(None), status(None, {"state": "free"})]
    monkeypatch.setattr(program, "tenure",
                        lambda *_: subprocess.CompletedProcess([], *answers.pop(0), "no daemon"))
    assert program.own_node_lease() == ("a", "7")
    with pytest.raises(SystemExit, match="does not have its node lease"):
        program.own_node_lease()
