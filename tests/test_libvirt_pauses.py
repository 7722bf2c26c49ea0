"""Pauses that nobody asked for. Such a guest must still come back if its host dies."""

import signal
import time

import pytest
from libvirtd_files import Guard, Libvirtd, disk, guest_lease
from sanlock_driver import Guest, resource
from small_cluster import WRONG_RELEASE_SHOWS, eventually
from test_libvirt_definitions import Guest as Vm
from test_libvirt_definitions import vm  # noqa: F401
from test_libvirt_guests import driver, image, libvirtd  # noqa: F401
from test_libvirt_images import filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_lost import lost
from test_restart import crash_and_resume

# flake8: noqa: F811


@pytest.fixture
def hosts(cluster):
    cluster.format("--timers", "fast")
    return cluster.join("alpha", "beta")


def own_lease(vm):
    return vm.host.status(guest_lease("vm"))["leases"][0]


def is_listed_after_death(hosts, tmp_path):
    alpha, beta = hosts
    (tmp_path / "witness").write_text("witness")
    alpha.hold("witness", "--definition", tmp_path / "witness", "--wait", "30")
    alpha.daemon.kill()
    assert beta.start_tenure("lost", "--watch").stdout.readline()
    return guest_lease("vm") in lost(beta)


def test_a_guest_that_is_stopped_for_a_dump_stays_listed(hosts, vm, driver, tmp_path):
    vm.qemu.save("running", "dump")
    driver(vm.qemu).pause()
    # An offer would have opened before this later one.
    driver(vm.libvirtd.start("other")).pause()
    eventually(lambda: vm.host.status(guest_lease("other"))["leases"][0]["state"] == "offered")
    assert is_listed_after_death(hosts, tmp_path)


def test_one_that_resumes_by_itself_gets_its_leases_back(vm, driver):
    before = own_lease(vm)["holder"]["generation"]
    driver(vm.qemu).pause()
    eventually(lambda: (now := own_lease(vm))["state"] == "held"
               and now["holder"]["generation"] > before)


def test_its_files_alias_stays_unlisted_through_that(hosts, filer, driver, path, tmp_path):
    qemu = filer.start("vm", disk(path), key("vm"))
    before = {held["name"]: held["holder"] for held in hosts[0].status()["leases"]}
    assert filer.hook("vm", "started").returncode == 0
    driver(qemu).pause()
    crash_and_resume(hosts[0])
    eventually(lambda: all(held["state"] == "held"
                           and held["holder"]["generation"] > before[held["name"]]["generation"]
                           for held in hosts[0].status(*before)["leases"]))
    crash_and_resume(hosts[0])
    assert is_listed_after_death(hosts, tmp_path)
    assert len(before.keys() - lost(hosts[1]).keys()) == 1


def stop_for(job, vm, driver):
    vm.qemu.save("paused", job, reason="migration")
    (guest := driver(vm.qemu)).pause()
    eventually(lambda: own_lease(vm)["state"] == "offered")
    return guest


@pytest.mark.parametrize("job", ["migration out", "snapshot"])
def test_one_that_is_stopped_to_migrate_is_listed_until_it_arrives(hosts, vm, driver, tmp_path,
                                                                   job):
    stop_for(job, vm, driver)
    assert is_listed_after_death(hosts, tmp_path)


def test_but_no_longer(hosts, vm, driver, library, tmp_path):
    state = stop_for("migration out", vm, driver).state
    alpha, beta = hosts
    (tmp_path / "witness").touch()
    alpha.hold("witness", "--definition", tmp_path / "witness", "--wait", "30")
    alpha.daemon.send_signal(signal.SIGSTOP)  # So it never sees that the offer is taken.
    lockspace, name = guest_lease("vm").split("/")
    own = resource(name, "/tenure/image-disk-0", lockspace=lockspace)
    arrived = Guest(library, beta.socket, beta.cluster.start("sleep", "600"), [own], state)
    arrived.resume()
    arrived.destroy()
    alpha.daemon.kill()
    assert beta.start_tenure("lost", "--watch").stdout.readline()
    assert list(lost(beta)) == ["witness"]


def test_one_that_is_suspended_has_no_definition_though_it_cannot_drain(cluster, vm, driver):
    guest = driver(vm.qemu, resource("vm"))
    guest.resume()
    cluster.stop_disk(0)
    guest.pause()
    vm.qemu.save("paused")
    vm.qemu.toggle("park")
    eventually(lambda: vm.state() is None)
    vm.change("settings ").end()
    time.sleep(WRONG_RELEASE_SHOWS)
    assert vm.state() is None
    guest.resume()
    vm.qemu.tell("")
    vm.qemu.save()
    vm.await_published("first")


def test_nor_does_it_get_one_while_the_other_disks_stall(cluster, library_path, library):
    cluster.format("--timers", "patient")
    host, _ = cluster.join("alpha", "beta")
    vm = Vm(Libvirtd(host, library_path))
    guest = Guest(library, host.socket, vm.qemu.process, [resource("vm")])
    guest.resume()
    cluster.stop_disk(0)
    guest.pause()
    vm.qemu.save("paused")
    Guard(host, "suspended", "vm").end()
    cluster.servers[cluster.disks[1]].send_signal(signal.SIGSTOP)
    time.sleep(9)  # The publisher gives up a look at the offer after 6 s.
    cluster.servers[cluster.disks[1]].send_signal(signal.SIGCONT)
    eventually(lambda: own_lease(vm)["state"] == "held")
    time.sleep(WRONG_RELEASE_SHOWS)
    assert vm.state() is None


class Unlisted(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Unlisted, reason="R442")
def test_so_is_one_that_is_stopped_and_resumed_past_libvirt(hosts, vm, driver, tmp_path):
    # The host dies before the hook next sees this guest.
    folder = vm.libvirtd.root / "run/libvirt/qemu"
    (folder / "vm.pid").rename(folder / "hidden")
    driver(vm.qemu).pause()
    eventually(lambda: own_lease(vm)["state"] == "offered")
    if not is_listed_after_death(hosts, tmp_path):
        raise Unlisted
