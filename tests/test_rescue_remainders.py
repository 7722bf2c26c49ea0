"""Open bugs that the fixes of rescues have left."""

import time

import pytest
from libvirtd_files import Libvirtd, guest_lease
from small_cluster import eventually
from test_ha_room import DEFAULT_POOL, is_started
from test_libvirt_library import library_path  # noqa: F401
from test_rescues import START, Start
from test_users import needs_root

# flake8: noqa: F811

LEASE = guest_lease("vm")


class Shown(Exception):
    """The bug itself, and no failure of the set-up."""


@needs_root
@pytest.mark.xfail(strict=True, raises=Shown, reason="R447")
def test_huge_pages_are_no_room_for_an_unseen_guest_that_used_none(cluster):
    if is_started(cluster, DEFAULT_POOL):
        raise Shown


@pytest.mark.xfail(strict=True, raises=Shown, reason="T966")
def test_a_qemu_that_ends_as_a_new_daemon_settles_it_frees_its_lease(cluster, tmp_path,
                                                                     library_path):
    start = Start(cluster, tmp_path, LEASE, START.replace("[ -e go ]", "[ -e up ] && exit"))
    host, log = start.host, tmp_path / "log"
    qemu = Libvirtd(host, library_path).start("vm").process
    host.daemon.kill()
    host.daemon.wait()
    start.succeed()
    restarted = time.monotonic()
    host.start_daemon()
    # The new daemon holds a request to settle for 2 s, and nothing shows that one has come.
    time.sleep(max(0, restarted + 1.5 - time.monotonic()))
    qemu.kill()
    qemu.wait()
    is_late = time.monotonic() > restarted + 1.6
    eventually(lambda: "failed to start" in log.read_text() or "started " in log.read_text())
    if is_late or "failed to start" in log.read_text():
        pytest.skip("the machine was too slow to end QEMU during the request")
    deadline = time.monotonic() + 8
    while host.status(LEASE)["leases"][0]["state"] != "free":
        if time.monotonic() > deadline:
            raise Shown
        time.sleep(0.5)
