"""What an operator is told of guests that are down, or that would stay so."""

import json
import time

from libvirtd_files import Libvirtd, guest_lease
from small_cluster import WRONG_RELEASE_SHOWS, eventually
from test_libvirt_definitions import vm  # noqa: F401
from test_libvirt_guests import libvirtd  # noqa: F401
from test_libvirt_library import library_path  # noqa: F401
from test_lost import lost
from test_monitoring import metrics

# flake8: noqa: F811


def findings(host, check):
    report = json.loads(host.tenure("doctor", "--json").stdout)
    return [each["summary"] for each in report["findings"] if each["check"] == check]


def test_a_cluster_is_not_healthy_while_a_guest_is_down(cluster, tmp_path):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    (tmp_path / "xml").write_text("one")
    alpha.hold("a lock")
    alpha.hold("db", "--definition", tmp_path / "xml")
    eventually(lambda: metrics(beta).get("guests_down") == 0)
    alpha.daemon.kill()
    eventually(lambda: "db" in lost(beta))

    status = beta.status()
    assert (status["health"], status["guests_down"]) == ("degraded", 1)
    assert "1 guest is down (db)" in beta.tenure("status").stdout.splitlines()[0]
    assert findings(beta, "guests-down") == ["no host has started 1 lost guest"]
    eventually(lambda: metrics(beta).get("guests_down") == 1)

    assert beta.tenure("lost", "--forget", "db").returncode == 0
    eventually(lambda: beta.status()["health"] == "healthy")
    eventually(lambda: metrics(beta).get("guests_down") == 0)
    assert findings(beta, "guests-down") == []


def test_nor_while_its_second_start_hangs(cluster, tmp_path, python):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    (tmp_path / "xml").write_text("one")
    alpha.hold("db", "--definition", tmp_path / "xml")
    alpha.daemon.kill()
    rescuer = python(beta, """
        [db] = next(filter(None, client.watch_lost()))
        client.give_back("db", client.rescue(db, wait=30))
        print(client.rescue(client.lost()[0], wait=30))
        input()
        """)
    int(rescuer.stdout.readline())
    assert beta.status()["health"] == "degraded"


def test_the_doctor_names_a_guest_that_could_not_be_restarted(vm):
    assert findings(vm.host, "guest-restart") == []
    assert any("none lacks" in summary for summary in findings(vm.host, "guests"))
    (state := vm.libvirtd.root / "state").touch()

    change = vm.change("disks ")
    assert findings(vm.host, "guest-restart") == [
        'guest "vm" will not be restarted if this host dies: the disks do not have its definition']
    change.end()
    eventually(lambda: findings(vm.host, "guest-restart") == [])

    vm.qemu.devices.append(f"<disk><source file='{state}'/><target dev='sdb'/><readonly/></disk>")
    vm.qemu.save()
    assert findings(vm.host, "guest-restart") == [
        f'guest "vm" can be restarted only on a host that has its own copy of "{state}"']

    vm.qemu.devices.append(f"<os><nvram>{state}</nvram></os>")
    vm.qemu.save()
    assert findings(vm.host, "guest-restart") == [
        f'guest "vm" will not be restarted if this host dies: no other host can reach "{state}"']
    assert not any("none lacks" in summary for summary in findings(vm.host, "guests"))


def test_a_libvirt_guest_with_no_definition_is_down_under_its_name(cluster, library_path,
                                                                   monkeypatch):
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    libvirtd = Libvirtd(alpha, library_path)
    monkeypatch.setenv("TENURE_LIBVIRT_ROOT", str(libvirtd.root))
    libvirtd.start("uefi")
    assert libvirtd.hook("uefi", "started").returncode == 0
    alpha.hold("--image", "rbd://pool/swap")
    (last := cluster.folder / "last").write_text("Once this is saved, so is all the rest.")
    assert alpha.tenure("run", "last", "--definition", last, "--", "true").returncode == 0
    alpha.daemon.kill()

    leases = eventually(lambda: lost(beta))
    assert leases.pop(guest_lease("uefi"))["guest_name"] == "uefi"
    assert [lease["image"] for lease in leases.values()] == ["rbd://pool/swap"]
    text = beta.tenure("lost").stdout
    assert 'guest "uefi"; it has no definition' in text and 'image "rbd://pool/swap"' in text
    assert "1 guest is down (uefi)" in beta.status()["health_detail"]


def test_it_counts_among_thousands_of_lost_locks(cluster, library_path, monkeypatch, python):
    """S500."""
    cluster.format("--renew", "1", "--fence", "10")
    alpha, beta = cluster.join("alpha", "beta")
    libvirtd = Libvirtd(alpha, library_path)
    monkeypatch.setenv("TENURE_LIBVIRT_ROOT", str(libvirtd.root))
    libvirtd.start("uefi")
    assert libvirtd.hook("uefi", "started").returncode == 0
    holder = python(alpha, """
        held = client.acquire_all([f"lock-{number}" for number in range(2100)], wait=60)
        print("held")
        input()
        """)
    assert holder.stdout.readline() == "held\n"
    time.sleep(WRONG_RELEASE_SHOWS)  # A lease is listed up to a second after its grant.
    alpha.daemon.kill()
    eventually(lambda: len(lost(beta)) > 2100)
    eventually(lambda: metrics(beta).get("guests_down") == 1)
