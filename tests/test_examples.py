"""The programs in examples/, and the benchmark of the interfaces."""

import os
import subprocess

from interfaces import ROOT
from small_cluster import PATIENCE


def test_the_c_client_holds_a_lease_and_is_told_who_else_does(compile_c, cluster, hosts):
    hold = compile_c(ROOT / "examples/hold.c")
    first = cluster.start(hold, "vm", env=hosts[0].environment, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE)
    generation = int(first.stdout.readline().removeprefix("generation "))
    assert hosts[0].status("vm")["leases"][0]["holder"]["generation"] == generation
    second = subprocess.run([hold, "vm"], env=hosts[1].environment, capture_output=True, text=True,
                            stdin=subprocess.DEVNULL)
    assert second.returncode == 1 and "timeout" in second.stderr and "ask alpha" in second.stderr
    first.communicate()
    assert first.returncode == 0 and hosts[1].gets("vm")


def test_the_benchmark_gets_right_answers_from_each_interface(bin_dir):
    interfaces = ["C++", "C", "Python", "tenure"]
    done = subprocess.run([ROOT / "scripts/bench-interfaces", "--rounds", "1",
                           *(f"--only={name}" for name in interfaces)],
                          env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)}, text=True,
                          stdout=subprocess.PIPE, timeout=10 * PATIENCE)
    assert done.returncode in (0, 3)  # Speed is not for tests to judge.
    assert all(f"| {name} | `" in done.stdout for name in interfaces)
