"""`Proxy`, as a manager other than libvirt uses it."""

import os
import signal
import subprocess

import pytest
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS


@pytest.mark.parametrize("manager", ["plain", "client"])
@pytest.mark.parametrize("guest", ["kill -STOP $$; sleep 600 & echo $!",
                                   "sleep 600 & kill -STOP $$; echo $!"], ids=["later", "earlier"])
def test_a_proxied_guests_lease_lasts_as_long_as_its_own_descendants(cluster, hosts, manager,
                                                                     guest):
    program = cluster.start(cluster.bin_dir.parent / "tests/proxy_manager", manager, "sh", "-c",
                            guest, env=hosts[0].environment, stdout=subprocess.PIPE)
    child = cluster.adopt(program.stdout.readline())
    assert not hosts[1].gets("vm", wait=2 * WRONG_RELEASE_SHOWS)
    os.kill(child, signal.SIGKILL)
    assert hosts[1].gets("vm", wait=PATIENCE)
    assert program.poll() is None
