"""Guests whose leases change under them: in a pause, a commit or a snapshot."""

import hashlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from libvirtd_files import Guard, Libvirtd, automatic, disk, disk_leases, lease
from sanlock_driver import Guest, Refused, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_libvirt_guards import network_disk
from test_libvirt_guests import AUTOMATIC, driver, findings, image, libvirtd  # noqa: F401
from test_libvirt_handovers import image_array_stalled, is_offered
from test_libvirt_images import READ_ONLY, await_free, backed_by, filer, key, path  # noqa: F401
from test_libvirt_library import expect, library, library_path  # noqa: F401


@pytest.mark.parametrize("first", ["migration", "pause"])
def test_a_guest_that_runs_on_an_open_offer_drains_before_its_next(
        cluster, hosts, libvirtd, driver, first):  # noqa: F811
    """QEMU has resumed by itself, so libvirt has not asked for the lease."""
    alpha, beta = hosts
    guest = driver(libvirtd.start("vm", lease("vm")), resource("vm"))
    guest.pause()
    stale = guest.state
    expect(beta, alpha, "vm", offered=True)
    with image_array_stalled(cluster):
        sent = guest.migration_state() if first == "migration" else None
        guest.pause()
        assert guest.state != stale and sent in (None, guest.state)
        time.sleep(WRONG_RELEASE_SHOWS)
        assert not is_offered(beta)
    eventually(lambda: is_offered(beta))


def test_a_disk_that_is_plugged_in_again_in_a_pause_needs_no_offer(
        hosts, libvirtd, driver):  # noqa: F811
    qemu = libvirtd.start("vm", lease("vm"), lease("data"))
    guest = driver(qemu, resource("vm"), resource("data"))
    guest.pause()
    qemu.save("paused", lock_state=guest.state)
    expect(hosts[1], hosts[0], "data", "vm", offered=True)
    guest.detach(guest.resources[1])
    guest.resources.append(resource("data"))
    guest.resume()
    expect(hosts[1], hosts[0], "data", "vm")


def outcome_of(call, *arguments):
    try:
        return call(*arguments)
    except Refused as refusal:
        return str(refusal)


@pytest.mark.parametrize("change", ["commit", "snapshot"])
def test_no_writer_comes_between_a_guests_share_and_its_exclusive_lease(
        hosts, filer, driver, path, change):  # noqa: F811
    """The writer is already waiting for the image, by another path."""
    filer.configure(driver=AUTOMATIC)
    qemu = filer.start("vm", backed_by(path) if change == "commit" else disk(path))
    guest = driver(qemu, automatic(path))
    if change == "snapshot":
        qemu.toggle(f"{path} rb")
        qemu.save(job="snapshot")
    step = guest.attach if change == "commit" else guest.detach
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(filer.launch, "writer", disk(path.resolve()), key("writer"))
        time.sleep(1)
        outcome_of(step, guest.resources[0])
        assert "Failed to acquire lock" in writer.result().outcome
    qemu.devices = [disk(path, READ_ONLY)]
    qemu.save()
    assert findings(hosts[0]) == []


def test_nor_does_one_start_in_the_moment_when_only_the_gate_is_held(
        hosts, filer, path):  # noqa: F811
    first = filer.start("first", disk(path), key("first"))
    images = [held["name"] for held in disk_leases(hosts[0]) if "__IMAGES__" in held["name"]]
    first.process.kill()
    await_free(hosts[0], "first")
    hosts[1].hold(*(f"{name}-gate" for name in images), "--wait", str(PATIENCE))
    assert "held by host beta" in filer.launch("writer", disk(path), key("writer")).outcome


def test_a_commit_does_not_move_a_guests_writes_to_an_array_that_nothing_drains(
        filer, driver, path):  # noqa: F811
    filer.configure(driver=AUTOMATIC)
    filer.configure_tenure('disks = ["/a", "nbd://10.0.0.2/b", "/c"]')
    guest = driver(filer.start("vm", backed_by(path)))
    with pytest.raises(Refused, match="has none of the disks"):
        guest.attach(automatic(path))


def test_the_base_of_a_commit_has_its_guests_name(filer, driver, path):  # noqa: F811
    filer.configure(driver=AUTOMATIC)
    driver(filer.start("vm", backed_by(path))).attach(automatic(path))
    assert str(path) in filer.host.tenure("status", "--guest", "vm").stdout


def test_an_arriving_reader_outwaits_a_writer_that_tries_to_start(hosts, libvirtd):  # noqa: F811
    """The writer's request is the earlier, and lasts longer than a start waits."""
    alpha, beta = hosts
    share = "__LIBVIRT__IMAGES__/" + hashlib.md5(b"rbd://pool/base").hexdigest()
    beta.hold("--shared", share)
    writer = alpha.start_tenure("run", share, "--wait", "forever", "--", "true")
    eventually(lambda: alpha.tenure("run", "--shared", share, "--", "true").returncode == 75)
    base = network_disk("rbd", "pool/base", extra=READ_ONLY)
    libvirtd.launch("vm", base, job="migration in", lock_state=f"tenure1 {share}=shared".encode())
    threading.Timer(8, writer.kill).start()
    assert libvirtd.hook("vm", "started").stderr == ""
    eventually(lambda: [held["name"] for held in alpha.status()["leases"]] == [share])


def test_a_guest_that_has_just_arrived_gets_no_share_of_what_it_writes(
        hosts, libvirtd, library, library_path):  # noqa: F811
    data = network_disk("rbd", "pool/data")
    qemu = Libvirtd(hosts[1], library_path).start("vm", lease("vm"), data)
    source = Guest(library, hosts[1].socket, qemu.process, [resource("vm")])
    state = source.migration_state()
    arrived = libvirtd.launch("vm", lease("vm"), data, job="migration in", lock_state=state)
    assert libvirtd.hook("vm", "started").returncode == 0
    arrived.save("paused", lock_state=state)
    with ThreadPoolExecutor() as threads:
        plug = threads.submit(Guard, hosts[0], "plug", "vm",
                              xml=network_disk("rbd", "pool/data", extra=READ_ONLY))
        time.sleep(WRONG_RELEASE_SHOWS)
        source.pause()
    plug.result().end()
    eventually(lambda: findings(hosts[0]) == [])


def test_no_guest_resumes_with_only_a_share_of_what_it_writes(libvirtd, driver):  # noqa: F811
    qemu = libvirtd.start("vm", lease("vm"), network_disk("rbd", "pool/data", extra=READ_ONLY))
    guest = driver(qemu, resource("vm"))
    guest.pause()
    qemu.devices[1] = network_disk("rbd", "pool/data")
    qemu.save("paused", lock_state=guest.state)
    with pytest.raises(Refused, match="held shared"):
        guest.resume()
