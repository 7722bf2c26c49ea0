"""The harness itself: another test's mount keeps no lease that pytest's own process holds."""

import contextlib
import subprocess

from small_cluster import PATIENCE, RawClient, is_a_holder, leave_holders_cgroup
from test_ended_guests import mount  # noqa: F401
from test_escapes import needs_cgroups
from test_users import needs_root

# flake8: noqa: F811


@needs_root
@needs_cgroups
def test_a_daemon_that_a_holder_starts_opens_no_device_in_its_name(cluster, mount):
    cluster.format()
    [alpha] = cluster.join("alpha")
    with contextlib.closing(RawClient(alpha.socket)) as client:
        client.ask(1, ["vm"], wait=PATIENCE)
        assert client.receive()[3][0][2] is None and is_a_holder()
        [beta] = cluster.join("beta")
        assert beta.gets("other", PATIENCE)
        subprocess.run(mount, check=True, preexec_fn=leave_holders_cgroup)
        client.send("release", 2, ["vm"], True)
        assert beta.gets("vm", PATIENCE)
