"""A guest's start waits for a reader that has ended, while the kernel still has writes."""

import threading

from libvirtd_files import Libvirtd, disk
from small_cluster import eventually
from test_late_writes import WRITERS, image, kill_writer, turn  # noqa: F401
from test_libvirt_guests import libvirtd  # noqa: F401
from test_libvirt_images import READ_ONLY, key
from test_libvirt_library import library_path  # noqa: F401
from test_users import needs_root

pytestmark = needs_root


def end_a_reader(cluster, image, libvirtd, *others):  # noqa: F811
    """Returns the file that it read. Its host cannot sync until the image resumes."""
    shared = cluster.folder / "filer/vm"
    shared.parent.mkdir()
    shared.touch()
    for host in libvirtd, *others:
        host.mount(shared.parent)
        host.configure_tenure('disks = ["/a", "nbd://10.0.0.1/b", "/c"]')
    reader = libvirtd.start("reader", disk(shared, READ_ONLY))
    kill_writer(libvirtd.host, [*WRITERS["cache"], image.path])
    eventually(image.asked)
    reader.process.kill()
    return shared


def test_a_writer_waits_for_a_reader_whose_host_is_still_writing(
        cluster, libvirtd, image):  # noqa: F811
    shared = end_a_reader(cluster, image, libvirtd)
    threading.Timer(10, image.resume).start()
    libvirtd.start("writer", disk(shared), key("writer"))


def test_so_does_a_writer_on_another_host(
        cluster, hosts, libvirtd, library_path, image):  # noqa: F811
    other = Libvirtd(hosts[1], library_path)
    shared = end_a_reader(cluster, image, libvirtd, other)
    recovery = threading.Timer(25, image.resume)
    recovery.start()
    try:
        other.start("writer", disk(shared), key("writer"))
    finally:
        recovery.cancel()
        image.resume()
