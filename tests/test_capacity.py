"""Labels, groups and `tenure capacity` on real processes."""

import contextlib
import json
import os
import signal

import pytest
from lab import wait_until
from libvirtd_files import LostClient
from test_ha import fleet  # noqa: F401


def capacity(fleet, *words):  # noqa: F811
    return fleet.lab.run(2, "tenure", "capacity", *words)


def await_uncounted(fleet, *hosts):  # noqa: F811
    def uncounted():
        return json.loads(capacity(fleet, "--json").stdout or "{}").get("uncounted_hosts")
    wait_until(lambda: uncounted() == [f"host-{host}" for host in hosts], "the hosts' facts", 120)


def stay_down(fleet, *words):  # noqa: F811
    done = capacity(fleet, "--json", *words)
    forecast = json.loads(done.stdout)
    assert done.returncode == (0 if forecast["fits"] else 1)
    return {loss["name"]: {guest["name"]: guest["reason"] for guest in loss["stay_down"]}
            for loss in forecast["losses"]}


def test_a_death_does_what_capacity_says(fleet):  # noqa: F811
    fleet.run(0, "big", "--memory=30GiB")
    fleet.run(0, "gold", "--memory=2GiB", "--needs", "pool=gold", "--needs=gpu")
    fleet.run(0, "tin", "--needs=pool=tin")
    fleet.run(0, "web-1", "--memory=1GiB", "--apart=web")
    fleet.run(2, "web-2", "--memory=1GiB", "--apart=web")
    fleet.serve(0, 'memory = "64 GiB"', 'labels = ["rack=a"]')
    fleet.serve(1, 'memory = "40 GiB"', 'reserve = "25%"', 'labels = ["rack=a"]')
    fleet.serve(2, 'memory = "32 GiB"', 'reserve = "3 GiB"',
                'labels = ["rack=b", "pool=gold", "gpu"]')
    await_uncounted(fleet)

    tin = {"tin": "no host has pool=tin"}
    assert stay_down(fleet) == {"host-0": tin, "host-1": {}, "host-2": {}}
    rack = {**tin, "big": "no host has 30 GiB free"}
    assert stay_down(fleet, "--lose=rack") == {"rack=a": rack, "rack=b": {}}
    assert stay_down(fleet, "--lose=pool") == {"pool=gold": {}, "host-0": tin, "host-1": {}}
    assert stay_down(fleet, "--lose=rack=a") == {"rack=a": rack}
    assert stay_down(fleet, "--lose=gpu") == {"gpu": {}}
    assert stay_down(fleet, "--lose=host-2") == {"host-2": {}}
    assert "rack=a: 2 of 4 guests would stay down.\n" in capacity(fleet, "--lose=rack").stdout
    for unknown in "rak", "rack=c", "host-9":
        done = capacity(fleet, "--lose", unknown)
        assert done.returncode == 2 and "The labels are gpu, pool, rack" in done.stderr

    # The large guest fills the only host that has no web server, and the other still comes back.
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_running(("big", 1), ("gold", 2), ("web-1", 2))
    done = capacity(fleet, "--lose=host-1")
    assert done.returncode == 1 and '"tin" on host-0: no host has pool=tin' in done.stdout


def test_a_group_is_kept_apart(fleet):  # noqa: F811
    for number in range(6):
        fleet.run(0, f"vm-{number}", f"--apart=pair-{number}")
        fleet.run(1 + number // 5, f"twin-{number}", f"--apart=pair-{number}")
    fleet.serve(1)
    fleet.serve(2)
    await_uncounted(fleet, 0)
    fleet.lab.do("kill_host", hosts=[0])
    fleet.await_running(*((f"vm-{number}", 2 - number // 5) for number in range(6)))


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "hangs"])
def test_a_host_counts_only_while_its_service_runs(fleet, end):  # noqa: F811
    fleet.run(0, "vm")
    fleet.serve(1)
    await_uncounted(fleet, 0, 2)
    assert fleet.lab.run(1, "tenure", "restart").returncode == 0
    assert stay_down(fleet, "--lose=host-0") == {"host-0": {}}
    os.kill(fleet.services[1], end)
    await_uncounted(fleet, 0, 1, 2)
    assert "no host is left" in stay_down(fleet)["host-0"]["vm"]


def test_any_host_can_read_why_a_start_failed(cluster):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta, gamma = cluster.join("alpha", "beta", "gamma")
    config = cluster.folder / "ha.toml"
    config.write_text('[ha]\nstart = ["/bin/sh", "-c", "exit 7"]\n')
    alpha.hold("vm", "--wait", "30", "--definition", config)
    cluster.start(cluster.bin_dir / "tenure-ha", "--config", config, env=beta.environment)
    alpha.daemon.kill()

    def lost():
        with contextlib.closing(LostClient(gamma.socket)) as client:
            return str(client.ask_about(client.LIST))
    wait_until(lambda: "/bin/sh exited with 7" in lost(), "the reason", 120)


@pytest.mark.parametrize("words, said", [
    (["capacity", "--lose="], "lose"),
    (["capacity", "--lose", "a", "--lose", "b"], "--lose"),
    (["capacity", "rack"], "rack"),
    (["run", "vm", "--needs=gpu", "--", "true"], "--definition"),
    (["run", "vm", "--definition=/dev/null", "--needs=pool=", "--", "true"], "like gpu"),
    (["run", "vm", "--definition=/dev/null", "--needs=a=1,a=2", "--", "true"], "more than one"),
    (["run", "vm", "--definition=/dev/null", "--apart=web\r", "--", "true"], "control character")])
def test_bad_input_is_refused_before_any_daemon_is_asked(cluster, words, said):
    done = cluster.tenure(*words)
    assert done.returncode == 2 and said in done.stderr
