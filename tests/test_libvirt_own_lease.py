"""Each guest has a lease of its own, which also has its <shareable/> disks' arrays."""

import pytest
from libvirtd_files import Guard, Libvirtd, guest_lease, lease
from sanlock_driver import resource
from small_cluster import eventually
from test_libvirt_guards import network_disk
from test_libvirt_guests import driver, findings, image, libvirtd  # noqa: F401
from test_libvirt_handovers import image_array_stalled
from test_libvirt_library import library, library_path  # noqa: F401
from test_libvirt_shareable_disks import SHAREABLE, with_mirror

# flake8: noqa: F811

OWN = guest_lease("vm")
ON_0, ON_1, ON_2 = (network_disk("rbd", f"array-{n}/lun", extra=SHAREABLE) for n in range(3))
MAP = "[image_disks]\n" + "".join(f'"rbd://array-{n}/*" = [{n}]\n' for n in range(3))


@pytest.fixture
def here(libvirtd):
    libvirtd.configure_tenure(MAP)
    return libvirtd


@pytest.fixture
def there(hosts, library_path):
    other = Libvirtd(hosts[1], library_path)
    other.configure_tenure(MAP)
    return other


def seen(host):
    return host.status(OWN)["leases"][0]


def await_arrays(host, *arrays):
    eventually(lambda: seen(host)["image_disks"] == list(arrays))


@pytest.mark.parametrize("devices", [[], [ON_0]], ids=["no disk", "a shareable disk"])
def test_a_guest_runs_on_one_host_at_a_time(here, there, devices):
    qemu = here.start("vm", *devices)
    assert f'lease "{OWN}": held by host alpha' in there.launch("vm", *devices).outcome
    there.start("another", *devices)
    qemu.process.kill()
    qemu.process.wait()
    there.start("vm", *devices)


def test_it_is_kept_through_a_pause(here, there, driver):
    qemu = here.start("vm", ON_0)
    guest = driver(qemu)
    guest.pause()
    qemu.save("paused", lock_state=guest.state)
    assert OWN in there.launch("vm", ON_0).outcome
    guest.resume()
    assert not seen(here.host)["offered"]


def test_a_running_guest_is_adopted_with_its_copys_array_too(hosts, here):
    here.configure(locking=False)
    here.start("vm", with_mirror(ON_0, ON_1))
    here.configure()
    assert OWN in findings(hosts[0])[0]
    assert hosts[0].tenure("adopt").returncode == 0
    await_arrays(hosts[0], 0, 1)


def test_it_gains_the_array_of_a_plug_or_a_copy_before_qemu_does(hosts, here, driver):
    qemu = here.start("vm", lease("vm"), ON_0)
    await_arrays(hosts[0], 0)
    for kind, xml, arrays in ("plug", ON_1, [0, 1]), ("copy", ON_2, [0, 1, 2]):
        call = Guard(hosts[0], kind, "vm", xml=xml)
        assert call.refusal is None
        await_arrays(hosts[0], *arrays)
        assert seen(hosts[0])["holder"]["pid"] == qemu.process.pid and not seen(hosts[0])["offered"]
        call.end()

    # The status may not list the disk yet.
    guest = driver(qemu, resource("vm"))
    guest.pause()
    qemu.save("paused", lock_state=guest.state)
    guest.resume()
    eventually(lambda: not seen(hosts[0])["offered"])
    assert seen(hosts[0])["image_disks"] == [0, 1, 2]


def test_a_plug_is_refused_if_the_lease_cannot_gain_its_array(cluster, hosts, here):
    qemu = here.start("vm", ON_0)
    with image_array_stalled(cluster):
        assert "cannot gain an image disk" in Guard(hosts[0], "plug", "vm", xml=ON_1).refusal
    assert seen(hosts[0])["holder"]["pid"] == qemu.process.pid and not seen(hosts[0])["offered"]


def test_a_pause_drains_the_array_of_a_disk_that_was_plugged_in(cluster, hosts, here, driver):
    qemu = here.start("vm")
    plug = Guard(hosts[0], "plug", "vm", xml=ON_0)
    qemu.devices.append(ON_0)
    qemu.save()
    plug.end()
    guest = driver(qemu)
    with image_array_stalled(cluster):
        guest.pause()
        # A claim follows the offer that the pause would have opened.
        assert hosts[0].gets("another lease")
        assert not seen(hosts[1])["offered"]
    eventually(lambda: seen(hosts[1])["offered"])


def test_a_refused_start_begins_with_its_reason(here, there):
    here.start("vm")
    assert there.launch("vm").outcome.startswith(f'Failed to acquire lock: Tenure: lease "{OWN}"')


@pytest.mark.parametrize("killed", [False, True], ids=["powered off", "killed"])
def test_the_log_says_how_a_guest_ended(hosts, here, killed):
    """Nobody reaps it yet, so any kernel still has its status."""
    process = here.start("vm").process
    process.kill() if killed else process.stdin.close()
    eventually(lambda: f'{"abandoned" if killed else "released"} guest "vm"' in hosts[0].log())
    assert (f"process {process.pid} was killed by signal 9" in hosts[0].log()) == killed

    log = here.root / "var/log/libvirt/qemu/vm.log"
    log.parent.mkdir(parents=True)
    log.write_text("".join(f"2027-01-08 12:00:00.000+0000: shutting down, reason={reason}\n"
                           for reason in ("saved", "crashed" if killed else "shutdown")))
    assert ("was killed" if killed else "powered off") in here.hook("vm", "stopped").stderr
