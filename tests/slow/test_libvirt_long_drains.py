"""Guests on a cluster whose drain checks last longer than the library's usual waits."""

import pytest
from sanlock_driver import Refused, resource
from small_cluster import eventually
from test_libvirt_clean_offers import move  # noqa: F401
from test_libvirt_handovers import image_array_stalled
from test_libvirt_library import launch, library, library_path, start  # noqa: F401


@pytest.mark.parametrize("then", ["migrates", "ends first", "resumes and migrates"])
def test_a_handover_outlasts_a_long_drain(cluster, start, launch, then):  # noqa: F811
    cluster.format("--drain", "60" if then == "migrates" else "35")
    alpha, beta = cluster.join("alpha", "beta")
    source = start(alpha, resource("vm"))
    if then == "resumes and migrates":
        source.pause()
        source.resume()
    source.pause()
    if then == "ends first":
        source.destroy()
    launch(beta, resource("vm"), state=source.state).resume()
    assert not alpha.gets("guests/vm")
    if then != "ends first":
        with pytest.raises(Refused, match="moved on"):
            source.resume()


def test_a_guest_runs_somewhere_after_its_destinations_check_was_too_slow(
        cluster, move):  # noqa: F811
    move.start()
    destination = move.destination(move.source.migration_state())
    move.source.pause()
    eventually(lambda: all(move.offered()))
    with image_array_stalled(cluster), pytest.raises(Refused):
        destination.resume()
    destination.destroy()
    move.source.resume()
