"""A guest's start waits for a reader that has ended, while the kernel still has writes."""

import threading

from libvirtd_files import disk
from small_cluster import eventually
from test_late_writes import WRITERS, image, kill_writer, turn  # noqa: F401
from test_libvirt_guests import libvirtd  # noqa: F401
from test_libvirt_images import READ_ONLY, key
from test_libvirt_library import library_path  # noqa: F401
from test_users import needs_root

pytestmark = needs_root


def test_a_writer_waits_for_a_reader_whose_host_is_still_writing(
        cluster, hosts, libvirtd, image):  # noqa: F811
    shared = cluster.folder / "filer/vm"
    shared.parent.mkdir()
    shared.touch()
    libvirtd.mount(shared.parent)
    libvirtd.configure_tenure('disks = ["/a", "nbd://10.0.0.1/b", "/c"]')
    reader = libvirtd.start("reader", disk(shared, READ_ONLY))
    kill_writer(hosts[0], [*WRITERS["cache"], image.path])
    eventually(image.asked)
    reader.process.kill()
    threading.Timer(10, image.resume).start()
    libvirtd.start("writer", disk(shared), key("writer"))
