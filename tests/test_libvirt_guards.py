"""What a guest is refused, and the ways in which it might come to run with no lease."""

import subprocess
import sys
import threading

import pytest
from libvirtd_files import automatic, automatic_name, disk, disk_leases, lease, named
from sanlock_driver import Guest, Refused, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_libvirt_guests import (AUTOMATIC, adopt, driver, findings, image,  # noqa: F401
                                 libvirtd, run_that_starts)
from test_libvirt_images import UNMAPPED, filer, key, path  # noqa: F401
from test_libvirt_library import expect, library, library_path  # noqa: F401
from test_restart import kill_daemon, resume

# flake8: noqa: F811

COPY_STORAGE = 0x40
HELD = "held by host"


def network_disk(protocol, name, server="10.0.0.1", extra=""):
    return (f"<disk type='network'><source protocol='{protocol}' name='{name}'>"
            f"<host name='{server}'/></source><target dev='vda'/>{extra}</disk>")


def naming(folder):
    return f'[image_names]\n"{folder}" = "pool"'


def image_disks(host):
    return [held["image_disks"] for held in disk_leases(host)]


@pytest.mark.parametrize("job", ["start", "migration in"])
@pytest.mark.parametrize("mode", ["<driver cache='unsafe'/>",
                                  "<driver cache='writeback'/><shareable/>"])
def test_a_cache_mode_that_loses_writes_is_refused(filer, path, job, mode):
    assert "cache='none'" in filer.launch("vm", disk(path, mode), key("vm"), job=job).outcome
    filer.start("vm", disk("/local", mode), key("vm"))


@pytest.mark.parametrize("settings", ["", AUTOMATIC], ids=["explicit", "automatic"])
def test_a_guests_leases_name_the_array_that_it_is_seen_on(hosts, filer, driver, path, settings):
    filer.configure(driver=settings)
    asked = [resource("vm", "/tenure")] + [automatic(path)] * bool(settings)
    guest = driver(filer.start("vm", disk(path), UNMAPPED), *asked)
    for _ in range(2):
        guest.resume()
        eventually(lambda: image_disks(hosts[0]) == [[1]] * (len(asked) + 2))
        guest.pause()


def test_a_lease_names_the_array_of_each_of_its_guests_disks(hosts, libvirtd, path):
    libvirtd.mount(path.parent, "fuse", "no-identity")
    (path.parent / "second").touch()
    libvirtd.configure_tenure('[image_disks]\n"*/second" = [2]\n' + naming(path.parent))
    libvirtd.start("vm", disk(path), disk(path.parent / "second"), lease("vm"))
    eventually(lambda: hosts[0].status("guests/vm")["leases"][0].get("image_disks") == [0, 2])


def test_a_guest_does_not_start_where_nothing_shows_the_array(libvirtd, path):
    libvirtd.mount(path.parent, "gfs2")
    libvirtd.configure_tenure(naming(path.parent))
    assert "nothing shows which array" in libvirtd.launch("vm", disk(path), UNMAPPED).outcome
    libvirtd.start("vm", disk(path), lease("vm"))


def test_a_running_guest_keeps_its_last_lease(hosts, libvirtd, driver, path):
    qemu = libvirtd.start("vm", disk(path), lease("vm"), lease("spare"))
    guest = driver(qemu, resource("vm"), resource("spare"))
    guest.detach(guest.resources[1])
    qemu.devices.pop()
    qemu.save()
    with pytest.raises(Refused, match="the last lease"):
        guest.detach(guest.resources[0])
    assert not hosts[1].gets("guests/vm")


@pytest.mark.parametrize("name", ["libvirtd", "virtqemud", "virtstoraged"])
def test_doctor_objects_to_a_libvirtd_without_the_preload(cluster, hosts, libvirtd, name):
    libvirtd.install_hook()
    preload = cluster.bin_dir.parent / "libexec/tenure/tenure-libvirt-preload.so"
    load = "import ctypes, sys; ctypes.CDLL(sys.argv[1]); input()"
    for loaded, problems in ("libc.so.6", 1), (preload, 0):
        daemon = cluster.start(sys.executable, "-c", load, loaded, stdin=subprocess.PIPE)
        (libvirtd.root / f"run/{name}.pid").write_text(str(daemon.pid))
        eventually(lambda problems=problems: len(findings(hosts[0])) == problems)


@pytest.mark.parametrize("protocol, name, alias", [
    ("rbd", "pool/vm", "pool/vm"), ("iscsi", "iqn.a", "iqn.a/0"), ("nbd", "vm", "vm")])
def test_a_network_disk_has_one_writer_whatever_its_key_and_server(libvirtd, protocol, name, alias):
    libvirtd.start("first", network_disk(protocol, name), lease("first"))
    libvirtd.start("other", network_disk(protocol, "other/1"), lease("other"))
    for use in "", "<readonly/>":
        twin = network_disk(protocol, alias, "filer", use)
        assert HELD in libvirtd.launch("second", twin, lease("second")).outcome


def test_a_writable_network_disk_needs_the_operators_word_on_its_queue(libvirtd):
    libvirtd.configure_tenure("", queue="")
    outcome = libvirtd.launch("vm", network_disk("rbd", "pool/data"), lease("vm")).outcome
    assert "cannot be counted" in outcome and "set uncounted_queue" in outcome
    libvirtd.start("reader", network_disk("rbd", "pool/data", extra="<readonly/>"), lease("reader"))


def test_a_network_disk_that_is_unplugged_is_free(hosts, libvirtd, driver):
    libvirtd.install_hook()
    qemu = libvirtd.start("vm", lease("vm"), network_disk("rbd", "pool/data"))
    guest = driver(qemu, resource("vm"))
    eventually(lambda: len(disk_leases(hosts[0])) == 2)
    guest.detach()
    qemu.devices.pop()
    qemu.save()
    eventually(lambda: [held["name"] for held in disk_leases(hosts[0])] == ["guests/vm"])


@pytest.mark.parametrize("kind, mode", [("iscsi-direct", ""), ("iscsi", "mode='direct'")])
def test_a_volume_that_qemu_reaches_by_iscsi_is_a_network_disk(libvirtd, kind, mode):
    libvirtd.configure(driver=AUTOMATIC)
    libvirtd.add_pool("san", f"<pool type='{kind}'><source><device path='iqn.a'/></source></pool>")
    volume = ("<disk type='volume'><driver type='raw'/>"
              f"<source pool='san' volume='unit:0:0:1' {mode}/></disk>")
    assert "has no <lease>" in libvirtd.launch("vm", volume).outcome
    libvirtd.start("vm", volume, lease("vm"))
    assert HELD in libvirtd.launch("twin", network_disk("iscsi", "iqn.a/1"), lease("twin")).outcome


@pytest.mark.parametrize("mount", [("nfs4",), ("fuse", "no-identity")], ids=["nfs", "fuse"])
def test_a_migration_copies_only_to_images_that_nobody_has(filer, path, mount):
    def arrival(target):
        return filer.launch("copy", disk(target), key("vm"), job="migration in",
                            flags=COPY_STORAGE).outcome

    filer.mount(path.parent, *mount)
    if "no-identity" in mount:
        filer.configure(driver="require_lease_for_disks = 0")
    filer.start("vm", disk(path), key("vm"))
    assert HELD in arrival(path)
    assert arrival("/local") == "started"


def test_a_snapshot_releases_no_overlay(hosts, libvirtd, driver, tmp_path):
    overlay = tmp_path / "link to the overlay"
    libvirtd.configure(driver=AUTOMATIC)
    qemu = libvirtd.start("vm")
    qemu.save("paused", "snapshot")
    guest = driver(qemu)
    guest.attach(automatic(overlay), named(overlay))
    guest.detach(*guest.resources)
    assert not hosts[1].gets(automatic_name(overlay))


def test_a_lease_that_was_gained_in_a_pause_stops_a_migration(cluster, hosts, libvirtd, library):
    source = Guest(library, hosts[1].socket, cluster.start("sleep", "600"), [resource("vm")])
    source.resume()
    source.pause()
    source.attach(resource("gained"))
    expect(hosts[0], hosts[1], "gained")
    libvirtd.launch("vm", lease("vm"), lease("gained"), job="migration in", lock_state=source.state)
    assert "Resume the guest before" in libvirtd.hook("vm", "started").stderr


def test_a_transient_disk_that_qemu_opens_for_writing_is_not_shared(filer, path):
    filer.start("reader", disk(path, "<readonly/>"), key("reader"))
    assert "Failed to acquire" in filer.launch("vm", disk(path, "<transient/>"), key("vm")).outcome


@pytest.mark.parametrize("name", ["bob's", "R&D", '<"a">', "&amp;"])
def test_a_guest_is_seen_whatever_its_name(hosts, libvirtd, path, name):
    libvirtd.configure(locking=False)
    libvirtd.start(name, disk(path), lease("vm"))
    assert adopt(hosts[0]) == {name: "adopted"}


def test_tenure_run_keeps_its_lease_for_its_guest_under_the_lock_manager_too(hosts, libvirtd):
    """Another host may not have turned that on yet."""
    alpha, beta = hosts
    run, [qemu] = run_that_starts(alpha, libvirtd, ["vm"], "vm")
    assert 'waiting for guest "vm"' in run.stderr.readline()
    run.terminate()
    assert not beta.gets("vm", wait=WRONG_RELEASE_SHOWS)
    qemu.process.kill()
    assert beta.gets("vm", wait=PATIENCE)


@pytest.mark.parametrize("step", ["reboot", "leave", "dump", "snapshot", "panic"])
def test_a_call_that_would_cost_the_guest_waits_for_the_daemon(hosts, libvirtd, driver, step):
    alpha, beta = hosts
    qemu = libvirtd.start("vm", lease("vm"))
    guest = driver(qemu, resource("vm"))
    if step == "leave":
        qemu.save("paused", "migration out")
    if step in ("dump", "snapshot"):
        qemu.save("paused", step, reason=step)
    if step == "panic":
        qemu.save("crashed", reason="panicked")
    kill_daemon(alpha)
    restart = threading.Timer(1, resume, [alpha])
    restart.start()
    try:
        guest.pause() if step == "leave" else guest.resume()
    finally:
        restart.join()
    expect(beta, alpha, "vm", offered=step == "leave")


def test_a_ninth_lease_cannot_be_plugged_in(libvirtd, driver):
    keys = "abcdefgh"
    guest = driver(libvirtd.start("vm", *map(lease, keys)), *map(resource, keys))
    guest.resume()
    with pytest.raises(Refused, match="8 leases"):
        guest.attach(resource("ninth"))


def test_a_guest_whose_offers_were_used_up_resumes_only_on_the_operators_word(
        cluster, hosts, filer, driver, library, path):
    alpha, beta = hosts
    filer.configure(driver=AUTOMATIC)
    qemu = filer.start("vm", disk(path))
    guest = driver(qemu, automatic(path))
    guest.pause()
    qemu.save("paused", lock_state=guest.state)
    names = [word.split(b"=")[0].decode().split("/") for word in guest.state.split()[1:]]
    leases = [resource(name, "/image-disk-1", lockspace=lockspace) for lockspace, name in names]
    destination = Guest(library, beta.socket, cluster.start("sleep", "600"), leases, guest.state)
    destination.resume()
    destination.destroy()
    eventually(lambda: alpha.status()["leases"] == [])

    for step in guest.resume, lambda: guest.attach(automatic(path)):
        with pytest.raises(Refused, match="moved on"):
            step()
    assert "moved on" in adopt(alpha)["vm"]
    guest.attach(leases[0])
    guest.resources.pop()
    guest.resume()
    assert adopt(alpha) == {"vm": "already protected"}
