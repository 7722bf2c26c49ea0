"""A qcow2 image or a VMDK can keep its data in another file, which only its header names."""

import os
import struct
import subprocess

import pytest
from libvirtd_files import QEMUS_USER, SQUASHED, Guard, disk, lease, named
from sanlock_driver import Refused
from test_libvirt_guards import network_disk
from test_libvirt_guests import (AUTOMATIC, UNKNOWN_VOLUME, driver, findings, image,  # noqa: F401
                                 libvirtd)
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


def test_a_backup_does_not_overwrite_a_data_file_in_use(filer, driver, path):
    filer.start("owner", disk(path), key("owner"))
    guest = driver(filer.start("vm", key("vm")))
    with pytest.raises(Refused, match=REMEDY):
        guest.attach(named(with_data_in(path, path.with_name("target"))))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a file's owner")
def test_a_header_that_root_may_not_read_is_read_as_its_owner(hosts, filer, path):
    filer.start("vm", key("vm"))
    for data, is_refused in (path, True), ("/local/data", False):
        with open(with_data_in(data, path.with_name("top"))) as top:
            os.fchown(top.fileno(), QEMUS_USER, QEMUS_USER)
            os.fchmod(top.fileno(), 0o600)
            # Its owner could not pass through the test's folders. Nor may it look at another
            # user's descriptors, as those of a restore's helper.
            for process in "self", os.getpid():
                xml = disk(f"/proc/{process}/fd/{top.fileno()}", QCOW2)
                plug = Guard(hosts[0], "plug", "vm", xml=xml, launcher=SQUASHED,
                             pass_fds=[top.fileno()])
                assert REMEDY in plug.refusal if is_refused else plug.refusal is None
                plug.process.communicate()


def test_a_header_that_cannot_be_read_is_refused(hosts, filer, path):
    filer.configure(driver=AUTOMATIC)
    filer.install_qemu_img("echo access denied >&2; exit 1")
    filer.start("vm", key("vm"))
    alone = QCOW2 + "<backingStore/>"
    for xml, why in ((disk(path.parent, alone), "Is a directory"),
                     (network_disk("rbd", "pool/data", extra=alone), "access denied"),
                     (UNKNOWN_VOLUME.replace("<driver type='raw'/>", alone), "only libvirtd")):
        for refusal in (filer.launch("new", xml, lease("new")).outcome,
                        Guard(hosts[0], "plug", "vm", xml=xml).refusal):
            assert "header cannot be read" in refusal and why in refusal


@pytest.mark.parametrize("source, url", [
    ("'nbd' name='a b'><host name='::1' port='1'/>", "nbd://[::1]:1/a%20b"),
    ("'nbd' name='/a'><host name='a'/>", "nbd://a//a"),
    ("'nbd'><host transport='unix' socket='/a&amp;b'/>", "nbd+unix:///?socket=/a%26b"),
    ("'iscsi' name='iqn.a:b'><host name='a'/>", "iscsi://a/iqn.a:b/0"),
    ("'http' name='/a' query='b=c'><host name='a'/>", "http://a/a?b=c"),
    ("'rbd' name='a/b'><host name='a' port='1'/><host name='b'/><snapshot name='c'/>",
     r"rbd:a/b@c:mon_host=a\:1")], ids=["nbd", "slash", "socket", "iscsi", "http", "rbd"])
def test_a_network_disks_header_is_read_by_qemu_img(filer, path, source, url):
    top, words = with_data_in(path, path.with_name("top")), path.with_name("words")
    filer.install_qemu_img(f"printf '%s\\n' \"$@\" >{words}; cat {top}")
    xml = f"<disk type='network'><source protocol={source}</source>{QCOW2}<backingStore/></disk>"
    assert REMEDY in filer.launch("vm", xml, lease("vm")).outcome
    assert f"if={url}" in words.read_text().splitlines()


def test_only_a_target_that_is_reused_keeps_its_header(hosts, filer, path):
    filer.install_qemu_img(f"cat {with_data_in(path, path.with_name('top'))}")
    filer.start("vm", key("vm"))
    target = network_disk("rbd", "pool/data")
    snapshot = f"<domainsnapshot><disks>{target}</disks></domainsnapshot>"
    for new, reused, xml in ("copy", "reuse", target), ("overlay", "snapshot", snapshot):
        assert REMEDY in Guard(hosts[0], reused, "vm", xml=xml).refusal
        Guard(hosts[0], new, "vm", xml=xml).end()


def test_a_guest_that_runs_with_a_data_file_is_not_called_protected(hosts, filer, path):
    filer.configure(locking=False)
    filer.start("vm", disk(with_data_in(path, path.with_name("top")), QCOW2), key("vm"))
    filer.configure()
    adopted = hosts[0].tenure("adopt")
    assert adopted.returncode == 1 and REMEDY in adopted.stdout
    assert not hosts[1].gets("guests/vm")
    assert REMEDY in findings(hosts[0], check="guest-images")[0]


def test_a_vmdks_extent_is_a_data_file(hosts, filer, path):
    top, vmdk = path.with_name("top"), "<driver type='vmdk'/><backingStore/>"
    filer.start("vm", key("vm"))
    descriptor = b'createType="vmfs"\nRW 1 VMFS "/local/a b"\n RW 1 VMFS "%s"\n'
    for header in descriptor % path.name.encode(), b"KDMV" + bytes(16):
        top.write_bytes(header)
        assert REMEDY in filer.launch("new", disk(top, vmdk), key("new")).outcome
        assert REMEDY in Guard(hosts[0], "plug", "vm", xml=disk(top, vmdk)).refusal
    for name, header in (("local", descriptor % b"/local/c"),
                         ("sparse", b"KDMV" + bytes(8) + b"\1" + bytes(7) + descriptor % b"a")):
        path.with_name(name).write_bytes(header)
        filer.start(name, disk(path.with_name(name), vmdk), key(name))


@pytest.mark.parametrize("source, why", [
    ("file='{}'><slices><slice type='storage' offset='512' size='512'/></slices>", "<slice>"),
    ("protocol='iscsi' name='iqn.a/1'><initiator><iqn name='iqn.b'/></initiator>", "<initiator>"),
    ("pool='direct' volume='unit:0:0:1'>", "<initiator>")], ids=["slice", "initiator", "pool"])
def test_no_other_header_is_taken_for_the_one_that_qemu_reads(hosts, filer, path, source, why):
    filer.install_qemu_img("echo the header of another LUN")
    filer.add_pool("direct", "<pool type='iscsi-direct'><source><device path='iqn.a'/>"
                             "<initiator><iqn name='iqn.b'/></initiator></source></pool>")
    path.write_bytes(bytes(512) + with_data_in(path.with_name("data"), path).read_bytes())
    filer.start("vm", key("vm"))
    xml = f"<disk><source {source.format(path)}</source>{QCOW2}<backingStore/></disk>"
    assert why in filer.launch("new", xml, key("new")).outcome
    assert why in Guard(hosts[0], "plug", "vm", xml=xml).refusal
    filer.start("raw", xml.replace("qcow2", "raw"), key("raw"))


def test_an_nbd_server_that_takes_one_connection_is_named_as_the_cause(filer, path):
    filer.install_qemu_img(f"mkdir {path.with_name('connected')}")
    xml = network_disk("nbd", "vm", extra=QCOW2 + "<backingStore/>")
    assert "--persistent" in filer.launch("vm", xml, key("vm")).outcome
