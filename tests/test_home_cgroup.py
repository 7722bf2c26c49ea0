"""The harness itself: another test's mount keeps no lease that pytest's own process holds."""

import contextlib
import subprocess

import home_cgroup
from small_cluster import PATIENCE, RawClient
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
        assert client.receive()[3][0][2] is None and home_cgroup.is_away()
        [beta] = cluster.join("beta")
        assert beta.gets("other", PATIENCE)
        subprocess.run(mount, check=True, preexec_fn=home_cgroup.go_home)
        client.send("release", 2, ["vm"], True)
        assert beta.gets("vm", PATIENCE)
