"""libvirtd tries an autostart only once, so that must outlast the wait of a host with no peer."""

import pytest
from libvirtd_files import Libvirtd, lease
from small_cluster import Host
from test_libvirt_library import library_path  # noqa: F401


class GaveUp(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=GaveUp, reason="R940: it waits only 2 minutes for the join")
def test_an_autostart_outlasts_a_first_join_on_long_timers(cluster, library_path):  # noqa: F811
    cluster.format("--ride-out", "150")
    [last_boot] = cluster.join("alpha")
    assert last_boot.tenure("leave").returncode == 0

    host = Host(cluster, "alpha")
    host.start_daemon()
    host.await_event("listening")
    outcome = Libvirtd(host, library_path).launch("vm", lease("vm")).outcome
    if "has just started" in outcome:
        raise GaveUp(outcome)
    assert outcome == "started"
