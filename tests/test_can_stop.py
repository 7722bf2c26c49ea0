"""`tenure disk can-stop`."""

import json
import signal
import subprocess

from small_cluster import Host, eventually
from stand_in_disk import Control
from test_cluster_health import NO_VERDICTS
from test_status import stop


def can_stop(host, disk):
    done = host.tenure("disk", "can-stop", str(disk), "--json")
    answer = json.loads(done.stdout or "{}")
    assert done.returncode == {True: 0, False: 1, None: 69}[answer.get("can_stop")], done.stderr
    return answer


def test_a_path_that_has_only_just_broken_is_noticed(cluster):
    cluster.format(*NO_VERDICTS)
    [beta] = cluster.join("beta")
    path = cluster.folder / "path"
    path.symlink_to(cluster.folder / "disk0")
    alpha = Host(cluster, "alpha")
    alpha.start_daemon(disks=[own := cluster.serve(path), *cluster.disks[1:]])
    eventually(lambda: alpha.event("voting") and can_stop(beta, 1).get("can_stop"))

    cluster.servers[own].send_signal(signal.SIGSTOP)
    assert not can_stop(beta, 1).get("can_stop")
    eventually(lambda: can_stop(beta, 2).get("would_reset") == ["alpha"])
    eventually(lambda: "alpha would be reset" in beta.tenure("disk", "can-stop", "1").stdout)

    eventually(lambda: can_stop(beta, 0).get("can_stop"))
    cluster.stop_disk(0)
    assert alpha.gets("a", wait=20) and beta.gets("b", wait=20)
    eventually(lambda: can_stop(beta, 1).items() >= {
        "would_reset": ["alpha", "beta"], "unfit_disks": [0]}.items())


def test_no_yes_is_given_without_every_hosts_word(cluster):
    cluster.format(*NO_VERDICTS)
    alpha, beta = cluster.join("alpha", "beta")
    done = beta.tenure("disk", "can-stop", "3")
    assert done.returncode == 2 and "the disks are 0 to 2" in done.stderr

    stop([alpha])
    assert not can_stop(beta, 0).get("can_stop")
    eventually(lambda: can_stop(beta, 0).get("silent") == ["alpha"])
    assert alpha.tenure("disk", "can-stop", "0").returncode == 69


def test_a_path_that_is_too_slow_for_another_host_is_noticed(cluster):
    cluster.format("--ride-out", "10")
    [beta] = cluster.join("beta")
    control = Control(cluster.folder / "control")
    path = cluster.start(cluster.bin_dir / "tenure-disk", cluster.folder / "disk0", "--size",
                         "256MiB", "--port", 0, "--control", control.path, "--no-sync",
                         stdout=subprocess.PIPE)
    alpha = Host(cluster, "alpha")
    alpha.start_daemon(disks=[path.stdout.readline().strip(), *cluster.disks[1:]])
    eventually(lambda: alpha.event("joined"))

    control.do("slow", id="slow", latency_ms=1000)
    eventually(lambda: can_stop(alpha, 1).get("unfit_disks") == [0])
    assert not any(can_stop(beta, 1).get("can_stop") for _ in range(20))


def test_grants_go_on_after_a_yes_that_follows_an_arrays_restart(cluster):
    cluster.format("--timers", "fast")
    alpha, dead = cluster.join("alpha", "dead")
    dead.hold("vm", "--image-disk", "0", "--definition", "/dev/null")
    stop([dead])
    eventually(lambda: any(host["late"] for host in alpha.status()["hosts"]))
    eventually(lambda: "vm" in alpha.tenure("lost").stdout)
    cluster.stop_disk(1)
    cluster.serve(cluster.folder / "disk1")
    eventually(lambda: can_stop(alpha, 2).get("can_stop"))

    cluster.stop_disk(2)
    done = alpha.tenure("run", "vm", "--image-disk", "0", "--wait", "5", "--", "true")
    assert done.returncode == 0, done.stderr
