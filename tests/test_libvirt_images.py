"""What Tenure does for guests' images on a file server. scripts/test-libvirt has block devices."""

import os
import signal
import threading

import pytest
from libvirtd_files import (QEMUS_USER, SQUASHED, Guard, automatic, automatic_name, disk,
                            disk_leases, lease, uuid_of)
from sanlock_driver import Refused
from small_cluster import PATIENCE, eventually
from test_libvirt_guests import AUTOMATIC, driver, findings, image, libvirtd  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401

READ_ONLY = "<readonly/>"
UNMAPPED = lease("vm").replace("/image-disk-0", "")


@pytest.fixture
def filer(libvirtd, image):  # noqa: F811
    """libvirtd, with the image on the server that has Tenure's disk 1."""
    libvirtd.mount(image.parent)
    libvirtd.configure_tenure('disks = ["/a", "nbd://10.0.0.1/b", "/c"]')
    return libvirtd


@pytest.fixture
def path(image):  # noqa: F811
    return image


def key(name):
    return lease(name).replace("image-disk-0", "image-disk-1")


def await_free(host, *keys):
    """A guest's shares go with its own lease, once the host's writes have ended."""
    names = [f"guests/{name}" for name in keys]
    eventually(lambda: all(seen["state"] == "free" for seen in host.status(*names)["leases"]))


def backed_by(base):
    return disk("/overlay", f"<backingStore><source file='{base}'/></backingStore>")


@pytest.mark.parametrize("settings", ["", AUTOMATIC], ids=["explicit", "automatic"])
def test_two_paths_and_two_keys_lead_to_one_lease(filer, path, settings):
    filer.configure(driver=settings)
    filer.start("first", disk(path), key("first"))
    refused = filer.launch("second", disk(path.resolve()), key("second")).outcome
    assert "held by host alpha" in refused and f'It guards "{path.resolve()}"' in refused


def test_a_writer_still_takes_the_lease_of_its_path(hosts, filer, path):
    filer.configure(driver=AUTOMATIC)
    hosts[1].hold(automatic_name(path))
    assert "held by host beta" in filer.launch("vm", disk(path)).outcome


@pytest.mark.parametrize("use", ["", READ_ONLY], ids=["writer", "reader"])
def test_an_images_lease_waits_for_its_own_array_alone(hosts, filer, path, use):
    filer.start("vm", disk(path, use), key("vm"))
    eventually(lambda: [held["image_disks"] for held in disk_leases(hosts[0])] == [[1]] * 3)


@pytest.mark.parametrize("use", [READ_ONLY, "<transient shareBacking='yes'/>", "backing"])
def test_readers_share_an_image_and_keep_a_writer_out(hosts, filer, path, use):
    device = backed_by(path) if use == "backing" else disk(path, use)
    readers = [filer.start(name, device, key(name)) for name in "ab"]
    assert "Failed to acquire lock" in filer.launch("writer", disk(path), key("writer")).outcome
    for reader in readers:
        reader.process.kill()
    await_free(hosts[0], "a", "b")
    filer.start("writer", disk(path), key("writer"))
    assert "Failed to acquire lock" in filer.launch("late", device, key("late")).outcome


def test_a_local_file_needs_no_share(hosts, libvirtd, path):  # noqa: F811
    libvirtd.configure(driver=AUTOMATIC)
    hosts[1].hold(automatic_name(path))
    libvirtd.start("vm", disk(path, READ_ONLY))


def test_an_arriving_guest_takes_what_the_driver_does_not(filer, driver, path):  # noqa: F811
    driver(filer.launch("vm", disk(path, READ_ONLY), job="migration in")).resume()
    assert "Failed to acquire lock" in filer.launch("writer", disk(path), key("writer")).outcome


def test_a_reader_that_is_refused_as_a_writer_keeps_its_shares(hosts, filer, driver,  # noqa: F811
                                                               path):
    filer.configure(driver=AUTOMATIC)
    other = filer.start("other", disk(path.resolve(), READ_ONLY), key("other"))
    guest = driver(filer.start("vm", backed_by(path)))
    with pytest.raises(Refused, match="It guards"):
        guest.attach(automatic(path))
    assert findings(hosts[0]) == []
    filer.start("third", disk(path, READ_ONLY), key("third")).process.kill()

    other.process.kill()
    await_free(hosts[0], "other", "third")
    guest.attach(automatic(path))
    assert "held by host" in filer.launch("late", disk(path.resolve(), READ_ONLY)).outcome


def test_a_guest_writes_only_to_an_array_that_its_leases_drain(hosts, filer, path):
    assert "on the array of Tenure's disk 1" in filer.launch("vm", disk(path), lease("vm")).outcome
    filer.configure_tenure('disks = ["/a", "nbd://10.0.0.2/b", "/c"]')
    assert "has none of the disks" in filer.launch("vm", disk(path), UNMAPPED).outcome
    filer.configure_tenure('[image_disks]\n"guests/*" = [1]')
    filer.start("vm", disk(path), UNMAPPED)
    assert findings(hosts[0], check="guest-arrays") == []

    filer.configure_tenure("")
    assert "has none of the disks" in findings(hosts[0], check="guest-arrays")[0]
    filer.configure_tenure("disks = [", queue="")
    assert "tenure.toml:1" in filer.launch("next", disk(path), UNMAPPED).outcome


class Save:
    """A guest, and a save of it that has begun."""

    def __init__(self, libvirtd, path, *devices):  # noqa: F811
        self._libvirtd = libvirtd
        self._devices = disk(path), key("vm"), *devices
        self.file = libvirtd.root / "vm.saved"
        self.qemu = libvirtd.start("vm", *self._devices)
        self.qemu.save("paused")
        self.guard = Guard(libvirtd.host, "save", "vm", xml=str(self.file))
        assert self.guard.refusal is None
        self.qemu.save("paused", "save")

    def write(self):
        self.file.write_text(f"LibvirtQemudSave <uuid>{uuid_of('vm')}</uuid>")

    def finish(self):
        self.write()
        return self.end()

    def end(self):
        self.qemu.process.kill()
        assert self._libvirtd.hook("vm", "stopped").returncode == 0
        self.guard.end()
        return self

    def restore(self, file=None):
        with open(file or self.file) as saved:
            qemu = self._libvirtd.launch("vm", *self._devices, incoming=saved.fileno())
        complaint = self._libvirtd.hook("vm", "started").stderr
        qemu.process.kill()
        self._libvirtd.hook("vm", "stopped")
        return qemu.outcome + complaint


@pytest.mark.parametrize("kind, change", [("nfs4", "start"), ("nfs4", "date"), ("cifs", "end")])
def test_a_save_is_restored_only_on_the_images_that_it_left(filer, path, kind, change):
    filer.mount(path.parent, kind)
    os.truncate(path, 300 << 20)
    os.utime(path, (1, 1))
    save = Save(filer, path).finish()
    assert save.restore() == "started"

    with open(path, "r+b") as file:
        file.seek(299 << 20 if change == "end" else 0)
        file.write(b"" if change == "date" else b"new")
    os.utime(path, (1, 2 if change == "date" else 1))
    for _ in range(2):
        assert "has changed since the guest was saved" in save.restore()
    assert filer.launch("vm", disk(path), key("vm")).outcome == "started"


def test_a_guest_that_is_saved_again_is_restored_on_its_newer_images(filer, path):
    Save(filer, path).finish()
    path.write_text("newer")
    save = Save(filer, path).finish()
    assert save.restore() == "started"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a file's owner")
def test_a_save_that_root_may_not_read_is_restored(filer, path):
    save = Save(filer, path).finish()
    os.chown(save.file, QEMUS_USER, QEMUS_USER)
    save.file.chmod(0o600)
    filer.launcher = SQUASHED
    assert save.restore() == "started"


def test_an_earlier_save_is_restored_only_on_the_operators_word(filer, path):
    save = Save(filer, path).finish()
    os.utime(save.file, (1, 1))
    assert "lacks the date of the guest's last save" in save.restore()
    (filer.root / "var/lib/tenure/saved-guests/vm.trusted").touch()
    assert save.restore() == "started"
    assert "lacks the date" in save.restore()


def test_a_copy_of_an_older_save_is_not_taken_for_the_one_that_follows_it(filer, path):
    save = Save(filer, path).finish()
    copied = save.file.stat().st_mtime_ns - 10**6
    os.utime(save.file, ns=(copied, copied))
    assert "lacks the date of the guest's last save" in save.restore()


def test_a_save_is_noted_though_its_guests_array_is_slow_to_drain(cluster, filer, path):
    array = cluster.servers[cluster.disks[1]]
    save = Save(filer, path)
    array.send_signal(signal.SIGSTOP)
    threading.Timer(8, array.send_signal, [signal.SIGCONT]).start()
    assert save.finish().restore() == "started"


def test_a_writer_waits_for_a_reader_that_has_ended_on_a_slow_array(cluster, filer, path):
    array = cluster.servers[cluster.disks[1]]
    reader = filer.start("reader", disk(path, READ_ONLY))
    array.send_signal(signal.SIGSTOP)
    reader.process.kill()
    threading.Timer(8, array.send_signal, [signal.SIGCONT]).start()
    filer.start("writer", disk(path), key("writer"))


def test_a_save_is_not_noted_once_another_host_has_had_the_lease(hosts, filer, path):
    save = Save(filer, path)
    save.guard.process.send_signal(signal.SIGSTOP)
    save.write()
    save.qemu.process.kill()
    assert hosts[1].gets("guests/vm", wait=PATIENCE)
    save.guard.process.send_signal(signal.SIGCONT)
    save.end()
    assert "has no note" in save.restore()


def test_a_save_that_wrote_nothing_does_not_renew_an_older_one(filer, path):
    Save(filer, path).finish()
    path.write_text("newer")
    assert "has changed since the guest was saved" in Save(filer, path).end().restore()


def test_a_restore_whose_file_was_not_found_is_stopped_before_it_runs(filer, path):
    save = Save(filer, path).finish()
    assert save.restore() == "started"
    assert "restored from was not found" in save.restore(os.devnull)


def test_a_guest_that_lacks_a_lease_is_not_saved(filer, path):
    qemu = filer.start("vm", disk(path), key("vm"))
    qemu.devices.append(key("added"))
    qemu.save()
    assert 'lacks lease "guests/added"' in Guard(filer.host, "managedsave", "vm").refusal


def test_a_restore_that_the_library_has_not_checked_is_stopped(filer, path):
    """As after an upgrade, until libvirtd restarts."""
    save = Save(filer, path).finish()
    (filer.root / "run/libvirtd.pid").write_text(str(os.getpid()))
    filer.configure(locking=False)
    with open(save.file) as saved:
        filer.launch("vm", disk(path), key("vm"), incoming=saved.fileno())
    filer.configure()
    stopped = filer.hook("vm", "started")
    assert stopped.returncode == 1 and "restart libvirtd" in stopped.stderr
