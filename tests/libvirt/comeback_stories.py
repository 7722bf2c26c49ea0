"""A dead host's guests come back through tenure-ha, and never from a stale definition."""

import json
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from hypervisors import disk, file_disk, guest, lease, own_lease
from lab import wait_until
from steps import (REFUSED, make_overlay, migration, start, take_snapshot, turns,
                   with_automatic_leases, with_leases)

SCSI = "<controller type='scsi' model='virtio-scsi'/>"


def metadata(attributes):
    return f"<metadata><t:ha xmlns:t='urn:tenure:ha:1' {attributes}/></metadata>"


def await_definition(host, wanted, name="vm"):
    wait_until(lambda: host.definitions().get(name) == wanted, f"{name} to be {wanted}")


def lost(host):
    lines = host.tenure("lost", "--json").stdout.splitlines()
    return {each["name"]: each for each in map(json.loads, lines)}


def kill(site, host):
    """Returns what is lost once the host has its verdict. The others then run tenure-ha, and
    this waits until they have started a guest of the lowest priority."""
    host.virsh("create", xml=guest("last", extra=metadata("priority='-100'")))
    await_definition(host, "ready", "last")
    site.lab.do("kill_host", hosts=[host.number])
    others = [other for other in site.hosts if other is not host]
    wait_until(lambda: own_lease("last") in lost(others[0]), "the verdict")
    found = lost(others[0])
    for other in others:
        other.start_ha()
    wait_until(lambda: hosts_running("last", others), "the last guest to come back")
    return found


def hosts_running(name, hosts):
    return [host for host in hosts if name in host.virsh("list", "--name").split()]


def await_comeback(site):
    wait_until(lambda: hosts_running("vm", site.hosts[1:]), "the guest to come back")
    [rescuer] = hosts_running("vm", site.hosts[1:])
    await_definition(rescuer, "ready")
    return rescuer


def test_a_dead_hosts_guest_comes_back_on_exactly_one_other(either_site):
    site = either_site
    alpha = site.hosts[0]
    start(site, alpha, site.vm.replace("<devices>", metadata("priority='7'") + "<devices>"))
    await_definition(alpha, "ready")
    facts = kill(site, alpha)[own_lease("vm")]["guest"]
    assert facts == {"name": "vm", "kind": "libvirt", "priority": 7, "memory_bytes": 32 << 20,
                     "image_disks": [0]}
    rescuer = await_comeback(site)
    site.boot.await_writes(rescuer)
    assert turns(site.boot) == ["alpha", rescuer.name]
    assert hosts_running("vm", site.hosts[1:]) == [rescuer]


@with_automatic_leases
def test_a_rescues_start_is_refused_once_the_guest_has_been_stopped(defined_site):
    """R52. A hook keeps what tenure-ha gave libvirtd, as a libvirtd that hung would."""
    site = defined_site
    alpha = site.hosts[0]
    for host in site.hosts[1:]:
        hook = host.hook.with_name("keep")
        hook.write_text('#!/bin/sh\ncat >"/run/$1-$2.xml"\n')
        hook.chmod(0o755)
    start(site, alpha)
    await_definition(alpha, "ready")
    kill(site, alpha)
    rescuer = await_comeback(site)
    wait_until(lambda: "rescue" not in rescuer.virsh("dumpxml", "vm").partition("<devices>")[0],
               "the rescue to leave the metadata")
    current = rescuer.virsh("dumpxml", "--migratable", "vm")
    rescuer.virsh("destroy", "vm")
    wait_until(lambda: rescuer.lease(own_lease("vm"))["state"] == "free", "its lease to end")

    late = rescuer.file("/run/vm-prepare.xml").read_text()
    assert "may be stale" in rescuer.refusal("create", xml=late)
    rescuer.virsh("create", xml=current)


@with_automatic_leases
@pytest.mark.parametrize("change", ["snapshot", "pivot"])
def test_it_comes_back_on_the_image_that_it_wrote_last(defined_site, change):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    await_definition(alpha, "ready")
    if change == "snapshot":
        make_overlay(site.data, site.boot)
        take_snapshot(alpha, site.data.path)
    else:
        alpha.virsh("blockcopy", "vm", "vda", site.data.path, "--raw", "--reuse-external",
                    "--transient-job", "--pivot")
    await_definition(alpha, "ready")
    kill(site, alpha)
    site.data.await_writes(await_comeback(site))
    assert turns(site.boot) == ["alpha"]


@with_automatic_leases
def test_a_copy_that_has_not_pivoted_changes_nothing(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha, guest("vm", disk(site.boot), SCSI))
    alpha.virsh("blockcopy", "vm", "vda", site.data.path, "--raw", "--reuse-external",
                "--transient-job", "--wait")
    alpha.virsh("attach-device", "vm", xml=disk(site.other, "sda"))
    await_definition(alpha, "ready")
    kill(site, alpha)
    rescuer = await_comeback(site)
    site.boot.await_writes(rescuer)
    assert turns(site.data) == ["alpha"]
    assert site.other.path in rescuer.virsh("domblklist", "vm")


@with_automatic_leases
def test_one_that_died_in_the_middle_of_a_snapshot_does_not(defined_site):
    """QEMU writes the overlay, and libvirt waits for the old image's array to drain."""
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    await_definition(alpha, "ready")
    make_overlay(site.data, site.boot)
    qemu = alpha.qemu_pid("vm")
    with ThreadPoolExecutor() as pool:
        os.kill(qemu, signal.SIGSTOP)
        pool.submit(take_snapshot, alpha, site.data.path)
        await_definition(alpha, "changing")
        assert site.data.writers() == []
        line = site.lab.do("stall", disks=[0], for_=15)
        site.lab.wait_for("fault", line=line)
        os.kill(qemu, signal.SIGCONT)
        site.data.await_writes(alpha)
        assert kill(site, alpha)[own_lease("vm")]["definition"] == "changing"
    assert turns(site.boot) == ["alpha"] and not hosts_running("vm", site.hosts[1:])


@with_automatic_leases
def test_nor_does_one_whose_libvirtd_died_in_it(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    await_definition(alpha, "ready")
    make_overlay(site.data, site.boot)
    with ThreadPoolExecutor() as pool:
        pool.submit(take_snapshot, alpha, site.data.path)
        site.data.await_writes(alpha)
        alpha.crash_libvirtd()
    assert kill(site, alpha)[own_lease("vm")]["definition"] == "changing"


@with_automatic_leases
def test_an_unplug_is_a_change_until_the_guest_has_let_the_disk_go(defined_site):
    """This guest never answers a request to unplug a PCI device."""
    site = defined_site
    alpha = site.hosts[0]
    on_scsi, on_pci = disk(site.data, "sda"), disk(site.other, "vdb")
    start(site, alpha, guest("vm", disk(site.boot), on_pci, SCSI))
    for command in "attach-device", "detach-device", "attach-device":
        alpha.virsh(command, "vm", xml=on_scsi)
        await_definition(alpha, "ready")
    alpha.refusal("detach-device", "vm", xml=disk(site.other, "vdz"))
    await_definition(alpha, "ready")
    alpha.virsh("detach-device-alias", "vm", "virtio-disk1")
    assert kill(site, alpha)[own_lease("vm")]["definition"] == "changing"


@with_automatic_leases
def test_a_pull_is_one_until_it_has_ended(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    make_overlay(site.data, site.boot)
    alpha.virsh("create", xml=guest("vm", file_disk(site.data.path, kind="qcow2")))
    await_definition(alpha, "ready")
    alpha.virsh("blockpull", "vm", "vda", "--bytes", "1")
    time.sleep(2)
    assert alpha.definitions()["vm"] == "changing"
    alpha.virsh("blockjob", "vm", "vda", "--bandwidth", "1000")
    await_definition(alpha, "ready")
    kill(site, alpha)
    assert site.boot.path not in await_comeback(site).virsh("dumpxml", "vm")


@with_automatic_leases
def test_no_change_is_made_that_cannot_be_marked(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    alpha.virsh("blockcopy", "vm", "vda", site.data.path, "--raw", "--reuse-external",
                "--transient-job", "--wait")
    await_definition(alpha, "ready")
    line = site.lab.do("cut", hosts=[0], disks=[0, 1, 2], for_=8)
    site.lab.wait_for("fault", line=line)
    with ThreadPoolExecutor() as pool:
        pivot = pool.submit(alpha.virsh, "blockjob", "vm", "vda", "--pivot")
        time.sleep(3)
        site.boot.await_writes(alpha)
        pivot.result()


@with_leases
def test_guests_that_were_stopped_saved_or_moved_are_not_lost(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    for name in "destroyed", "saved", "paused", "excused":
        alpha.virsh("create", xml=guest(name))
        await_definition(alpha, "ready", name)
    alpha.virsh("destroy", "destroyed")
    alpha.virsh("managedsave", "saved")
    alpha.virsh("suspend", "paused")
    alpha.virsh("metadata", "excused", "urn:tenure:ha:1", "--key", "tenure", "--set",
                "<ha restart='no'/>")
    alpha.virsh(*migration(beta))
    beta.virsh("shutdown", "vm")
    wait_until(lambda: beta.state("vm") == "shut off", "the guest to power off")
    found = kill(site, alpha)
    assert found.pop(own_lease("excused"))["definition"] == "none"
    assert list(found) == [own_lease("last")]
    assert [name for host in site.hosts[1:]
            for name in host.virsh("list", "--name").split()] == ["last"]


@with_leases
def test_a_suspend_counts_once_it_has_returned(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    await_definition(alpha, "ready")
    alpha.virsh("suspend", "vm")
    assert "vm" not in alpha.definitions() or beta.lease(own_lease("vm"))["offered"]
    alpha.virsh("resume", "vm")
    await_definition(alpha, "ready")

    site.lab.do("stall", disks=[0], for_=25)
    alpha.virsh("suspend", "vm")
    assert "vm" not in alpha.definitions()
    wait_until(lambda: alpha.attempt("resume", "vm").returncode == 0, "the resume")
    await_definition(alpha, "ready")


@with_leases
def test_nor_is_one_that_powered_off_while_libvirtd_was_down(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("create", xml=guest("idle"))
    for name in "vm", "idle":
        await_definition(alpha, "ready", name)
    alpha.stop_libvirtd()
    [path] = alpha.file("/var/lib/libvirt/qemu").glob("domain-*-vm/monitor.sock")
    with socket.socket(socket.AF_UNIX) as monitor:
        monitor.connect(f"/proc/self/fd/{os.open(path, os.O_PATH)}")
        monitor.sendall(b'{"execute": "qmp_capabilities"}{"execute": "system_powerdown"}')
        assert any("SHUTDOWN" in line for line in monitor.makefile())
    await_definition(alpha, None)
    site.lab.do("kill_host", hosts=[alpha.number])
    wait_until(lambda: lost(beta), "the verdict")
    assert [lost(beta)[own_lease(name)]["definition"] for name in ("vm", "idle")] == [
        "none", "ready"]


@with_leases
def test_nor_one_that_stops_while_libvirtd_hangs_until_it_runs_again(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    second_monitor = ("<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>"
                      "<arg value='-qmp'/><arg value='unix:/tmp/vm.qmp,server,nowait'/>"
                      "</commandline></domain>")
    start(site, alpha, site.vm.replace("</domain>", second_monitor))
    await_definition(alpha, "ready")
    path = f"/proc/{alpha.qemu_pid('vm')}/root/tmp/vm.qmp"
    libvirtd = int(alpha.file("/run/libvirtd.pid").read_text())
    os.kill(libvirtd, signal.SIGSTOP)
    with socket.socket(socket.AF_UNIX) as monitor:
        try:
            monitor.connect(f"/proc/self/fd/{os.open(path, os.O_PATH)}")
            monitor.sendall(b'{"execute": "qmp_capabilities"}{"execute": "stop"}')
            await_definition(alpha, None)
            monitor.sendall(b'{"execute": "cont"}')
        finally:
            os.kill(libvirtd, signal.SIGCONT)
        await_definition(alpha, "ready")


@with_leases
def test_a_guest_that_has_arrived_comes_back_too(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, beta)
    beta.virsh(*migration(alpha))
    await_definition(alpha, "ready")
    kill(site, alpha)
    site.boot.await_writes(await_comeback(site))


@with_automatic_leases
@pytest.mark.parametrize("way", ["live", "p2p", "postcopy", "copy"])
def test_even_if_its_destination_dies_as_soon_as_it_runs(defined_site, way):
    """With no virsh there, the hook publishes nothing."""
    site = defined_site
    alpha, beta, gamma = site.hosts
    for host in [alpha, beta] * (way == "postcopy"):  # Only root may use userfaultfd here.
        with open(host.file("/etc/libvirt/qemu.conf"), "a") as settings:
            print('user = "root"', file=settings)
        host.crash_libvirtd()
    secret = "<graphics type='vnc' passwd='secret'><listen type='none'/></graphics>"
    start(site, beta, guest("vm", disk(site.boot), secret))
    alpha.shell("mount --bind /dev/null /usr/bin/virsh")
    image = site.data if way == "copy" else site.boot
    options = {"live": [], "p2p": ["--p2p"], "postcopy": ["--postcopy", "--postcopy-after-precopy"],
               "copy": ["--copy-storage-all"]}[way]
    xml = beta.virsh("dumpxml", "--migratable", "--security-info", "vm")
    beta.virsh(*migration(alpha, "--live", *options), xml=xml.replace(site.boot.path, image.path))
    gamma.start_ha()
    site.lab.do("kill_host", hosts=[alpha.number])
    image.await_writes(gamma)
    assert "passwd='secret'" in gamma.virsh("dumpxml", "--security-info", "vm")


@with_leases
def test_so_does_one_whose_migration_failed(defined_site):
    site = defined_site
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    gamma.virsh("create", xml=guest("blocker", lease("taken")))
    greedy = guest("vm", disk(site.boot), lease("vm"), lease("taken"))
    assert REFUSED in alpha.refusal(*migration(beta, "--live", "--p2p"), xml=greedy)
    kill(site, alpha)
    site.boot.await_writes(await_comeback(site))


@with_leases
def test_and_one_that_was_adopted(unlocked_site):
    site = unlocked_site
    alpha = site.hosts[0]
    start(site, alpha)
    alpha.turn_on_lock_manager()
    await_definition(alpha, "ready")
    kill(site, alpha)
    site.boot.await_writes(await_comeback(site))


@with_leases
def test_one_that_writes_a_local_file_has_no_definition(defined_site):
    """Another host may have an old copy at that path."""
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha, guest("vm", disk(site.boot), lease("vm"), SCSI))
    await_definition(alpha, "ready")
    alpha.file("/var/lib/data").write_bytes(bytes(1 << 20))
    alpha.file("/var/lib/data").chmod(0o666)
    alpha.virsh("attach-device", "vm", xml=file_disk("/var/lib/data", "sda"))
    await_definition(alpha, None)


@with_automatic_leases
def test_a_dump_keeps_no_guest_from_coming_back(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    await_definition(alpha, "ready")
    alpha.shell("mkdir /run/small; mount -t tmpfs -o size=64k small /run/small")
    live = [["--memory-only", "--live"]] if libvirt_release() < (12, 9) else []  # It has none.
    for options in [], ["--memory-only"], *live:
        alpha.virsh("dump", "vm", "/run/core", *options)
        alpha.refusal("dump", "vm", "/run/small/core", *options)
        site.boot.await_writes(alpha)
    os.mkfifo(alpha.file("/run/pipe"))
    with ThreadPoolExecutor() as pool, open(alpha.file("/run/pipe"), "r+b", buffering=0):
        pool.submit(alpha.attempt, "dump", "vm", "/run/pipe", "--memory-only")
        wait_until(lambda: alpha.state("vm") == "paused", "the dump")
        turns(site.boot)  # An offer would open meanwhile.
        kill(site, alpha)
    site.boot.await_writes(await_comeback(site))


def libvirt_release():
    return tuple(map(int, subprocess.check_output(["virsh", "--version"]).split(b".")))


@with_automatic_leases
@pytest.mark.parametrize("way", ["autostart", "once", "restore", "managed save", "service"])
def test_libvirt_does_not_by_itself_start_it_on_an_image_that_it_has_left(defined_site, way):
    if way in ("once", "restore") and libvirt_release() < (11, 2):
        pytest.skip("this libvirt has no such start")
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    if way == "restore":
        with open(alpha.file("/etc/libvirt/qemu.conf"), "a") as settings:
            settings.write('auto_shutdown_poweroff = "all"\nauto_shutdown_restore = 1\n')
        alpha.crash_libvirtd()
        alpha.file("/run/no-libvirtd").touch()
        alpha.shell("virt-admin daemon-shutdown --preserve || true")  # It ends with no answer.
        wait_until(lambda: not alpha.has_qemu("vm"), "libvirtd to stop the guest")
    else:
        alpha.virsh("managedsave" if way == "managed save" else "destroy", "vm")
    if way in ("autostart", "once", "managed save"):
        alpha.virsh("autostart", "vm", *["--once"] * (way == "once"))
    start(site, beta)
    beta.virsh("blockcopy", "vm", "vda", site.data.path, "--raw", "--reuse-external",
               "--transient-job", "--pivot")
    await_definition(beta, "ready")
    site.lab.do("kill_host", hosts=[0, 1, 2])
    alpha.file("/run/libvirt/qemu/autostarted").unlink()
    site.lab.do("start_host", hosts=[0])
    alpha.boot()
    wait_until(lambda: alpha.file("/run/libvirt/qemu/vm.pid").exists() or way == "service"
               and alpha.attempt("list").returncode == 0, "libvirtd")
    if way == "service":
        uuid = own_lease("vm").split("/")[1]
        alpha.file("/var/lib/libvirt/libvirt-guests").write_text(f"default {uuid}\n")
        assert "was not its disk then" in alpha.attempt("start", "vm").stderr
    else:
        wait_until(lambda: "Failed to autostart VM 'vm'" in alpha.log(), "the refusal", 150)
    assert lost(alpha)[own_lease("vm")]["definition"] == "ready"
    assert turns(site.boot) == ["alpha", "beta"]


# A QEMU on a processor that lacks AVX2.
OLDER_QEMU = """for word; do
  [[ $last == -cpu ]] && word=${word/,avx2=on/},avx2=off
  words+=("$word") last=$word
done
set -- "${words[@]}" -global max-x86_64-cpu.avx2=off
"""


@pytest.mark.parametrize("migrates", [False, True], ids=["booted", "migrated"])
def test_a_host_model_guest_comes_back_on_an_older_processor(site, migrates):
    alpha, beta, gamma = site.hosts
    for host in site.hosts:
        emulator = host.file("/run/qemu-system-x86_64")
        emulator.write_text(f'#!/bin/bash\n{OLDER_QEMU * (host is gamma)}'
                            'exec qemu-system-x86_64 "$@"\n')
        emulator.chmod(0o755)
    first = beta if migrates else alpha
    start(site, first, guest("vm", "<emulator>/run/qemu-system-x86_64</emulator>", disk(site.boot),
                             lease("vm"), extra="<cpu mode='host-model'/>"))
    wait_until(lambda: "host-model" in first.virsh("dumpxml", "--migratable", "vm"), "its tag")
    if migrates:
        beta.virsh(*migration(alpha))
    await_definition(alpha, "ready")
    gamma.start_ha()
    site.lab.do("kill_host", hosts=[alpha.number])
    site.boot.await_writes(gamma)
