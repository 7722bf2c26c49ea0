"""A guest's definition on the disks follows its changes. virsh is a stand-in here."""

import contextlib
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from libvirtd_files import Guard, Libvirtd, LostClient, as_domain, definitions_at, guest_lease
from small_cluster import WRONG_RELEASE_SHOWS, eventually
from test_libvirt_guests import libvirtd  # noqa: F401
from test_libvirt_library import library_path  # noqa: F401
from test_restart import crash_and_resume

# flake8: noqa: F811

DRIVE = "<disk device='cdrom'><target dev='sda'/><readonly/></disk>"


def published_on(host):
    """The definition of vm, or nothing."""
    with contextlib.closing(LostClient(host.socket)) as client:
        reply = client.ask_about(client.READ, guest_lease("vm"))
    return "".join(re.findall("<domain.*</domain>", str(reply))).replace("\\'", "'")


class Guest:
    def __init__(self, libvirtd):
        self.libvirtd, self.host = libvirtd, libvirtd.host
        self._xml = libvirtd.root / "vm.xml"
        virsh = libvirtd.root / "usr/bin/virsh"
        virsh.parent.mkdir(parents=True)
        virsh.write_text(f"#!/bin/sh\ncat {self._xml}\n")
        virsh.chmod(0o755)
        self.becomes("first")
        self.qemu = libvirtd.start("vm", DRIVE)
        assert libvirtd.hook("vm", "started").returncode == 0
        self.await_published("first")

    def becomes(self, title, options="", name="vm", devices=""):
        self._xml.write_text(f"<domain><name>{name}</name><title>{title}</title><metadata>"
                             f"<ha xmlns='urn:tenure:ha:1' {options}/></metadata>"
                             f"{as_domain([devices])}</domain>")

    def change(self, call):
        guard = Guard(self.host, "change", "vm", xml=call)
        assert guard.refusal is None
        return guard

    def state(self):
        return definitions_at(self.host.socket).get("vm")

    def await_published(self, title):
        eventually(lambda: f"<title>{title}<" in published_on(self.host))

    def expect_to_stay_changing(self):
        time.sleep(WRONG_RELEASE_SHOWS)
        assert self.state() == "changing"


@pytest.fixture
def vm(libvirtd):
    return Guest(libvirtd)


def test_it_is_changing_from_before_the_first_call_until_after_the_last(vm):
    one = vm.change("disks ")
    assert vm.state() == "changing"
    other = vm.change(f"plug {DRIVE}")
    one.end()
    crash_and_resume(vm.host)
    vm.expect_to_stay_changing()
    vm.becomes("second")
    other.end()
    vm.await_published("second")


def test_the_mark_of_a_revert_goes_though_the_guest_stays_paused(vm):
    revert = vm.change("disks ")
    vm.qemu.save("paused", reason="from snapshot")
    revert.end()
    eventually(lambda: vm.state() is None)
    vm.qemu.save()
    vm.await_published("first")


def test_a_call_that_libvirtd_never_finished_keeps_it_so(vm):
    vm.change("disks ").end("")
    assert vm.libvirtd.hook("vm", "reconnect").returncode == 0
    vm.change("settings ").end()
    vm.expect_to_stay_changing()


def test_so_does_an_unplug_until_the_disk_has_gone(vm):
    vm.change(f"unplug {DRIVE}").end("failed\0")
    vm.await_published("first")
    vm.change(f"unplug {DRIVE}").end()
    vm.expect_to_stay_changing()
    vm.becomes("second")
    vm.qemu.devices.clear()
    vm.qemu.save()
    vm.await_published("second")


def test_a_change_is_marked_though_the_lock_manager_has_been_turned_off(vm):
    vm.libvirtd.configure(locking=False)
    call = vm.change("disks ")
    assert vm.state() == "changing"
    call.end()
    vm.expect_to_stay_changing()


def test_it_is_changing_for_as_long_as_libvirtd_lacks_the_preloaded_library(vm):
    pid_file = vm.libvirtd.root / "run/libvirtd.pid"
    pid_file.write_text(str(os.getpid()))
    assert vm.libvirtd.hook("vm", "reconnect").returncode == 0
    eventually(lambda: vm.state() == "changing")
    pid_file.unlink()
    vm.becomes("second")
    assert vm.libvirtd.hook("vm", "reconnect").returncode == 0
    vm.await_published("second")


def test_a_device_with_no_storage_needs_no_mark(vm):
    call = vm.change("plug <interface/>")
    assert vm.state() == "ready"
    vm.becomes("second")
    call.end()
    vm.await_published("second")


@pytest.mark.parametrize("options", ["restart='no'", "restart='never'", "priority='high'",
                                     "needs='pool='", "apart='web '"])
def test_metadata_that_forbids_a_restart_or_is_malformed_leaves_no_definition(vm, options):
    vm.becomes("second", options)
    vm.change("settings ").end()
    eventually(lambda: vm.state() is None)


def test_needs_and_a_group_in_its_metadata_are_among_its_facts(vm):
    vm.becomes("second", "needs='pool=gold, gpu' apart='web &amp; mail'")
    vm.change("settings ").end()
    vm.await_published("second")
    with contextlib.closing(LostClient(vm.host.socket)) as client:
        [guest] = client.ask_about(client.LIST_GUESTS)[2][0]
    assert guest[7][6:8] == ["gpu,pool=gold", "web & mail"]


@pytest.mark.parametrize("reason, left", [("destroyed", None), ("saved", None), ("failed", "ready")])
def test_only_an_end_on_purpose_takes_it_off_before_the_lease_ends(vm, reason, left):
    log = vm.libvirtd.root / "var/log/libvirt/qemu/vm.log"
    log.parent.mkdir(parents=True)
    log.write_text(f"2027-01-08 12:00:00.000+0000: shutting down, reason={reason}\n")
    assert vm.libvirtd.hook("vm", "stopped").returncode == 0
    assert vm.state() == left


def test_a_guest_that_came_paused_has_none_until_it_runs(vm):
    qemu = vm.libvirtd.launch("other", DRIVE)
    qemu.save("paused")
    vm.becomes("paused", name="other")
    assert vm.libvirtd.hook("other", "started").returncode == 0
    time.sleep(WRONG_RELEASE_SHOWS)
    assert "other" not in definitions_at(vm.host.socket)
    qemu.save()
    eventually(lambda: definitions_at(vm.host.socket).get("other") == "ready")


def test_it_has_a_transient_disks_base_in_the_place_of_its_overlay(vm):
    vm.becomes("second", devices="<disk type='file'><driver type='qcow2'/><transient/>"
               "<source file='/base.TRANSIENT-vm'/><backingStore type='file'><format type='raw'/>"
               "<source file='/base'/><backingStore/></backingStore></disk>")
    vm.change("settings ").end()
    vm.await_published("second")
    with contextlib.closing(LostClient(vm.host.socket)) as client:
        assert ('<driver type="raw"/><transient/><source file="/base"/><backingStore/></disk>'
                in str(client.ask_about(client.READ, guest_lease("vm"))))


def test_the_tag_of_a_rescue_is_removed_though_libvirtd_fails_at_first(vm, tmp_path):
    virsh = vm.libvirtd.root / "usr/bin/virsh"
    virsh.write_text(virsh.read_text().replace("\n", f"""
        case "$*" in *--remove*) mkdir {tmp_path}/failed && exit 1; touch {tmp_path}/removed; esac
        """, 1))
    vm.qemu.devices.append(
        "<metadata><rescue xmlns='urn:tenure:rescue:1' generation='1'/></metadata>")
    vm.qemu.save()
    vm.becomes("second")
    vm.change("settings ").end()
    vm.await_published("second")
    eventually((tmp_path / "removed").exists)


def test_it_is_published_while_memory_still_arrives(vm):
    vm.qemu.save("running", "migration in", reason="post-copy")
    vm.becomes("second")
    assert vm.libvirtd.hook("vm", "adopted").returncode == 0
    vm.await_published("second")


@pytest.mark.parametrize("device", [
    "<os><nvram>{}</nvram></os>",
    "<memory model='nvdimm' access='shared'><source><path>{}</path></source></memory>",
    "<tpm><backend type='emulator'><source type='file' path='{}'/></backend></tpm>",
    "<disk type='nvme'><target dev='vdb'/></disk>",
    "<disk><source protocol='rbd' name='a/b'/><backingStore><source file='{}'/></backingStore>"
    "</disk>",
    "<filesystem type='mount'><source dir='{}'/></filesystem>",
    "<filesystem type='mount'><source socket='{}'/></filesystem>",
    "<pstore><path>{}</path></pstore>",
    "<tpm><backend type='passthrough'/></tpm>",
    "<disk type='vhostuser'><target dev='vdb'/></disk>",
    "<hostdev type='pci'><source><address bus='0x03'/></source></hostdev>",
    "<hostdev type='usb'><source><address bus='1' device='7'/></source></hostdev>",
    "<invented/>"], ids=["NVRAM", "NVDIMM", "TPM", "NVMe", "backing file", "folder", "virtiofsd",
                         "pstore", "real TPM", "vhost-user", "PCI drive", "USB drive", "unknown"])
def test_a_guest_with_local_state_has_none(vm, device):
    give(vm, device)
    eventually(lambda: vm.state() is None)


def give(vm, device):
    (state := vm.libvirtd.root / "state").touch()
    for name, text in {"pci/devices/0000:03:00.0/class": "0x010802",
                       "usb/devices/1-1/busnum": "1", "usb/devices/1-1/devnum": "7",
                       "usb/devices/1-1/1-1:1.0/bInterfaceClass": "08"}.items():
        (file := vm.libvirtd.root / "sys/bus" / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
    vm.qemu.devices.append(device.format(state))
    vm.qemu.save()
    vm.becomes("second", devices=device.format(state))
    vm.change("settings ").end()


@pytest.mark.parametrize("device, need", [
    ("<os><kernel>{}</kernel></os>", "copy of"),
    ("<interface><rom file='{}'/></interface>", "copy of"),
    ("<filesystem type='mount'><source dir='{}'/><readonly/></filesystem>", "copy of"),
    ("<hostdev type='pci'><source><address bus='0x04'/></source></hostdev>", "pci device"),
    ("<filesystem type='ram'/><video/>", None)], ids=["kernel", "ROM", "folder", "GPU", "nothing"])
def test_one_that_needs_something_of_its_hosts_says_so(vm, device, need):
    """K778."""
    give(vm, device)
    vm.await_published("second")
    with contextlib.closing(LostClient(vm.host.socket)) as client:
        said = str(client.ask_about(client.LIST_GUESTS))
    assert f"needs a host with its own {need}" in said if need else "needs a host" not in said


def start_libvirtd(vm):
    vm.libvirtd.install_hook()
    preload = vm.host.cluster.bin_dir.parent / "libexec/tenure/tenure-libvirt-preload.so"
    daemon = vm.host.cluster.start("sh", "-c", "echo; read _", env={"LD_PRELOAD": str(preload)},
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert daemon.stdout.readline()
    (vm.libvirtd.root / "run/libvirtd.pid").write_text(str(daemon.pid))


def test_a_pause_that_made_no_offer_withdraws_it_until_the_guest_runs(vm):
    vm.qemu.toggle("park")
    vm.qemu.save("paused")
    eventually(lambda: vm.state() is None)
    start_libvirtd(vm)
    vm.qemu.tell("")
    vm.qemu.save()
    vm.await_published("first")


@pytest.mark.parametrize("state, reason", [("paused", "watchdog"), ("crashed", "panicked")])
def test_so_does_one_that_the_guest_has_caused(vm, state, reason):
    vm.qemu.toggle("park")
    vm.qemu.save(state, reason=reason)
    eventually(lambda: vm.state() is None)
    vm.change("settings ").end()
    time.sleep(WRONG_RELEASE_SHOWS)
    assert vm.state() is None
    vm.qemu.tell("")
    vm.qemu.save()
    vm.await_published("first")


def test_even_if_the_withdrawal_is_answered_too_late(cluster, library_path):
    cluster.format("--timers", "patient")
    host, _ = cluster.join("alpha", "beta")
    vm = Guest(Libvirtd(host, library_path))
    start_libvirtd(vm)
    for server in cluster.servers.values():
        server.send_signal(signal.SIGSTOP)
    vm.qemu.save("paused")
    vm.qemu.toggle("park")
    eventually(lambda: vm.state() is None)
    vm.qemu.tell("")
    vm.qemu.save()
    time.sleep(7)  # The watcher gives a withdrawal up after 5 s.
    for server in cluster.servers.values():
        server.send_signal(signal.SIGCONT)
    vm.await_published("first")


def test_it_is_published_however_often_libvirtd_fails_to_answer(vm):
    virsh, tries = vm.libvirtd.root / "usr/bin/virsh", vm.libvirtd.root / "tries"
    fail = f"echo >>{tries}; [ $(wc -l <{tries}) -gt 3 ] || exit 1"
    virsh.write_text(virsh.read_text().replace("\ncat", f"\n{fail}\ncat"))
    vm.becomes("second")
    vm.change("disks ").end()
    eventually(lambda: tries.exists() and len(tries.read_text()) >= 3)
    vm.await_published("second")


def test_a_disk_that_the_guest_ejects_leaves_it(vm):
    data = "<disk><source protocol='rbd' name='a/b'/><target dev='vdb'/></disk>"
    start_libvirtd(vm)
    vm.becomes("second", devices=data)
    vm.qemu.devices.append(data)
    vm.qemu.save()
    vm.change("disks ").end()
    vm.await_published("second")
    vm.becomes("third")
    vm.qemu.devices.remove(data)
    vm.qemu.save(job="migration out")  # Nothing is published meanwhile.
    eventually(lambda: vm.state() == "changing")
    vm.qemu.save()
    vm.await_published("third")


class Stale(Exception):
    """The bug itself, and no failure of the set-up."""


@pytest.mark.xfail(strict=True, raises=Stale, reason="R471")
def test_it_does_so_at_once(vm):
    data = "<disk><source protocol='rbd' name='a/b'/><target dev='vdb'/></disk>"
    vm.becomes("second", devices=data)
    vm.qemu.devices.append(data)
    vm.qemu.save()
    vm.change("disks ").end()
    vm.await_published("second")
    # This stands for the time before the hook next sees this guest.
    folder = vm.libvirtd.root / "run/libvirt/qemu"
    (folder / "vm.pid").rename(folder / "hidden")
    time.sleep(WRONG_RELEASE_SHOWS)
    vm.qemu.devices.remove(data)
    vm.qemu.save()
    if vm.state() == "ready":
        raise Stale


def test_an_unguarded_libvirtd_waits_for_as_long_as_the_disks_stall(cluster, library_path):
    cluster.format("--timers", "patient")
    host, _ = cluster.join("alpha", "beta")
    vm = Guest(Libvirtd(host, library_path))
    (vm.libvirtd.root / "run/libvirtd.pid").write_text(str(os.getpid()))
    for server in cluster.servers.values():
        server.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        hook = pool.submit(vm.libvirtd.hook, "vm", "reconnect")
        early = wait([hook], 35).done  # A client gives a call up after 30 s.
        for server in cluster.servers.values():
            server.send_signal(signal.SIGCONT)
    assert not early and vm.state() == "changing"
    eventually(lambda: len(cluster.detached_hooks()) <= 1)


def test_a_libvirtd_that_lacks_the_preloaded_library_waits_for_the_mark(vm):
    (vm.libvirtd.root / "run/libvirtd.pid").write_text(str(os.getpid()))
    vm.host.daemon.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        hook = pool.submit(vm.libvirtd.hook, "vm", "reconnect")
        early = wait([hook], WRONG_RELEASE_SHOWS).done
        vm.host.daemon.send_signal(signal.SIGCONT)
    assert not early and vm.state() == "changing"
    # Only the process that watches for power-offs stays. The others would wait for a dead daemon.
    eventually(lambda: len(vm.host.cluster.detached_hooks()) <= 1)


EXACT = ("<cpu mode='custom' match='exact' check='full'><model>EPYC</model><vendor>AMD</vendor>"
         "<topology cores='2'/><feature policy='require' name='avx2'/></cpu>")
HOST_MODEL = "<cpu mode='host-model' check='partial'><feature policy='disable' name='svm'/></cpu>"
TAG = ("<metadata><t:cpu xmlns:t='urn:tenure:cpu:1' mode='host-model' check='partial'>"
       "<t:feature policy='disable' name='svm'/></t:cpu></metadata>")
AS_ASKED = ('<cpu mode="host-model" check="partial"><topology cores="2"/>'
            '<feature policy="disable" name="svm"/></cpu>')


@pytest.mark.parametrize("booted, tag, defined, published, new_tag", [
    (HOST_MODEL, "", EXACT, AS_ASKED, "host-model"), (EXACT, "", HOST_MODEL, EXACT, None),
    (EXACT, TAG, "", EXACT, "custom"), (None, TAG, EXACT, AS_ASKED, None),
    (None, "", HOST_MODEL, AS_ASKED, "host-model"), (None, "", "", EXACT, None)],
    ids=["booted", "booted exact", "copied tag", "arrived", "arrived defined", "arrived exact"])
def test_a_guest_has_the_processor_that_was_asked_for(libvirtd, booted, tag, defined, published,
                                                      new_tag):
    """libvirt 9.0 gives the exact model that it chose for a host-model guest."""
    virsh, calls = libvirtd.root / "usr/bin/virsh", libvirtd.root / "calls"
    virsh.parent.mkdir(parents=True)
    virsh.write_text(f'#!/bin/sh\necho "$*" >>{calls}\n'
                     f'echo "<domain><name>vm</name>{tag}{EXACT}</domain>"\n')
    virsh.chmod(0o755)
    libvirtd.define("vm", defined)
    libvirtd.hook("vm", "prepare", booted or EXACT)
    with open(os.devnull) as memory:
        libvirtd.launch("vm", incoming=None if booted else memory.fileno()).save()
    libvirtd.hook("vm", "adopted")
    assert published in eventually(lambda: published_on(libvirtd.host))
    if new_tag:
        eventually(lambda: f'--set <cpu mode="{new_tag}"' in calls.read_text())
    else:
        time.sleep(WRONG_RELEASE_SHOWS)
        assert "--set" not in calls.read_text()
