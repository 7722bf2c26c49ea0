"""The program that takes leases for libvirtd's own calls. scripts/test-libvirt has the calls."""

import struct

import pytest
from libvirtd_files import Guard, disk, lease
from test_libvirt_guards import network_disk
from test_libvirt_guests import image, libvirtd  # noqa: F401
from test_libvirt_images import READ_ONLY, filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401

HELD = "held by host alpha"


@pytest.mark.parametrize("protocol, name, volume", [
    ("rbd", "pool/vm", "pool/vm"), ("gluster", "bricks/vm", "gluster://server/bricks/vm"),
    ("iscsi", "iqn.a-b/1", "ip-10.0.0.1:3260-iscsi-iqn.a-b-lun-1")])
def test_a_volume_in_use_is_not_rewritten(hosts, libvirtd, protocol, name, volume):  # noqa: F811
    libvirtd.start("vm", network_disk(protocol, name), lease("vm"))
    assert HELD in Guard(hosts[0], "volume", volume).refusal


def test_no_guest_starts_on_a_volume_while_it_is_rewritten(hosts, filer, path):  # noqa: F811
    guard = Guard(hosts[0], "volume", path)
    assert guard.refusal is None
    assert HELD in filer.launch("vm", disk(path), key("vm")).outcome
    guard.end()
    filer.start("vm", disk(path), key("vm"))


def overlay_of(base, name, kind):
    """Only what a qcow2 header says of its backing file."""
    made = base.with_name(name)
    made.write_bytes(struct.pack(">4sIQI80xI II8s8x", b"QFI\xfb", 3, 128, len(base.name), 104,
                                 0xe2792aca, len(kind), kind.encode()) + base.name.encode())
    return made


@pytest.mark.parametrize("use", ["read-only", "medium", "base"])
def test_a_plug_of_an_image_that_another_guest_writes_is_refused(hosts, filer, path,  # noqa: F811
                                                                 use):
    filer.start("owner", disk(path), key("owner"))
    filer.start("vm", key("vm"))
    top = overlay_of(overlay_of(path, "middle", "raw"), "top", "qcow2")
    xml = {"read-only": disk(path, READ_ONLY),
           "medium": disk(path).replace("<disk", "<disk device='cdrom'"),
           "base": disk(top, "<driver type='qcow2'/>")}[use]
    assert f'It guards "{path}"' in Guard(hosts[0], "plug", "vm", xml=xml).refusal
    guard = Guard(hosts[0], "plug", "vm", xml=disk(top, "<driver type='raw'/>"))
    assert guard.refusal is None


@pytest.mark.parametrize("outcome", ["plugged", "failed", "libvirtd died"])
def test_a_plugs_leases_go_only_if_it_has_failed(hosts, filer, path, outcome):  # noqa: F811
    qemu = filer.start("vm", key("vm"))
    guard = Guard(hosts[0], "plug", "vm", xml=disk(path))
    if outcome == "plugged":
        qemu.devices.append(disk(path))
        qemu.save()
    guard.end("" if outcome == "libvirtd died" else "\0")
    rival = filer.launch("rival", disk(path), key("rival")).outcome
    assert rival == "started" if outcome == "failed" else HELD in rival


def test_a_pull_is_only_for_a_disk_that_the_guest_writes(hosts, filer, path):  # noqa: F811
    filer.start("vm", key("vm"), disk("/own"), disk(path, READ_ONLY).replace("vda", "vdb"))
    for name in "vdb", str(path):
        assert "a pull writes its disk" in (Guard(hosts[0], "pull", "vm", xml=name).refusal or "")
    for name in "vda", "/own":
        Guard(hosts[0], "pull", "vm", xml=name).end()
