"""A process that waits for an image which it has open would keep the lease from ending."""

import os
import subprocess
from pathlib import Path

import pytest
from small_cluster import PATIENCE, eventually
from test_image_paths import hosts, pool  # noqa: F401
from test_image_writers import host_with_a_device, start_worker  # noqa: F401
from test_restart import crash_and_resume
from test_users import needs_root, paused

# flake8: noqa: F811

STOP = Path(__file__).parents[1] / "packaging/systemd/stop-daemon"
WAIT = """
    file = open(sys.argv[1], "r+b")
    try:
        {call}
        print("granted")
    except tenure.Error as error:
        print(type(error).__name__, error)
    """
CALLS = ["client.acquire(image=sys.argv[1], wait=60)",
         "client.acquire_all(['other', tenure.Request(image=sys.argv[1])], wait=60)"]


def expect_refusal(python, host, image, call):
    holder = host.hold("--image", image)
    waiter = python(host, WAIT.format(call=call), image)
    answer = waiter.stdout.readline()
    assert answer.startswith("Refused") and f'process {waiter.pid} waits for "{image}"' in answer
    holder.stdin.close()
    assert host.tenure("run", "--image", image, "--wait", "60", "--", "true").returncode == 0


@pytest.mark.parametrize("call", CALLS, ids=["one", "all"])
def test_a_waiter_that_has_its_file_open_is_refused_by_name(hosts, pool, python, call):
    expect_refusal(python, hosts[0], pool / "old", call)


@needs_root
def test_so_is_one_that_has_its_device_open(host_with_a_device, python):
    expect_refusal(python, *host_with_a_device, CALLS[0])


@pytest.mark.parametrize("connection", ["client", "tenure.Client()"])
def test_a_thread_may_wait_while_another_has_the_lease_and_the_image(hosts, pool, python,
                                                                     connection):
    program = python(hosts[0], f"""
        def wait():
            {connection}.acquire(image=sys.argv[1], wait=60)
            print("granted")

        lease = client.acquire(image=sys.argv[1], wait=60)
        with open(sys.argv[1], "r+b"):
            threading.Thread(target=wait).start()
            time.sleep(3)  # The daemon looks every second.
        lease.release()
        """, pool / "old")
    assert program.stdout.readline() == "granted\n"


@pytest.mark.parametrize("is_shared", [True, False])
def test_a_name_that_is_a_path_is_an_image_only_on_shared_storage(cluster, hosts, pool, python,
                                                                  is_shared):
    """Users of flock open their lock file first."""
    (path := pool / "old" if is_shared else cluster.folder / "lock").touch()
    hosts[0].hold(path)
    waiter = python(hosts[0], WAIT.format(call="client.acquire(sys.argv[1], wait=10)"), path)
    assert waiter.stdout.readline().startswith("Refused" if is_shared else "Timeout")


def test_a_release_that_is_outlived_is_answered_after_a_crash(cluster, hosts, pool, python):
    """The other lease's drain keeps the call open until then."""
    program = python(hosts[0], """
        leases = client.acquire_all([tenure.Request(image=sys.argv[1], image_disks=[0]),
                                     tenure.Request("other", image_disks=[2])], wait=60)
        image = open(sys.argv[1], "r+b")
        print(); input()
        leases.release(aborted=True)
        print("released"); input()
        """, pool / "old")
    assert program.stdout.readline()
    with paused(cluster.servers[cluster.disks[2]]):
        print(file=program.stdin, flush=True)
        eventually(lambda: "keeps its image open" in hosts[0].log())
        crash_and_resume(hosts[0])
    assert program.stdout.readline() == "released\n"


@pytest.mark.parametrize("opener", ["process", pytest.param("loop device", marks=needs_root)])
def test_a_shutdown_ends_what_has_an_ended_holders_image_open(cluster, hosts, pool, opener):
    alpha, image = hosts[0], pool / "old"
    (systemctl := cluster.folder / "systemctl").write_text("#!/bin/sh\necho stopping\n")
    systemctl.chmod(0o755)
    os.truncate(image, 1 << 20)
    holder = alpha.hold("--image", image)
    try:
        if opener == "process":
            start_worker(cluster, image)
        else:
            subprocess.run(["losetup", "--find", image], check=True)
        holder.stdin.close()
        eventually(lambda: "keeps its image open" in alpha.log())
        cluster.start(STOP, cluster.bin_dir / "tenure", "0",
                      env={**alpha.environment, "MAINPID": str(alpha.daemon.pid),
                           "PATH": f"{cluster.folder}:{os.environ['PATH']}"})
        assert alpha.daemon.wait(PATIENCE) == 0
    finally:
        subprocess.run(f"losetup -nO NAME -j {image} | xargs -r losetup -d", shell=True)
