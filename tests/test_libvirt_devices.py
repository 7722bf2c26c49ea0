"""What a guest can write besides a <disk> with a path."""

import fcntl
from urllib.parse import quote

import pytest
from libvirtd_files import Guard, disk, lease
from sanlock_driver import resource
from small_cluster import eventually
from test_libvirt_guards import network_disk
from test_libvirt_guests import (AUTOMATIC, UNKNOWN_VOLUME, driver, findings, image,  # noqa: F401
                                 libvirtd)
from test_libvirt_images import READ_ONLY, UNMAPPED, filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_preload import HELD

# flake8: noqa: F811

NVRAM = "<os><nvram>{}</nvram></os>"


@pytest.mark.parametrize("firmware", [
    NVRAM, "<os><nvram type='file'><source file='{}'/></nvram></os>",
    "<os><loader type='pflash' readonly='no'>{}</loader></os>", "<os><varstore path='{}'/></os>"],
    ids=["path", "source", "loader", "varstore"])
def test_an_nvram_has_one_writer(filer, path, firmware):
    filer.start("vm", firmware.format(path), key("vm"))
    assert HELD in filer.launch("clone", firmware.format(path), key("clone")).outcome


def test_its_lease_follows_a_pause_and_outlasts_an_unplug(hosts, filer, driver, path):
    qemu = filer.start("vm", NVRAM.format(path), key("vm"))
    qemu.toggle(path)
    guest = driver(qemu, resource("vm", "/tenure/image-disk-1"))
    guest.detach()
    guest.pause()
    assert guest.state.count(b"=") == 4
    qemu.save("paused", lock_state=guest.state)
    guest.resume()
    assert [held["state"] for held in hosts[0].status()["leases"]] == ["held"] * 4


def test_its_array_must_be_known_unless_it_is_local(filer, path):
    filer.configure_tenure('disks = ["/a", "nbd://10.0.0.2/b", "/c"]')
    assert "has none of the disks" in filer.launch("vm", NVRAM.format(path), UNMAPPED).outcome
    filer.start("vm", NVRAM.format("/local/nvram"), UNMAPPED)


def test_an_nvram_in_use_is_neither_reset_nor_removed(hosts, filer, path):
    path.write_text("variables")
    filer.define("vm", NVRAM.format(path))
    assert Guard(hosts[0], "undefine", "vm").refusal is None
    qemu = filer.start("vm", NVRAM.format(path), key("vm"))
    assert HELD in Guard(hosts[0], "open", path).refusal
    qemu.process.kill()
    qemu.process.wait()
    Guard(hosts[0], "open", path).end()


def test_nor_is_the_one_that_libvirt_picks(hosts, filer):
    nvram = filer.root / "var/lib/libvirt/qemu/nvram/vm_VARS.fd"
    nvram.parent.mkdir(parents=True)
    nvram.write_text("variables")
    filer.mount(nvram.parent)
    filer.configure_tenure('[image_disks]\n"/*" = [0]')
    filer.define("vm", "<os firmware='efi'/>")
    filer.start("elsewhere", NVRAM.format(nvram), lease("vm"))
    assert HELD in (Guard(hosts[0], "open", nvram).refusal or "")


def test_a_migration_is_refused_early_if_another_guest_has_the_nvram(hosts, filer, path):
    clone = filer.start("clone", NVRAM.format(path), key("clone"))
    hosts[1].hold("guests/vm")
    filer.launch("vm", NVRAM.format(path), key("vm"), job="migration in",
                 lock_state=b"tenure1 guests/vm=%d" % (1 << 60))
    assert "another guest on host alpha writes" in filer.hook("vm", "started").stderr
    clone.process.kill()
    eventually(lambda: filer.hook("vm", "started").returncode == 0)


@pytest.mark.parametrize("console", [
    "<serial type='file'><source path='{}'/></serial>",
    "<serial type='pty'><log file='{}'/></serial>",
    "<serial type='unix'><source mode='bind' path='{}'/></serial>",
    "<rng><backend model='egd' type='file'><source path='{}'/></backend></rng>",
    "<graphics type='vnc'><listen type='socket' socket='{}'/></graphics>",
    "<interface type='user'><backend type='passt' logFile='{}'/></interface>",
    "<audio type='oss'><output dev='{}'/></audio>",
    "<tpm><backend type='passthrough'><device path='{}'/></backend></tpm>",
    "<pstore backend='acpi-erst'><path>{}</path></pstore>"],
    ids=["file", "log", "socket", "rng", "vnc", "passt", "oss", "tpm", "pstore"])
def test_a_consoles_log_is_no_image_in_use(hosts, filer, path, console):
    for file in path, path.with_name("log"):
        file.write_text("data")
    filer.start("vm", disk(path), key("vm"))
    refused = filer.hook("new", "prepare", console.format(path))
    assert refused.returncode == 1 and HELD in refused.stderr
    assert HELD in Guard(hosts[0], "plug", "vm", xml=console.format(path)).refusal
    assert filer.hook("new", "prepare", console.format(path.with_name("log"))).returncode == 0


@pytest.mark.parametrize("device", [
    "<serial type='file'><source path='{}'/></serial>",
    "<memory model='nvdimm'><source><path>{}</path></source></memory>"], ids=["log", "nvdimm"])
def test_nor_one_that_only_qemus_own_lock_guards(libvirtd, path, device):
    path.write_text("data")
    with open(path, "rb") as held:
        fcntl.lockf(held, fcntl.LOCK_SH, 1, 100)
        assert "QEMU has open" in libvirtd.hook("new", "prepare", device.format(path)).stderr
    assert libvirtd.hook("new", "prepare", device.format(path)).returncode == 0


def test_a_devices_socket_replaces_no_image_that_lacks_an_identity(libvirtd, path):
    libvirtd.mount(path.parent, "fuse", "no-identity")
    serial = f"<serial type='unix'><source mode='bind' path='{path}'/></serial>"
    assert libvirtd.hook("new", "prepare", serial).returncode == 0
    path.write_text("data")
    assert "a socket would replace" in libvirtd.hook("new", "prepare", serial).stderr


def test_nor_does_a_log_empty_one(libvirtd, path):
    libvirtd.mount(path.parent, "fuse", "no-identity")
    path.write_text("data")
    serial = f"<serial type='file'><source path='{path}'/></serial>"
    assert "has no identity" in libvirtd.hook("new", "prepare", serial).stderr
    path.write_text("")
    assert libvirtd.hook("new", "prepare", serial).returncode == 0


def test_the_socket_of_a_backup_or_a_migration_replaces_no_data(hosts, libvirtd, path):
    def refusals(socket):
        backup = f"<domainbackup><server transport='unix' socket='{socket}'/></domainbackup>"
        uris = "unix:{}", "unix://{}", "unix://beta{}?a=/b", "unix://{}#c"
        guards = [Guard(hosts[0], "listen", uri.format(quote(str(socket)))) for uri in uris]
        return [guard.refusal for guard in [*guards, Guard(hosts[0], "backup", "vm", xml=backup)]]

    used = path.with_name("vm 100%41?")
    assert refusals(used) == [None] * 5
    used.write_text("data")
    assert all(f'would replace "{used}"' in (refusal or "") for refusal in refusals(used))
    assert Guard(hosts[0], "backup", "vm", xml="<domainbackup/>").refusal is None


def pci_device(libvirtd, bus, kind):
    folder = libvirtd.root / f"sys/bus/pci/devices/0000:{bus}:00.1"
    folder.mkdir(parents=True)
    (folder / "class").write_text(kind + "\n")
    return (f"<hostdev type='pci'><source><address domain='0x0000' bus='0x{bus}' slot='0x00' "
            "function='0x1'/></source></hostdev>")


def test_a_device_that_can_have_no_lease_is_refused(hosts, filer, path):
    memory = "<memory model='nvdimm'><source><path>{}</path></source></memory>"
    filer.start("vm", key("vm"), pci_device(filer, "01", "0x030000"), memory.format("/local"))
    for device, why in ((pci_device(filer, "3b", "0x0c0400"), "LUNs behind adapter"),
                        ("<hostdev type='scsi_host'><source wwpn='naa.1'/></hostdev>", "naa.1"),
                        (disk("/label' fdgroup='images"), "fdgroup"),
                        (memory.format(path), "persistent memory")):
        assert why in filer.launch("new", device, key("new")).outcome
        assert why in Guard(hosts[0], "plug", "vm", xml=device).refusal


@pytest.mark.parametrize("settings, extra", [("", ""), ("", READ_ONLY), (AUTOMATIC, READ_ONLY)],
                         ids=["writer", "reader", "automatic reader"])
def test_so_is_a_volume_whose_path_is_never_told(hosts, libvirtd, settings, extra):
    libvirtd.configure(driver=settings)
    volume = UNKNOWN_VOLUME.replace("</disk>", extra + "</disk>")
    assert "virsh vol-path" in libvirtd.launch("new", volume, lease("new")).outcome
    qemu = libvirtd.start("vm", lease("vm"))
    assert "virsh vol-path" in Guard(hosts[0], "plug", "vm", xml=volume).refusal
    qemu.devices.append(volume)
    qemu.save()
    assert "virsh vol-path" in findings(hosts[0], check="guest-images")[0]


def test_a_migration_copies_onto_no_shareable_disk_that_other_hosts_reach(hosts, filer, path):
    def refusal(named, device):
        xml = f"<domain><devices>{device}</devices></domain>"
        return Guard(hosts[0], "arrive", named, xml=xml).refusal

    shareable = "<shareable/>"
    for device in disk(path, shareable), network_disk("rbd", "pool/data", extra=shareable):
        assert "--migrate-disks" in refusal("vdb,vda,", device)
        assert refusal("vdaa,", device) is None
    assert refusal("vda,", disk(path)) is refusal("vda,", disk("/local", shareable)) is None


def test_a_paused_guest_leaves_only_with_offers_of_its_own(hosts, libvirtd, driver):
    """QEMU would abort if it has not run since it arrived."""
    def refusal(name):
        return Guard(hosts[0], "leave", name).refusal

    arrived = libvirtd.launch("new", lease("new"), job="migration in")
    arrived.save("paused", lock_state=b"tenure1 guests/new=7")
    assert "Resume the guest before it migrates again" in refusal("new")
    arrived.save("paused", "migration out", b"tenure1 guests/new=7", "post-copy failed")
    assert refusal("new") is None

    qemu = libvirtd.start("vm", lease("vm"))
    assert refusal("vm") is None
    guest = driver(qemu, resource("vm"))
    guest.pause()
    qemu.save("paused", lock_state=guest.state + b" guests/unplugged=7")
    assert refusal("vm") is None
