"""libvirtd tries an autostart only once, so that must outlast the wait of a host with no peer."""

from libvirtd_files import Libvirtd, lease
from small_cluster import Host
from test_libvirt_library import library_path  # noqa: F401


def test_an_autostart_outlasts_a_first_join_on_long_timers(cluster, library_path):  # noqa: F811
    cluster.format("--ride-out", "150")
    [last_boot] = cluster.join("alpha")
    assert last_boot.tenure("leave").returncode == 0

    host = Host(cluster, "alpha")
    host.start_daemon()
    host.await_event("listening")
    outcome = Libvirtd(host, library_path).launch("vm", lease("vm")).outcome
    assert outcome == "started"
