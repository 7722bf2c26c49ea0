"""What becomes of a libvirt guest that ends with a mark: `tenure park`'s, or that of an arrival."""

import json
import os

import pytest
from libvirtd_files import Guard, guest_lease
from sanlock_driver import Guest as Driver
from small_cluster import eventually
from test_libvirt_arrivals import migration  # noqa: F401
from test_libvirt_definitions import vm  # noqa: F401
from test_libvirt_guests import libvirtd  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401

# flake8: noqa: F811


def state_on(host):
    guests = json.loads(host.tenure("guests", "--json").stdout)["guests"]
    return guests[0]["state"] if guests else None


def serve(libvirtd):
    """Runs tenure-ha. Returns the file to which its virsh adds each start, all of which fail."""
    host, starts = libvirtd.host, libvirtd.root / "starts"
    virsh = libvirtd.root / "bin/virsh"
    virsh.parent.mkdir()
    virsh.write_text(f"#!/bin/sh\ncat >>{starts}\nexit 1\n")
    virsh.chmod(0o755)
    starts.touch()
    host.cluster.start(host.cluster.bin_dir / "tenure-ha", "--config", "/dev/null",
                       env={**host.environment, "PATH": f"{virsh.parent}:{os.environ['PATH']}"})
    eventually(lambda: host.name not in
               json.loads(host.tenure("capacity", "--json").stdout)["uncounted_hosts"])
    return starts


def tell_of_end(libvirtd, reason):
    log = libvirtd.root / "var/log/libvirt/qemu/vm.log"
    log.parent.mkdir(parents=True)
    log.write_text(f"now: shutting down, reason={reason}\n")
    assert libvirtd.hook("vm", "stopped").returncode == 0


@pytest.fixture
def starts(migration, monkeypatch):
    """The guest has just been handed over to a host that runs tenure-ha."""
    starts = serve(migration.destination)
    migration.prepare()
    migration.switch(monkeypatch)
    return starts


def await_free(host):
    eventually(lambda: host.status(guest_lease("vm"))["leases"][0]["state"] == "free")


@pytest.mark.parametrize("reason", ["daemon", "crashed"])
def test_one_that_libvirt_ends_as_it_arrives_is_rescued_there(migration, starts, reason):
    """K732. Its lease is never free meanwhile, and a start that fails is made again."""
    migration.qemu.process.kill()
    eventually(lambda: state_on(migration.alpha) == "parked")
    assert migration.alpha.tenure("run", guest_lease("vm"), "--", "true").returncode != 0
    assert starts.read_text() == ""
    tell_of_end(migration.destination, reason)
    eventually(lambda: starts.read_text().count("<rescue") >= 2)


@pytest.mark.parametrize("hook_is_late", [False, True])
def test_one_that_is_stopped_on_purpose_as_it_arrives_is_not(migration, starts, hook_is_late):
    """K731."""
    if not hook_is_late:
        tell_of_end(migration.destination, "destroyed")
    migration.qemu.process.kill()
    if hook_is_late:
        eventually(lambda: state_on(migration.alpha) == "parked")
        tell_of_end(migration.destination, "shutdown")
    await_free(migration.alpha)
    assert starts.read_text() == ""


def test_nor_is_one_that_crashes_once_its_disks_may_have_changed(migration, starts):
    migration.qemu.save()
    assert Guard(migration.beta, "change", "vm", xml="disks ").refusal is None
    migration.qemu.process.kill()
    tell_of_end(migration.destination, "crashed")
    await_free(migration.alpha)
    assert starts.read_text() == ""


@pytest.mark.xfail(strict=True, reason="A313", raises=pytest.fail.Exception)
def test_a_destination_that_gives_no_mark_does_not_lose_it(migration, monkeypatch):
    """A host with no tenure-ha does what one of release 0.5.0 does."""
    migration.prepare()
    migration.switch(monkeypatch)
    migration.qemu.process.kill()
    tell_of_end(migration.destination, "crashed")
    if eventually(lambda: {None: "gone", "parked": "kept", "down": "kept"}.get(
            state_on(migration.beta))) == "gone":
        pytest.fail("it is in no list")


@pytest.fixture
def marked(vm):
    """It does not hear its power button."""
    serve(vm.libvirtd)
    assert "is parked once it does" in vm.host.tenure("park", "vm", "--timeout=1").stdout
    return vm


def test_one_that_is_being_parked_does_not_migrate(marked):
    """K735. The mark would stay behind."""
    assert "being parked" in Guard(marked.host, "leave", "vm").refusal
    assert marked.host.tenure("lost", "--forget", guest_lease("vm")).returncode == 0
    assert Guard(marked.host, "leave", "vm").refusal is None


def test_it_is_parked_though_it_is_paused_before_it_stops(marked, library):
    """K779."""
    marked.qemu.save("paused")
    Driver(library, marked.host.socket, marked.qemu.process, []).pause()
    eventually(lambda: marked.host.status(guest_lease("vm"))["leases"][0]["offered"])
    marked.qemu.process.kill()
    tell_of_end(marked.libvirtd, "destroyed")
    eventually(lambda: state_on(marked.host) == "parked")
