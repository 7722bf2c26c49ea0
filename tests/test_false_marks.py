"""Any user can give a process any mark."""

import os
import resource
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from small_cluster import PATIENCE, eventually
from test_escapes import needs_cgroups, scope  # noqa: F401
from test_strangers import AS_A_STRANGER, kill, stranger
from test_users import ALICE, GROUP, join, needs_root

pytestmark = needs_root

BYSTANDER = """
import os, resource, sys
resource.setrlimit(10, (1 << 40, (1 << 40) + 1000))
os.setuid(int(sys.argv[1]))
print()
sys.stdin.read()
"""

HOLDER = f"""
import os, resource, sys, time
from small_cluster import RawClient
os.setgroups([]); os.setgid({GROUP}); os.setuid({ALICE})
resource.setrlimit(10, (int(sys.argv[2]), int(sys.argv[3])))
client = RawClient(sys.argv[1]); print(client.acquire("own")); time.sleep(600)
"""


@pytest.mark.parametrize("mark, victim", [((1 << 32, 1 << 62), ALICE),
                                          ((1 << 40, (1 << 40) + 1000), 0)], ids=["wide", "copied"])
def test_a_false_mark_gets_nobody_elses_process_killed(cluster, mark, victim):
    """The daemon has a PID namespace of its own, so that it can kill only this test's processes."""
    cluster.format("--renew", "1", "--fence", "10")
    host = join(cluster, "alpha", ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"])
    daemon = Path(f"/proc/{host.daemon.pid}/task/{host.daemon.pid}/children").read_text().strip()

    def start(*words):
        process = cluster.start("nsenter", "--target", daemon, "--pid", "--mount",
                                f"--wd={Path(__file__).parent}", *words, env=host.environment,
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdout.readline()
        return process

    bystander = start(sys.executable, "-uc", BYSTANDER, victim)
    holder = start(sys.executable, "-uc", HOLDER, host.socket, *mark)
    for disk in cluster.disks[:2]:
        cluster.servers[disk].send_signal(signal.SIGSTOP)
    holder.wait(PATIENCE)
    eventually(lambda: host.event("expired"))
    with pytest.raises(subprocess.TimeoutExpired):
        bystander.wait(2)


@needs_cgroups
def test_a_descendant_that_looks_just_like_a_stranger_keeps_the_lease(
        cluster, hosts, python, scope):  # noqa: F811
    """A login gives it another user, session and cgroup."""
    login = ["sh", "-c", f'echo $$ >{scope}/cgroup.procs && exec "$@"', "-", "setsid",
             *AS_A_STRANGER, "sh", "-c", "echo $$; exec sleep 600"]
    holder = python(hosts[0], """
        import subprocess
        lease = client.acquire("vm", image_disks=[])
        subprocess.run(sys.argv[1:])
        """, *login)
    descendant = cluster.adopt(holder.stdout.readline())
    holder.kill()
    eventually(lambda: "keeps its leases held" in hosts[0].log() or hosts[1].gets("vm"))
    assert not hosts[1].gets("vm")
    os.kill(descendant, signal.SIGKILL)
    assert hosts[1].gets("vm", wait=PATIENCE)


def test_a_copied_mark_keeps_no_dead_holders_lease(cluster, hosts):
    holder = hosts[0].hold("vm", "--image-disk", "none")
    low, high = resource.prlimit(holder.pid, 10)
    stranger(cluster, f"import resource, signal; resource.setrlimit(10, ({low}, {high}))\n"
                      "print(); signal.pause()")
    kill(holder)
    eventually(lambda: "keeps its leases held" in hosts[0].log() or hosts[1].gets("vm"))
    assert hosts[1].gets("vm")
