"""A qcow2 image can keep its data in another file, which only its header names."""

import struct

import pytest
from libvirtd_files import Guard, disk, named
from sanlock_driver import Refused
from test_libvirt_guests import driver, image, libvirtd  # noqa: F401
from test_libvirt_images import backed_by, filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_overwrites import QCOW2
from test_libvirt_preload import overlay_of

# flake8: noqa: F811

REMEDY = "qemu-img convert"


def with_data_in(data, made):
    name = str(data).encode()
    made.write_bytes(struct.pack(">4sI64xQ20xI4sI", b"QFI\xfb", 3, 4, 104, b"DATA", len(name))
                     + name + bytes(16))
    return made


def test_no_guest_starts_with_a_data_file_that_other_hosts_reach(filer, path):
    top = with_data_in(path, path.with_name("top"))
    as_base = backed_by(top).replace("<backingStore>", "<backingStore><format type='qcow2'/>")
    for name, xml in ("top", disk(top, QCOW2)), ("base", as_base):
        assert REMEDY in filer.launch(name, xml, key(name)).outcome
    filer.start("raw", disk(top, "<driver type='raw'/>"), key("raw"))


def test_nor_does_it_gain_one(hosts, filer, path):
    filer.start("vm", key("vm"))
    top = with_data_in(path, path.with_name("top"))
    for kind, xml in (("plug", disk(top, QCOW2 + "<backingStore/>")), ("reuse", disk(top)),
                      ("plug", disk(overlay_of(top, "above", "qcow2"), QCOW2)),
                      ("snapshot", f"<domainsnapshot><disks>{disk(top)}</disks></domainsnapshot>")):
        assert REMEDY in (Guard(hosts[0], kind, "vm", xml=xml).refusal or "")


def test_a_local_data_file_is_allowed_by_its_full_path(filer, path):
    relative = with_data_in("data", path.with_name("relative"))
    assert REMEDY in filer.launch("relative", disk(relative, QCOW2), key("relative")).outcome
    filer.start("vm", disk(with_data_in("/local/data", path), QCOW2), key("vm"))


@pytest.mark.xfail(strict=True, reason="V30", raises=pytest.fail.Exception)
def test_a_backup_does_not_overwrite_a_data_file_in_use(filer, driver, path):
    filer.start("owner", disk(path), key("owner"))
    guest = driver(filer.start("vm", key("vm")))
    with pytest.raises(Refused):
        guest.attach(named(with_data_in(path, path.with_name("target"))))
