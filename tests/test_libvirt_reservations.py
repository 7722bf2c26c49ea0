"""The leases that a host keeps for a revert or a pause, when something else goes wrong."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from libvirtd_files import Guard, Libvirtd, disk, guest_lease, lease, uuid_of
from sanlock_driver import Guest, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_libvirt_definitions import vm  # noqa: F401
from test_libvirt_guests import driver, image, libvirtd  # noqa: F401
from test_libvirt_images import filer, key, path  # noqa: F401
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_overwrites import pool
from test_libvirt_writes import begin_revert, snapshot
from test_lost import lost
from test_restart import crash_and_resume, kill_daemon, resume
from test_upgrade import SECOND, unpack

# flake8: noqa: F811


@pytest.fixture
def hosts(cluster):
    cluster.format("--timers", "fast")
    return cluster.join("alpha", "beta")


def generation_on(host):
    seen = host.status("guests/vm")["leases"][0]
    return seen["holder"]["generation"] if seen["state"] == "held" else 0


def end_for_a_revert(filer, old):
    """Returns the revert's call, and the generation that is kept for its next QEMU."""
    before = generation_on(filer.host)
    call = Guard(filer.host, "revert", "vm", xml=snapshot(*old.devices, state="running"))
    assert call.refusal is None
    old.process.kill()
    old.process.wait()
    return call, eventually(lambda: (now := generation_on(filer.host)) > before and now)


def start_waiter(host):
    waiter = host.start_tenure("run", "guests/vm", "--wait", "600", "--", "sleep", "600")
    assert "waiting" in waiter.stderr.readline()


def test_a_job_that_waits_on_the_same_host_gets_no_lease_in_a_revert(hosts, filer, path):
    old = filer.start("vm", disk(path), key("vm"))
    start_waiter(hosts[0])
    call, kept = end_for_a_revert(filer, old)
    new = filer.start("vm", *old.devices)
    call.end()
    assert generation_on(hosts[0]) == kept
    new.process.kill()
    eventually(lambda: generation_on(hosts[0]) > kept)


def test_nor_does_another_guest(hosts, filer):
    old = filer.start("vm", key("vm"))
    _, kept = end_for_a_revert(filer, old)
    assert filer.launch("other", key("vm")).outcome != "started"
    filer.start("vm", key("vm"))
    assert generation_on(hosts[0]) == kept


@pytest.mark.parametrize("runs", [True, False])
def test_nor_a_command_that_wipes_its_volume(hosts, filer, path, runs):
    if runs:
        end_for_a_revert(filer, filer.start("vm", disk(path), key("vm")))
    else:
        filer.define("vm", disk(path), key("vm"))
        begin_revert(hosts[0], disk(path))
    assert Guard(hosts[0], "volume", str(path)).refusal
    filer.start("vm", disk(path), key("vm"))


def test_nor_one_that_adds_a_partition_to_it(hosts, filer, path):
    end_for_a_revert(filer, filer.start("vm", disk(path), key("vm")))
    assert Guard(hosts[0], "pool", "add", xml=pool("disk", path)).refusal
    filer.start("vm", disk(path), key("vm"))


@pytest.mark.parametrize("guest", ["", str(uuid_of("other"))], ids=["no guest", "another guest"])
def test_nor_one_that_writes_a_file_over_it(hosts, filer, path, guest):
    path.write_text("data")
    end_for_a_revert(filer, filer.start("vm", disk(path), key("vm")))
    assert Guard(hosts[0], "open", str(path), guest).refusal
    assert Guard(hosts[0], "open", str(path), str(uuid_of("vm"))).refusal is None


def test_nor_a_start_whose_console_would_log_to_it(filer, path):
    path.write_text("data")
    end_for_a_revert(filer, filer.start("vm", disk(path), key("vm")))
    console = f"<serial type='file'><source path='{path}'/></serial>"
    assert "Failed to acquire lock" in filer.hook("other", "prepare", console).stderr


def test_a_revert_keeps_its_leases_across_a_restart_of_the_daemon(hosts, filer, path):
    old = filer.start("vm", disk(path), key("vm"))
    _, kept = end_for_a_revert(filer, old)
    for _ in range(2):
        crash_and_resume(hosts[0])
    assert generation_on(hosts[0]) == kept
    for host in hosts:
        start_waiter(host)
    filer.start("vm", *old.devices)
    assert generation_on(hosts[0]) == kept


def test_but_not_if_it_has_ended_meanwhile(hosts, filer, path):
    call, _ = end_for_a_revert(filer, filer.start("vm", disk(path), key("vm")))
    kill_daemon(hosts[0])
    call.end()
    resume(hosts[0])
    eventually(lambda: not hosts[0].status()["leases"])


def test_the_revert_of_a_suspended_guest_outwaits_a_long_drain(cluster, library, library_path):
    cluster.format("--drain", "12")
    [host] = cluster.join("alpha")
    libvirtd = Libvirtd(host, library_path)
    old = libvirtd.start("vm", lease("vm"))
    Guest(library, host.socket, old.process, [resource("vm")]).pause()
    old.save("paused")
    eventually(lambda: host.status("guests/vm")["leases"][0]["state"] == "offered", 2 * PATIENCE)
    call = Guard(host, "revert", "vm", xml=snapshot(lease("vm"), state="running"))
    assert call.refusal is None
    old.process.kill()
    old.process.wait()
    libvirtd.start("vm", lease("vm"))


@pytest.mark.parametrize("step", ["launch", "acquire", "qemu-img"])
def test_the_second_qemu_waits_for_the_daemon(hosts, filer, driver, path, step):
    path.write_text("data")
    devices, own = (disk(path), key("vm")), resource("vm", "/tenure/image-disk-1")
    _, kept = end_for_a_revert(filer, filer.start("vm", *devices))
    qemu = filer.launch("vm", *devices) if step == "acquire" else None
    kill_daemon(hosts[0])
    succeeds = {
        "launch": lambda: filer.launch("vm", *devices).outcome == "started",
        "acquire": lambda: driver(qemu, own).resume() is None,
        "qemu-img": lambda: not Guard(hosts[0], "open", str(path), str(uuid_of("vm"))).refusal}
    with ThreadPoolExecutor() as threads:
        outcome = threads.submit(succeeds[step])
        assert not wait([outcome], WRONG_RELEASE_SHOWS).done
        resume(hosts[0])
        assert outcome.result()
    assert generation_on(hosts[0]) == kept


def test_any_other_start_is_refused_at_once(hosts, filer):
    call, _ = end_for_a_revert(filer, filer.start("vm", key("vm")))
    kill_daemon(hosts[0])
    began = time.monotonic()
    assert "cannot reach tenured" in filer.launch("other", key("other")).outcome
    call.end()
    assert "cannot reach tenured" in filer.launch("vm", key("vm")).outcome
    assert time.monotonic() - began < 30  # As long as one in a revert waits.


def test_it_needs_no_wills(cluster, library_path):
    cluster.disks = [unpack(SECOND, cluster.folder / "hundred")]
    assert cluster.tenure("maintain", *cluster.disks, "--timers", "fast").returncode == 0
    [host] = cluster.join("alpha")
    assert "no room" in host.tenure("lost").stderr
    libvirtd = Libvirtd(host, library_path)
    call, kept = end_for_a_revert(libvirtd, libvirtd.start("vm", lease("vm"), lease("dropped")))
    libvirtd.start("vm", lease("vm"))
    call.end()
    assert generation_on(host) == kept and host.gets("guests/dropped", wait=PATIENCE)


def hold_witness(host, folder):
    """It is listed when the host dies, whatever else is."""
    (folder / "witness").write_text("witness")
    host.hold("witness", "--definition", folder / "witness", "--wait", "30")


def lost_after_death(alpha, beta):
    kill_daemon(alpha)
    assert beta.start_tenure("lost", "--watch").stdout.readline()
    return lost(beta)


def test_a_guest_that_a_revert_started_is_lost_with_its_image_disks(hosts, filer, path, tmp_path):
    filer.define("vm", disk(path), key("vm"))
    call = begin_revert(hosts[0], disk(path))
    filer.start("vm", disk(path), key("vm"))
    call.end()
    hold_witness(hosts[0], tmp_path)
    assert hosts[0].status("guests/vm")["leases"][0]["image_disks"] == [1]
    assert lost_after_death(*hosts)["guests/vm"]["image_disks"] == [1]


def suspend_without_its_array(cluster, vm, driver):
    guest = driver(vm.qemu, resource("vm"))
    guest.resume()
    cluster.stop_disk(0)
    guest.pause()
    vm.qemu.save("paused")
    Guard(vm.host, "suspended", "vm").end()  # As the preloaded library does, within that call.
    return guest


def test_a_suspend_that_cannot_drain_counts_at_once(cluster, hosts, vm, driver, tmp_path):
    hold_witness(hosts[0], tmp_path)
    suspend_without_its_array(cluster, vm, driver)
    vm.qemu.toggle("park")
    assert lost_after_death(*hosts).get(guest_lease("vm"), {}).get("definition") != "ready"


def test_and_its_resume_brings_the_definition_back(cluster, vm, driver):
    guest = suspend_without_its_array(cluster, vm, driver)
    assert vm.state() is None
    guest.resume()
    vm.qemu.save()
    vm.await_published("first")
