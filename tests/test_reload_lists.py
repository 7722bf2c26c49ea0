"""A reload is vetted by the same rules for a list of disks as a start."""

import pytest

from test_restart_hazards import configured  # noqa: F401
from test_votes import command


@pytest.mark.parametrize("third, reason", [(None, "1, 3 or 5 disks, not 2"), (0, "listed twice")])
def test_a_reload_with_a_list_that_no_daemon_starts_with_is_refused(
        cluster, configured, third, reason):  # noqa: F811
    configured.configure(disks=[*cluster.disks[:2], "-" if third is None else cluster.disks[third]])
    done = configured.tenure("restart")
    assert done.returncode != 0 and reason in done.stderr + configured.log(), done.stderr
    assert configured.daemon.poll() is None


def test_a_reload_with_a_new_disk_in_the_wrong_place_is_refused(cluster, configured):  # noqa: F811
    new = cluster.add_disk("new")
    assert command(configured, "replace", "1", new)[0] == 0
    configured.configure(disks=[*cluster.disks[:2], new])
    done = configured.tenure("restart")
    assert done.returncode != 0 and "listed twice" in done.stderr + configured.log(), done.stderr
