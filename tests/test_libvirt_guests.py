"""What Tenure makes of libvirtd's files. scripts/test-libvirt has the same under real libvirt."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from libvirtd_files import Libvirtd, automatic, automatic_name, disk, guest_lease, lease, named
from sanlock_driver import Guest, Refused, resource
from small_cluster import PATIENCE, WRONG_RELEASE_SHOWS, eventually
from test_lease_states import join
from test_libvirt_library import expect, library, library_path  # noqa: F401
from test_restart import kill_daemon

AUTOMATIC = "auto_disk_leases = 1\nhost_id = 1\n"
UNKNOWN_VOLUME = ("<disk type='volume'><driver type='raw'/>"
                  "<source pool='iscsi' volume='unit:0:0:1'/></disk>")
NETWORK_DISK = "<disk type='network'><source protocol='rbd' name='a/b'/><target dev='vdb'/></disk>"


@pytest.fixture
def libvirtd(hosts, library_path, monkeypatch):  # noqa: F811
    """The first host's."""
    libvirtd = Libvirtd(hosts[0], library_path)
    monkeypatch.setenv("TENURE_LIBVIRT_ROOT", str(libvirtd.root))
    return libvirtd


@pytest.fixture
def driver(hosts, library):  # noqa: F811
    return lambda qemu, *resources, state=None: Guest(library, hosts[0].socket, qemu.process,
                                                      resources, state)


@pytest.fixture
def image(tmp_path):
    """Its path has a link in it, as those of LVM and multipath do."""
    (tmp_path / "dm-3").touch()
    (tmp_path / "vm").symlink_to("dm-3")
    return tmp_path / "vm"


def holder_of(host, name):
    return (host.status(name)["leases"][0]["holder"] or {}).get("host_name")


def state_of_an_ended_guest(hosts, libvirtd, driver):
    ended = driver(libvirtd.start("vm", lease("vm")), resource("vm"))
    ended.pause()
    ended.destroy()
    assert hosts[1].gets("guests/vm", wait=PATIENCE)
    return ended.state


@pytest.mark.parametrize("job", ["start", "none"], ids=["at once", "after a paused start"])
def test_a_new_qemu_runs_though_it_is_given_the_last_ones_state(hosts, libvirtd, driver, job):
    stale = state_of_an_ended_guest(hosts, libvirtd, driver)
    qemu = libvirtd.launch("vm", lease("vm"), lock_state=stale)
    qemu.save("paused", job, stale)
    assert libvirtd.hook("vm", "started").returncode == 0
    driver(qemu, resource("vm"), state=stale).resume()
    expect(hosts[1], hosts[0], "vm")


def test_so_does_one_whose_lease_only_the_driver_can_name(hosts, libvirtd, driver):
    stale = state_of_an_ended_guest(hosts, libvirtd, driver)
    libvirtd.configure(driver=AUTOMATIC)
    qemu = libvirtd.launch("vm", UNKNOWN_VOLUME, lock_state=stale)
    driver(qemu, resource("vm"), state=stale).resume()
    expect(hosts[1], hosts[0], "vm")


@pytest.mark.parametrize("job", ["migration in", "none"])
def test_an_arriving_guest_whose_lease_has_moved_on_does_not_run(hosts, libvirtd, driver, job):
    stale = state_of_an_ended_guest(hosts, libvirtd, driver)
    qemu = libvirtd.launch("vm", lease("vm"), job="migration in", lock_state=stale)
    qemu.save("paused", job, stale)
    with pytest.raises(Refused, match="the lease has moved on"):
        driver(qemu, resource("vm"), state=stale).resume()


def test_qemu_does_not_start_without_its_leases_unless_it_is_arriving(hosts, libvirtd, image):
    libvirtd.configure(driver=AUTOMATIC)
    hosts[1].hold(automatic_name(image))
    assert "held by host beta" in libvirtd.launch("vm", disk(image)).outcome
    assert libvirtd.launch("vm", disk(image), job="migration in").outcome == "started"


def test_a_start_waits_for_the_writes_of_a_guest_that_has_ended(cluster, libvirtd):
    ended = libvirtd.start("vm", lease("vm"))
    array = cluster.servers[cluster.disks[0]]
    array.send_signal(signal.SIGSTOP)
    ended.process.kill()
    threading.Timer(8, array.send_signal, [signal.SIGCONT]).start()
    assert libvirtd.launch("vm", lease("vm")).outcome == "started"


def test_a_network_disk_needs_a_lease_unless_the_operator_says_otherwise(libvirtd):
    libvirtd.configure(driver=AUTOMATIC)
    assert 'disk "vdb", and has no <lease>' in libvirtd.launch("vm", NETWORK_DISK).outcome
    libvirtd.start("vm", NETWORK_DISK, lease("vm"))
    libvirtd.configure(driver="require_lease_for_disks = 0")
    libvirtd.start("other", NETWORK_DISK.replace("a/b", "a/c"))


def test_so_does_a_qcow2_volume_that_qemu_would_open_before_its_automatic_lease(libvirtd):
    libvirtd.configure(driver=AUTOMATIC)
    assert "has no <lease>" in libvirtd.launch("vm", UNKNOWN_VOLUME.replace("raw", "qcow2")).outcome


@pytest.mark.parametrize("key", ["vm ", " vm", " ", "\nvm", "\ufeffvm"])
def test_a_key_is_never_trimmed(hosts, libvirtd, key):
    assert "U+" in libvirtd.launch("vm", lease(key)).outcome
    libvirtd.configure(locking=False)
    libvirtd.start("vm", lease(key))
    assert "not adopted: the key" in hosts[0].tenure("adopt").stdout
    assert hosts[0].status()["leases"] == []


def test_an_image_keeps_its_lease_until_qemu_closes_it(hosts, libvirtd, driver, image):
    libvirtd.configure(driver=AUTOMATIC)
    qemu = libvirtd.start("vm", disk(image))
    qemu.toggle(image)
    guest = driver(qemu, automatic(image))
    guest.resume()  # A reboot.
    guest.attach(automatic(image))
    guest.detach(guest.resources[1])  # The plug has failed.
    assert holder_of(hosts[1], automatic_name(image)) == "alpha"

    qemu.toggle(image)
    guest.detach(guest.resources[0])
    assert hosts[1].gets(automatic_name(image), wait=PATIENCE)


def test_the_map_has_an_automatic_leases_image_disks(cluster, library_path, library,  # noqa: F811
                                                     monkeypatch, image):
    def image_disks():
        return host.status(automatic_name(image))["leases"][0]["image_disks"]

    cluster.format()
    host = join(cluster, "alpha", settings=f'[image_disks]\n"{image.parent}/v*" = [1]\n')
    libvirtd = Libvirtd(host, library_path)
    libvirtd.configure(driver=AUTOMATIC)
    monkeypatch.setenv("TENURE_LIBVIRT_ROOT", str(libvirtd.root))
    qemu = libvirtd.start("vm", disk(image))
    eventually(lambda: image_disks() == [1])

    settings = host.folder / "tenure.toml"
    settings.write_text(settings.read_text().replace("[1]", "[1, 2]"))
    eventually(lambda: host.tenure("restart").returncode == 0)
    guest = Guest(library, host.socket, qemu.process, [automatic(image)])
    guest.resume()  # A reboot, whose failure would kill the guest.
    guest.pause()
    guest.resume()
    eventually(lambda: image_disks() == [1, 2])


def test_an_open_overlay_that_the_status_lacks_keeps_its_lease(hosts, libvirtd, driver, image):
    qemu, overlay = libvirtd.start("vm"), image.resolve()
    guest = driver(qemu)
    guest.attach(automatic(overlay), named(overlay))
    qemu.toggle(overlay)
    guest.detach(*guest.resources)
    assert holder_of(hosts[1], automatic_name(overlay)) == "alpha"


def test_a_volume_with_no_known_path_is_pinned_by_a_second_plug(libvirtd, driver, image):
    libvirtd.configure(driver=AUTOMATIC)
    guest = driver(libvirtd.start("vm", UNKNOWN_VOLUME), automatic(image))
    guest.resume()
    guest.attach(automatic(image))
    with pytest.raises(Refused, match="taken twice"):
        guest.detach(guest.resources[1])


def test_a_lease_that_is_listed_twice_goes_with_its_last_unplug(hosts, libvirtd, driver):
    qemu = libvirtd.start("vm", lease("vm"), lease("vm"))
    guest = driver(qemu, resource("vm"), resource("vm"))
    guest.resume()
    guest.detach(guest.resources[0])
    expect(hosts[1], hosts[0], "vm")

    qemu.devices.pop()
    qemu.save()
    guest.resume()  # A reboot.
    guest.detach(guest.resources[0])
    assert hosts[1].gets("guests/vm", wait=PATIENCE)


def test_the_hook_takes_over_the_offer_of_a_guest_that_arrives_paused(cluster, hosts, libvirtd,
                                                                      library):  # noqa: F811
    alpha, beta = hosts
    source = Guest(library, beta.socket, cluster.start("sleep", "600"), [resource("vm")])
    source.resume()
    source.pause()
    qemu = libvirtd.launch("vm", lease("vm"), job="migration in", lock_state=source.state)
    assert libvirtd.hook("vm", "started").returncode == 0
    qemu.save("paused", lock_state=source.state)
    expect(beta, alpha, "vm")


def test_a_guest_that_sends_no_state_arrives_only_if_its_lease_is_free(hosts, libvirtd):
    qemu = libvirtd.launch("vm", lease("vm"), job="migration in")
    assert libvirtd.hook("vm", "started").returncode == 0
    hosts[1].hold("guests/vm")
    expect(*hosts, "vm")
    assert "Resume the guest before" in libvirtd.hook("vm", "started").stderr
    qemu.process.kill()


def test_a_lease_cannot_be_listed_for_two_sets_of_image_disks(libvirtd):
    twice = lease("vm"), lease("vm").replace("image-disk-0", "image-disk-1")
    assert "listed with two paths" in libvirtd.launch("vm", *twice).outcome


def test_a_host_that_cannot_read_the_leases_refuses_a_migration_early(cluster, libvirtd):
    libvirtd.launch("vm", lease("vm"), job="migration in", lock_state=b"tenure1 guests/vm=1")
    cluster.stop_disk(0)
    cluster.stop_disk(1)
    refused = libvirtd.hook("vm", "started")
    assert refused.returncode == 1 and "not been able to read the leases" in refused.stderr


@pytest.mark.parametrize("returns", [True, False])
def test_a_destination_gives_an_image_disk_time_to_return(cluster, hosts, libvirtd, returns):
    hosts[1].hold("guests/vm", "--image-disk", "0")
    state = f"tenure1 guests/vm={hosts[1].status('guests/vm')['leases'][0]['holder']['generation']}"
    libvirtd.launch("vm", lease("vm"), job="migration in", lock_state=state.encode())
    server = cluster.servers[cluster.disks[0]]
    server.send_signal(signal.SIGSTOP)
    eventually(lambda: hosts[0].status()["disks"][0]["state"] == "unreachable")
    with ThreadPoolExecutor() as pool:
        hook = pool.submit(libvirtd.hook, "vm", "started")
        if returns:
            wait([hook], timeout=2)  # Time for it to refuse, if it would.
            server.send_signal(signal.SIGCONT)
    said = hook.result().stderr
    assert said == "" if returns else "cannot reach disk 0" in said
    assert hook.result().returncode == (not returns)


def findings(host, level="problem", check="guests"):
    report = json.loads(host.tenure("doctor", "--json").stdout)
    return [finding["summary"] for finding in report["findings"]
            if (finding["check"], finding["level"]) == (check, level)]


def adopt(host):
    done = host.tenure("adopt", "--json")
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    assert done.returncode == any(line["reason"] for line in lines)
    return {line["guest"]: line["reason"] or line["outcome"] for line in lines}


def test_doctor_finds_guests_with_no_lease_and_adopt_takes_what_it_can(hosts, libvirtd, image):
    alpha, beta = hosts
    libvirtd.configure(locking=False)
    plain = libvirtd.start("a,b", disk(image), lease("a"))
    libvirtd.start("bare", disk(image))
    libvirtd.start("leaving", lease("leaving")).save(job="migration out")
    libvirtd.start("reader", disk(image, "<readonly/>"))
    libvirtd.start("stale", lease("stale")).save("paused", lock_state=b"tenure1 guests/stale=1")
    libvirtd.start("twin", lease("twin"))
    libvirtd.launch("arriving", lease("arriving"), job="migration in")
    libvirtd.start("ended", lease("ended")).process.communicate()
    beta.hold("guests/twin")
    assert [found.split('"')[1] for found in findings(alpha)] == [
        "a,b", "bare", "leaving", "reader", "stale", "twin"]
    assert "lock manager is off" in findings(alpha, "warning")[0]

    outcomes = adopt(alpha)
    assert "held by host beta" in outcomes.pop("twin") and "moved on" in outcomes.pop("stale")
    assert outcomes == {"a,b": "adopted", "arriving": "starting", "reader": "adopted",
                        "bare": 'it writes to disk "vda", and has no <lease>',
                        "leaving": "it is migrating away"}
    assert len(findings(alpha)) == 4
    expect(beta, alpha, "a")
    plain.process.kill()
    assert beta.gets("guests/a", wait=PATIENCE)


def test_doctor_names_guests_whose_cache_no_start_can_mend(hosts, libvirtd, image):
    libvirtd.mount(image.parent)
    libvirtd.configure(locking=False)
    for mode in ("none", "directsync", "writeback", "writethrough", "unsafe"):
        libvirtd.start(mode, disk(image, f"<driver cache='{mode}'/>"), lease(mode))
        libvirtd.start(f"shared-{mode}", disk(image, f"<driver cache='{mode}'/><shareable/>"))
    libvirtd.start("default", disk(image), lease("default"))
    libvirtd.start("shared", disk(image, "<shareable/>"))
    assert [found.split('"')[1] for found in findings(hosts[0], check="guest-cache")] == [
        "shared-unsafe", "shared-writeback", "shared-writethrough", "unsafe"]


def test_a_restart_of_libvirtd_adopts_guests_once_the_lock_manager_is_on(hosts, libvirtd, image):
    alpha, beta = hosts
    libvirtd.configure(locking=False)
    libvirtd.start("vm", disk(image))
    libvirtd.start("volume", UNKNOWN_VOLUME)
    libvirtd.configure(driver=AUTOMATIC)
    for name in "vm", "volume":
        assert libvirtd.hook(name, "reconnect").returncode == 0

    eventually(lambda: holder_of(beta, automatic_name(image)) == "alpha")
    eventually(lambda: holder_of(beta, guest_lease("volume")) == "alpha")
    [problem] = findings(alpha)
    assert "only libvirtd knows" in problem


def test_with_no_daemon_nothing_is_called_protected(hosts, libvirtd):
    alpha, _ = hosts
    libvirtd.start("vm", lease("vm"))
    kill_daemon(alpha)
    assert findings(alpha, "ok") == [] and "cannot tell" in findings(alpha, "warning")[0]
    assert alpha.tenure("adopt").returncode == 69
    assert libvirtd.hook("vm", "reconnect").returncode == 0


def run_that_starts(host, libvirtd, guests, *words):
    """Returns a `tenure run` whose command has ended, and the guests that started meanwhile."""
    run = host.hold(*words)
    qemus = [libvirtd.start(name) for name in guests]
    run.stdin.close()
    return run, qemus


@pytest.mark.parametrize("name", ["vm", "guests/vm", "unlike-the-guests"])
def test_tenure_run_waits_for_a_guest_that_libvirt_starts_meanwhile(hosts, libvirtd, name):
    alpha, beta = hosts
    libvirtd.configure(locking=False)
    libvirtd.start("older")
    run, [qemu] = run_that_starts(alpha, libvirtd, ["vm"], name)
    assert 'waiting for guest "vm"' in run.stderr.readline()
    assert not beta.gets(name, wait=WRONG_RELEASE_SHOWS)
    qemu.process.kill()
    assert run.wait(PATIENCE) == 0 and beta.gets(name)


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
def test_the_guest_that_a_run_names_keeps_its_lease_when_the_run_is_killed(hosts, libvirtd, ending):
    alpha, beta = hosts
    libvirtd.configure(locking=False)
    run, [qemu, _] = run_that_starts(alpha, libvirtd, ["vm", "unrelated"], "vm")
    assert 'waiting for guest "vm"' in run.stderr.readline()
    run.send_signal(ending)
    run.wait(PATIENCE)
    time.sleep(WRONG_RELEASE_SHOWS)
    assert not beta.gets("vm")
    qemu.process.kill()
    assert beta.gets("vm", wait=PATIENCE)


def test_tenure_run_waits_for_a_guest_that_it_names_and_resumes(hosts, libvirtd):
    alpha, _ = hosts
    libvirtd.configure(locking=False)
    qemu = libvirtd.launch("vm")
    assert alpha.gets("vm")
    run = alpha.hold("vm")
    qemu.save("running")
    run.stdin.close()
    assert 'waiting for guest "vm"' in run.stderr.readline()


def test_tenure_run_waits_for_no_guest_that_is_guarded_otherwise(hosts, libvirtd):
    alpha, _ = hosts
    assert run_that_starts(alpha, libvirtd, ["vm"], "backup")[0].wait(PATIENCE) == 0

    libvirtd.configure(locking=False)
    bystander = alpha.hold("backup")
    owner, _ = run_that_starts(alpha, libvirtd, ["owned"], "owned")
    bystander.stdin.close()
    assert bystander.wait(PATIENCE) == 0 and owner.poll() is None
