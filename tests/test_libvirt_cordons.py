"""A cordon refuses a guest's work before its first irreversible step, and never after."""

import pytest
from libvirtd_files import Guard, disk, lease
from sanlock_driver import Guest, resource
from small_cluster import eventually
from test_libvirt_guests import driver, holder_of, image, libvirtd  # noqa: F401
from test_libvirt_images import Save, filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_writes import snapshot

# flake8: noqa: F811


def cordon(host, verb="cordon"):
    host.tenure(verb, host.name).check_returncode()


def test_a_migration_is_refused_as_it_begins(libvirtd):
    cordon(libvirtd.host)
    libvirtd.launch("vm", lease("vm"), job="migration in")
    refused = libvirtd.hook("vm", "started")
    assert refused.returncode == 1 and "is cordoned" in refused.stderr


@pytest.mark.parametrize("paused", [False, True], ids=["running", "paused"])
def test_a_migration_that_has_begun_arrives(cluster, hosts, libvirtd, library, driver, paused):
    source = Guest(library, hosts[1].socket, cluster.start("sleep", "600"), [resource("vm")])
    source.resume()
    state = source.migration_state()
    qemu = libvirtd.launch("vm", lease("vm"), job="migration in", lock_state=state)
    assert libvirtd.hook("vm", "started").returncode == 0
    cordon(hosts[0])
    source.pause()
    if paused:
        qemu.save("paused", lock_state=state)
    else:
        driver(qemu, resource("vm"), state=state).resume()
    eventually(lambda: holder_of(hosts[0], "guests/vm") == "alpha")


def test_a_guest_that_has_a_share_is_saved_and_restored(filer, path):
    base = path.with_name("base")
    base.touch()
    save = Save(filer, path, disk(base, "<readonly/>"))
    cordon(filer.host)
    save.finish()
    cordon(filer.host, "uncordon")
    assert save.restore() == "started"


def test_a_revert_is_refused_while_the_guest_still_runs(filer, path):
    filer.start("vm", disk(path), key("vm"))
    cordon(filer.host)
    running = snapshot(disk(path), key("vm"), state="running")
    assert "is cordoned" in (Guard(filer.host, "revert", "vm", xml=running).refusal or "")
