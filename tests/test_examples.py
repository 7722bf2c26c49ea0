"""The programs in examples/, and the benchmark of the interfaces."""

import json
import os
import subprocess
import sys
import time
from collections import Counter

from interfaces import ROOT
from small_cluster import PATIENCE, eventually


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


def test_a_dead_leaders_guests_are_restarted_on_the_other_hosts(python_path, cluster):
    cluster.format("--timers", "fast")
    hosts = {host.name: host for host in cluster.join("alpha", "beta", "gamma")}
    guests = [f"vm-{number}" for number in range(6)]
    # The test stands in for ssh: it starts what the controller asks for.
    orders = cluster.folder / "orders"
    orders.touch()
    start = cluster.folder / "start"
    start.write_text(f'#!/bin/sh\necho "$1 $2" >> {orders}\n')
    start.chmod(0o755)
    processes = {name: [host.daemon] for name, host in hosts.items()}

    def run(name, *command, **options):
        environment = {**hosts[name].environment, "PYTHONPATH": str(python_path)}
        processes[name].append(cluster.start(*command, env=environment, **options))
        return processes[name][-1]

    def start_guest(name, guest):
        run(name, cluster.bin_dir / "tenure", "run", guest, "--wait", "30", "--", "cat",
            stdin=subprocess.PIPE)

    def placement(unread):
        for order in unread.readlines():
            start_guest(*order.split())
        return [lease["holder"] and lease["holder"]["host_name"]
                for lease in hosts["gamma"].status(*guests)["leases"]]

    for name, guest in zip(list(hosts) * 2, guests):
        start_guest(name, guest)
    with open(orders) as unread:
        eventually(lambda: placement(unread) == list(hosts) * 2)
        for name in hosts:
            controller = run(name, sys.executable, ROOT / "examples/restart_controller.py", start,
                             *guests, stdout=subprocess.PIPE)
            assert controller.stdout.readline() == "standing by\n"
            assert name != "alpha" or controller.stdout.readline().startswith("leading")

        for process in processes["alpha"]:
            process.kill()
        time.sleep(15)  # Well within the fence time.
        eventually(lambda: Counter(placement(unread)) == {"beta": 3, "gamma": 3})
    assert {line.split()[1] for line in orders.read_text().splitlines()} == {"vm-0", "vm-3"}
    leader = hosts["gamma"].tenure("elect", "restart-controller/leader", "--json")
    assert json.loads(leader.stdout)["leader"]["host_name"] in ("beta", "gamma")


def test_the_benchmark_gets_right_answers_from_each_interface(bin_dir):
    interfaces = ["C++", "C", "Python", "tenure"]
    done = subprocess.run([ROOT / "scripts/bench-interfaces", "--rounds", "1",
                           *(f"--only={name}" for name in interfaces)],
                          env={**os.environ, "TENURE_BUILD": str(bin_dir.parent)}, text=True,
                          stdout=subprocess.PIPE, timeout=10 * PATIENCE)
    assert done.returncode in (0, 3)  # Speed is not for tests to judge.
    assert all(f"| {name} | `" in done.stdout for name in interfaces)
