"""A migration skips its drain checks only if the source shows that no write can still land."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from libvirtd_files import Guard, Libvirtd, disk, guest_lease, lease
from sanlock_driver import Guest, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, Host, eventually
from test_libvirt_guards import network_disk
from test_libvirt_handovers import image_array_stalled
from test_libvirt_library import library, library_path  # noqa: F401

# flake8: noqa: F811

DIRECT = "<driver type='raw' cache='none'/>"
LEASES = "guests/vm", guest_lease("vm")


class NfsHost(Host):
    """Its made-up /proc shows `folder` as a mount of array 0's."""

    def __init__(self, cluster, name, library_path, folder):
        super().__init__(cluster, name)
        self.libvirtd = Libvirtd(self, library_path)
        self.libvirtd.mount(folder)
        self.libvirtd.configure_tenure(f'[image_disks]\n"{folder}/*" = [0]\n"rbd://*" = [0]\n')
        self.start_daemon(under=["env", f"TENURE_LIBVIRT_ROOT={self.libvirtd.root}"])


class Migration:
    def __init__(self, cluster, library, library_path, folder):
        cluster.format()
        self.alpha, self.beta = (NfsHost(cluster, name, library_path, folder)
                                 for name in ("alpha", "beta"))
        eventually(lambda: self.alpha.event("voting") and self.beta.event("voting"))
        self._library = library
        self.image, self.other_image = folder / "vm", folder / "other"
        for image in self.image, self.other_image:
            image.write_bytes(bytes(512))

    def start(self, *more_devices):
        self._devices = lease("vm"), disk(self.image, DIRECT), *more_devices
        self.qemu = self.alpha.libvirtd.start("vm", *self._devices)
        self.source = self._driver(self.alpha, self.qemu)
        self.qemu.toggle(self.image)
        self.qemu.lock(self.image)
        self.count_errors(0)

    def count_errors(self, errors):
        pid = self.qemu.process.pid
        [number] = (link.name for link in Path(f"/proc/{pid}/fd").iterdir()
                    if link.resolve() == self.image)
        mount = re.search(r"mnt_id:\s+(\d+)", Path(f"/proc/{pid}/fdinfo/{number}").read_text())[1]
        process = self.alpha.libvirtd.root / f"proc/{pid}"
        process.mkdir(exist_ok=True)
        (process / "mountinfo").write_text(f"{mount} 28 0:45 / /vms rw - nfs4 filer:/vms rw\n")
        (process / "mountstats").write_text(
            "device filer:/vms mounted on /vms with fstype nfs4\n"
            f"\txprt:\ttcp 740 1 1 0 0 9 9 0 9 0 2\n\tWRITE: 9 9 0 41 12 1 5 7 {errors}\n")

    def begin(self):
        call = Guard(self.alpha, "leave", "vm")
        assert call.refusal is None
        call.end()
        return self.source.migration_state()

    def destination(self, state, job="migration in"):
        qemu = self.beta.libvirtd.launch("vm", *self._devices, job="migration in", lock_state=state)
        qemu.save("paused", job, state)
        return self._driver(self.beta, qemu, state)

    def offered(self):
        return [seen["offered"] for seen in self.beta.status(*LEASES)["leases"]]

    def expect_no_offer(self):
        time.sleep(WRONG_RELEASE_SHOWS)
        assert not any(self.offered())

    def _driver(self, host, qemu, state=None):
        return RootedGuest(host, self._library, host.socket, qemu.process, [resource("vm")], state)


class RootedGuest(Guest):
    def __init__(self, host, *rest):
        super().__init__(*rest)
        self._root = host.libvirtd.root

    def _call(self, *words):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("TENURE_LIBVIRT_ROOT", str(self._root))
            return super()._call(*words)


@pytest.fixture
def move(cluster, library, library_path, tmp_path_factory):
    return Migration(cluster, library, library_path, tmp_path_factory.mktemp("vms"))


def test_a_guest_whose_qemu_has_let_go_moves_with_no_drain(cluster, move):
    move.start()
    move.count_errors(3)  # The drain at the migration's start ends those.
    destination = move.destination(move.begin())
    with image_array_stalled(cluster):
        move.source.pause()
        move.expect_no_offer()
        move.qemu.unlock(move.image)
        destination.resume()


def test_it_must_let_go_of_its_shareable_disks_too(cluster, move):
    move.start(disk(move.other_image, DIRECT + "<shareable/>"))
    move.qemu.toggle(move.other_image)
    move.qemu.lock(move.other_image)
    destination = move.destination(move.begin())
    with image_array_stalled(cluster):
        move.source.pause()
        move.qemu.unlock(move.image)
        move.expect_no_offer()
        move.qemu.unlock(move.other_image)
        destination.resume()


@pytest.mark.parametrize("doubt", ["its last write fails", "QEMU dies", "QEMU closes the image",
                                   "QEMU never locked it", "a network disk", "a plug",
                                   "NFS shows the lock as another kind"])
def test_any_doubt_makes_the_source_drain(cluster, move, doubt):
    on_rbd = network_disk("rbd", "pool/data")
    move.start(*[on_rbd] * (doubt == "a network disk"))
    if doubt == "QEMU never locked it":
        move.qemu.unlock(move.image)
    move.begin()
    if doubt == "NFS shows the lock as another kind":
        move.qemu.lock(move.image, "F_SETLK")
    if doubt == "a plug":
        assert Guard(move.alpha, "plug", "vm", xml=on_rbd).refusal is None
    with image_array_stalled(cluster):
        move.source.pause()
        if doubt == "its last write fails":
            move.count_errors(1)
        if doubt == "QEMU dies":
            move.source.destroy()
        elif doubt == "QEMU closes the image":
            move.qemu.toggle(move.image)
        else:
            move.qemu.unlock(move.image)
        move.expect_no_offer()


def test_a_guest_that_arrived_paused_drains_after_a_clean_offer_too(cluster, move):
    """The offer may be that of an earlier migration, and a block job may have written since."""
    move.start()
    destination = move.destination(move.begin(), job="none")
    with ThreadPoolExecutor() as pool:
        with image_array_stalled(cluster):
            move.source.pause()
            move.qemu.unlock(move.image)
            eventually(lambda: all(move.offered()))
            resumed = pool.submit(destination.resume)
            eventually(lambda: not any(move.offered()))
            time.sleep(WRONG_RELEASE_SHOWS)
            assert not resumed.done()
        resumed.result(PATIENCE)
