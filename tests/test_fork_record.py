"""The kernel records each holder's descendants, whatever they shed and whatever others copy."""

import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from small_cluster import PATIENCE, eventually
from test_escapes import DROP_MARK, needs_cgroups, scope  # noqa: F401
from test_strangers import AS_A_STRANGER, stranger
from test_users import needs_root, paused

# flake8: noqa: F811

pytestmark = [needs_root, needs_cgroups]


def escape_to(scope):
    """An orphan with no socket, mark or cgroup of its holder's."""
    return (f"{DROP_MARK}; import os, signal; os.closerange(3, 1000)\n"
            "if os.fork(): os._exit(0)\n"
            f"with open('{scope}/cgroup.procs', 'w') as cgroup: cgroup.write('0')\n"
            "print(os.getpid(), flush=True); signal.pause()")


def start_holder(python, host, *command):
    """After a line, a thread that is older than its connection runs the command."""
    holder = python(host, """
        os.execv(sys.executable, [sys.executable, "-uc", *sys.argv[1:]])
        """, "import subprocess, sys, tenure, threading\n"
             "threading.Thread(target=lambda: input() or subprocess.run(sys.argv[1:])).start()\n"
             "client = tenure.Client(); lease = client.acquire('vm', image_disks=[], wait=60)\n"
             "print(); threading.Event().wait()", *command)
    assert holder.stdout.readline()
    return holder


def start_descendant(cluster, holder):
    print(file=holder.stdin, flush=True)
    return cluster.adopt(holder.stdout.readline())


def check_kept_by(descendant, hosts):
    eventually(lambda: f"process {descendant} keeps" in hosts[0].log() or hosts[1].gets("vm"))
    assert not hosts[1].gets("vm")
    os.kill(descendant, signal.SIGKILL)
    assert hosts[1].gets("vm", wait=PATIENCE)


@pytest.mark.parametrize("case", ["plain", "no daemon", "nested"])
def test_a_descendant_with_no_socket_mark_or_cgroup_keeps_the_lease(cluster, hosts, python, scope,
                                                                    case):
    inner = "import tenure; client = tenure.Client(); lease = client.acquire('inner'); "
    holder = start_holder(python, hosts[0], sys.executable, "-c",
                          (inner if case == "nested" else "") + escape_to(scope))
    if case == "no daemon":
        hosts[0].daemon.kill()
        hosts[0].daemon.wait()
    descendant = start_descendant(cluster, holder)
    holder.kill()
    if case == "no daemon":
        hosts[0].start_daemon()
    check_kept_by(descendant, hosts)


def test_so_does_another_users_orphan_from_before_the_daemon_saw_its_holder(cluster, hosts, python):
    with paused(hosts[0].daemon):
        holder = python(hosts[0], """
            import subprocess
            subprocess.run(sys.argv[1:])
            print()
            lease = client.acquire("vm", image_disks=[], wait=60)
            print(); input()
            """, *AS_A_STRANGER, "sh", "-c", "sleep 600 & echo $!")
        orphan = cluster.adopt(holder.stdout.readline())
        assert holder.stdout.readline()
    assert holder.stdout.readline()
    assert hosts[0].tenure("restart").returncode == 0
    holder.kill()
    check_kept_by(orphan, hosts)


def copy_mark(cluster, holder):
    stranger(cluster, "import resource, signal\n"
                      f"resource.setrlimit(10, {resource.prlimit(holder.pid, 10)})\n"
                      "print(); signal.pause()")


def is_freed_by_the_death_of(holder, hosts):
    holder.kill()
    eventually(lambda: "keeps its leases held" in hosts[0].log() or hosts[1].gets("vm"))
    return hosts[1].gets("vm")


def test_a_copied_mark_counts_for_nothing_after_a_restart_either(cluster, hosts, python):
    holder = python(hosts[0], 'lease = client.acquire("vm", image_disks=[]); print(); input()')
    assert holder.stdout.readline()
    copy_mark(cluster, holder)
    assert hosts[0].tenure("restart").returncode == 0
    assert is_freed_by_the_death_of(holder, hosts)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="R141")
def test_nor_does_one_that_is_copied_before_the_daemon_sees_a_holder_that_has_forked(cluster, hosts,
                                                                                     python):
    with paused(hosts[0].daemon):
        holder = python(hosts[0], """
            os.system("echo")
            lease = client.acquire("vm", image_disks=[], wait=60)
            print(); input()
            """)
        assert holder.stdout.readline()
        copy_mark(cluster, holder)
    assert holder.stdout.readline()
    if not is_freed_by_the_death_of(holder, hosts):
        pytest.fail("the stranger keeps the lease")


def test_a_holder_that_cannot_be_tagged_is_refused(cluster, hosts):
    """Each mark stands for a holder that the next descends from."""
    code = """import resource, sys
from small_cluster import RawClient
low, high = resource.getrlimit(10)
low, high = (1 << 33, 1 << 33 | 1 << 30) if high < 0 else (low, high)
clients = []
for depth in range(1, 17):
    resource.setrlimit(10, (low + depth, high))
    clients.append(client := RawClient(sys.argv[1]))
    client.send("acquire", 1, [[str(depth), []]], 60 * 10**6)
    print(client.receive())"""
    answers = subprocess.check_output([sys.executable, "-c", code, hosts[0].socket], text=True,
                                      cwd=Path(__file__).parent).splitlines()
    assert "decisions" in answers[0] and "descends from 15 other holders" in answers[-1]
