"""A guest is on the disks, with its destination's definition, before it runs there."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from libvirtd_files import Guard, Libvirtd, definitions_at, disk, guest_lease, lease
from sanlock_driver import Guest, Refused, resource
from small_cluster import WRONG_RELEASE_SHOWS, eventually
from test_libvirt_definitions import published_on
from test_libvirt_handovers import image_array_stalled
from test_libvirt_library import library, library_path  # noqa: F401
from test_lost import lost

# flake8: noqa: F811

NO_RESTART = "<metadata><ha xmlns='urn:tenure:ha:1' restart='no'/></metadata>"


class Migration:
    """It is at its switch. Neither host has a virsh, so no hook publishes anything."""

    def __init__(self, cluster, library, library_path):
        cluster.format("--timers", "fast")
        self.alpha, self.beta = cluster.join("alpha", "beta")
        source, self.destination = (Libvirtd(host, library_path) for host in (self.alpha, self.beta))
        for libvirtd in source, self.destination:
            libvirtd.mount(cluster.folder)
            libvirtd.configure_tenure(f'[image_disks]\n"{cluster.folder}/*" = [0]\n')
        self._library = library
        qemu = source.start("vm", lease("vm"))
        qemu.save("paused", "migration out", reason="migration")
        self.source = Guest(library, self.alpha.socket, qemu.process, [resource("vm")])
        self.source.pause()
        self._state = self.source.state

    def prepare(self, *noted, given=None):
        """Another hook may have changed what ours has `noted`."""
        assert self.destination.hook("vm", "migrate", lease("vm"), *noted).stdout == ""
        self.qemu = self.destination.launch("vm", lease("vm"), *(given or noted),
                                            job="migration in", lock_state=self._state)

    def switch(self, monkeypatch):
        monkeypatch.setenv("TENURE_LIBVIRT_ROOT", str(self.destination.root))
        Guest(self._library, self.beta.socket, self.qemu.process, [resource("vm")],
              self._state).resume()

    def definition(self):
        return definitions_at(self.beta.socket).get("vm")


@pytest.fixture
def migration(cluster, library, library_path):
    return Migration(cluster, library, library_path)


@pytest.fixture
def images(cluster):
    for name in "old", "new":
        (cluster.folder / name).touch()
    return disk(cluster.folder / "old"), disk(cluster.folder / "new")


def test_one_whose_destination_dies_as_it_arrives_is_lost_there(migration, images, monkeypatch):
    migration.prepare(images[1])
    migration.switch(monkeypatch)
    migration.beta.daemon.kill()
    assert migration.alpha.start_tenure("lost", "--watch").stdout.readline()
    found = lost(migration.alpha)[guest_lease("vm")]
    assert (found["host_name"], found["definition"]) == ("beta", "ready")
    assert images[1] in published_on(migration.alpha)


def test_its_passwords_are_for_root_alone_and_go_with_it(migration):
    migration.prepare()
    notes = migration.destination.root / "run/libvirt/tenure/arrivals"
    assert notes.stat().st_mode & 0o077 == 0 and list(notes.iterdir())
    migration.destination.hook("vm", "stopped")
    assert not list(notes.iterdir())


def test_one_that_is_not_to_be_restarted_gets_no_definition(migration, monkeypatch):
    migration.prepare(NO_RESTART)
    migration.switch(monkeypatch)
    assert migration.definition() is None


def listed_as(migration):
    """A definition that was never ready has no name."""
    return list(definitions_at(migration.beta.socket).values())


def test_one_whose_images_another_hook_has_changed_is_changing(migration, images, monkeypatch):
    migration.prepare(images[0], given=[images[1]])
    migration.switch(monkeypatch)
    assert listed_as(migration) == ["changing"]


def test_so_is_one_for_which_a_change_is_waiting(migration, monkeypatch):
    migration.prepare()
    assert Guard(migration.beta, "change", "vm", xml="disks ").refusal is None
    migration.switch(monkeypatch)
    assert listed_as(migration) == ["changing"]


def test_a_change_that_begins_in_the_switch_is_marked_after_it(migration, monkeypatch):
    migration.prepare()
    migration.switch(monkeypatch)
    with ThreadPoolExecutor() as threads:
        change = threads.submit(Guard, migration.beta, "change", "vm", xml="disks ")
        assert not wait([change], WRONG_RELEASE_SHOWS).done
        assert migration.definition() == "ready"
        migration.qemu.save()
        assert change.result().refusal is None
    assert migration.definition() == "changing"


@pytest.mark.xfail(strict=True, raises=Refused, reason="S220")
def test_its_source_resumes_it_if_the_destination_dies_before_it_ran(cluster, migration,
                                                                     monkeypatch):
    def own_lease():
        return migration.alpha.status(guest_lease("vm"))["leases"][0]

    (cluster.folder / "witness").touch()
    migration.beta.hold("witness", "--definition", cluster.folder / "witness", "--wait", "30")
    migration.prepare()
    eventually(lambda: own_lease()["state"] == "offered")
    with ThreadPoolExecutor() as threads, image_array_stalled(cluster):
        switch = threads.submit(migration.switch, monkeypatch)
        eventually(lambda: own_lease()["state"] == "claimed")
        migration.beta.daemon.kill()
        assert switch.exception()
    assert migration.alpha.start_tenure("lost", "--watch").stdout.readline()
    monkeypatch.delenv("TENURE_LIBVIRT_ROOT")
    migration.source.resume()
