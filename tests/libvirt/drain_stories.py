"""Drains of several guests, in which each is followed on its own, and what a drain leaves alone."""

import os
import signal
import time

import pytest
from comeback_stories import await_definition, hosts_running, lost, metadata
from hypervisors import disk, guest, own_lease
from lab import wait_until
from planned_stories import (CRASHES, await_one_copy, drain_words, listed, outcomes, run, serve,
                             signal_command)
from steps import await_holder, make_overlay, take_snapshot, turns

pytestmark = pytest.mark.parametrize("automatic, defines", [(True, False)], ids=[""])

BACKUP = """<domainbackup mode='pull'><server transport='unix' socket='/var/lib/backup/socket'/>
<disks><disk name='vda' type='file'><scratch file='/var/lib/backup/scratch'/></disk></disks>
</domainbackup>"""


class Gate:
    """Holds a guest's migration up at any of those hosts. Its libvirtd lists nothing meanwhile."""

    def __init__(self, name, hosts, step="started"):
        self._name, self._hosts = name, hosts
        for host in hosts:
            host.add_hook(name, f'[ "$1 $2" != "{name} {step}" ] || {{ touch /run/{name}.waits\n'
                                f"until [ -e /run/{name}.goes ]; do sleep 0.05; done; }}")

    def await_guest(self):
        return wait_until(lambda: [host for host in self._hosts
                                   if host.file(f"/run/{self._name}.waits").exists()],
                          f"{self._name} to be on its way")[0]

    def open(self):
        for host in self._hosts:
            host.file(f"/run/{self._name}.goes").touch()


class SlowCopy(Gate):
    """The same, as the copy of a large guest's memory does: only its new QEMU stands still."""

    def __init__(self, name, hosts):
        self._name, self._hosts = name, hosts
        for host in hosts:
            host.add_hook(name, f'[ "$1 $2" != "{name} started" ] || {{\n'
                                f'kill -STOP "$(cat /run/libvirt/qemu/{name}.pid)"\n'
                                f"touch /run/{name}.waits; }}")

    def open(self):
        os.kill(self.await_guest().qemu_pid(self._name), signal.SIGCONT)


def stop_after_the_take(site, gate):
    """Returns the destination of vm, and its QEMU there, which has the leases and has not run."""
    target = gate.await_guest()
    qemu = target.qemu_pid("vm")
    site.lab.do("freeze_host", hosts=[target.number], only="daemon", for_=7)
    gate.open()
    wait_until(lambda: site.hosts[0].lease(own_lease("vm"))["offered"], "the source's offer")
    time.sleep(1)  # For libvirtd to finish with QEMU, and ask for the leases.
    os.kill(qemu, signal.SIGSTOP)
    await_holder(site, target, own_lease("vm"))
    wait_until(lambda: target.definitions() or "restart='no'" in site.vm, "its definition")
    return target, qemu


def ends_of(drain):
    return outcomes(drain.communicate(timeout=300)[0])


def running(host):
    return set(host.virsh("list", "--state-running", "--name").split())


def test_a_guest_that_ends_in_its_migration_runs_again_while_the_next_takes_minutes(either_site):
    """K732. Release 0.5.0 had two minutes for that boot, and looked only after the last guest."""
    site = either_site
    alpha, *others = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    run(alpha, "large", image=site.data)
    gate, next_gate = Gate("vm", others), SlowCopy("large", others)
    drain = alpha.spawn_tenure(*drain_words(alpha))
    target, qemu = stop_after_the_take(site, gate)
    ended = time.monotonic()
    CRASHES["libvirtd"](site, target)
    os.kill(qemu, signal.SIGKILL)
    next_gate.await_guest()
    assert await_one_copy(site, site.hosts) is target
    time.sleep(max(0, ended + 125 - time.monotonic()))
    next_gate.open()
    assert [event for event, _ in ends_of(drain).values()] == ["moved", "moved"]
    assert turns(site.boot) == ["alpha", target.name]
    assert "ended in its migration" in target.tenure("events", "--kind", "restart").stdout


def test_one_that_has_arrived_unseen_and_been_stopped_is_not_booted(either_site):
    """K731. The drain stands still meanwhile, and the source's libvirtd dies at the switch."""
    site = either_site
    alpha, *others = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    gate = Gate("vm", others)
    drain = alpha.spawn_tenure(*drain_words(alpha))
    target, qemu = stop_after_the_take(site, gate)
    signal_command(alpha, signal.SIGSTOP)
    CRASHES["libvirtd"](site, alpha)
    os.kill(qemu, signal.SIGCONT)
    site.boot.await_writes(target)
    await_definition(target, "ready")
    make_overlay(site.data, site.boot)
    take_snapshot(target, site.data.path)
    target.virsh("destroy", "vm")
    wait_until(lambda: target.lease(own_lease("vm"))["state"] == "free", "its lease to be free")
    alpha.await_libvirtd()
    signal_command(alpha, signal.SIGCONT)
    event, reason = ends_of(drain)["vm"]
    assert hosts_running("vm", others) == []
    assert event == "failed" and "check its disks" in reason


def test_the_last_copy_of_a_guest_with_no_definition_is_kept(either_site):
    """K733."""
    site = either_site
    alpha, *others = site.hosts
    serve(site)
    site.vm = guest("vm", disk(site.boot), extra=metadata("restart='no'"))
    alpha.virsh("create", xml=site.vm)
    gate = Gate("vm", others)
    drain = alpha.spawn_tenure(*drain_words(alpha))
    target, _ = stop_after_the_take(site, gate)
    wait_until(lambda: listed(alpha)["vm"]["host_name"] != "host-0", "its new host to list it")
    site.lab.do("kill_host", hosts=[target.number])
    wait_until(lambda: own_lease("vm") in lost(alpha), "the verdict")
    reason = ends_of(drain)["vm"][1]
    assert alpha.state("vm") == "paused"
    assert "paused copy here is kept" in reason


@pytest.mark.parametrize("change, during", [("park", "first"), ("park", "vm"), ("label", "first")])
def test_a_guest_that_changes_during_a_migration_stays(either_site, change, during):
    """K735. libvirt changes no metadata during the guest's own."""
    alpha, *others = either_site.hosts
    serve(either_site, 'labels = ["gpu"]', "", "")
    run(alpha, "first")
    run(alpha, "vm")
    gate = Gate(during, others)
    drain = alpha.spawn_tenure(*drain_words(alpha))
    gate.await_guest()
    if change == "park":
        alpha.spawn_tenure("park", "vm", "--timeout=1")
        wait_until(lambda: "being parked" in str(listed(others[0])["vm"]["why"]), "the mark")
    else:
        alpha.virsh("metadata", "vm", "urn:tenure:ha:1", "--live", "--key", "ha", "--set",
                    "<ha needs='gpu'/>")
        await_definition(alpha, "ready")
    time.sleep(3)  # The drain looks twice a second.
    gate.open()
    reason = {"park": "it is being parked", "label": "no host has gpu"}[change]
    assert ends_of(drain)["vm"] == ("failed", reason)
    assert running(alpha) == {"vm"}


def fill_will(site, host):
    for size in 256 << 10, 32 << 10, 4 << 10, 400:
        for number in range(40):
            file = host.file(f"/var/lib/filler-{size}-{number}")
            file.write_bytes(os.urandom(size))
            holder = site.lab.spawn(host.number, "tenure", "run", file.name, "--definition", file,
                                    "--", "sh", "-c", "echo runs; exec sleep 600")
            if not holder.stdout.readline():
                break


def drain_to_a_full_will(site):
    alpha, beta, _ = site.hosts
    serve(site, "", "", 'memory = "1 MiB"')
    run(alpha, "one")
    run(alpha, "two")
    fill_will(site, beta)
    return outcomes(alpha.tenure(*drain_words(alpha)).stdout)


def test_a_guest_has_not_moved_if_it_has_lost_its_definition_on_the_way(either_site):
    """K773."""
    assert [event for event, _ in drain_to_a_full_will(either_site).values()] == 2 * ["failed"]
    assert running(either_site.hosts[0])


@pytest.mark.xfail(strict=True, reason="A303", raises=pytest.fail.Exception)
def test_no_guest_is_sent_to_a_host_whose_will_is_full(either_site):
    drain_to_a_full_will(either_site)
    if running(either_site.hosts[1]):
        pytest.fail("a guest has lost its definition")


def two_hosts_and_room_for_one_guest(site, attributes=""):
    serve(site, *3 * ['memory = "32 MiB"'])
    for host in site.hosts[:2]:
        run(host, host.name, attributes)
        assert host.tenure("cordon", f"host-{host.number}").returncode == 0


def test_a_migration_that_outlasts_its_drain_keeps_its_room(either_site):
    """K774."""
    alpha, beta, gamma = either_site.hosts
    two_hosts_and_room_for_one_guest(either_site)
    gate = SlowCopy("alpha", [gamma])
    alpha.spawn_tenure(*drain_words(alpha))
    gate.await_guest()
    signal_command(alpha, signal.SIGKILL)
    ends = ends_of(beta.spawn_tenure(*drain_words(beta)))
    assert ends == {"beta": ("failed", "no host has 32 MiB free")}
    again = alpha.spawn_tenure(*drain_words(alpha))
    gate.open()
    assert again.wait(120) == 0
    assert running(gamma) == {"alpha"}


@pytest.mark.xfail(strict=True, reason="A304", raises=pytest.fail.Exception)
def test_so_does_one_that_has_yet_to_reach_its_destination(either_site):
    alpha, beta, gamma = either_site.hosts
    two_hosts_and_room_for_one_guest(either_site)
    gate = Gate("alpha", [gamma], step="migrate")
    alpha.spawn_tenure(*drain_words(alpha))
    gate.await_guest()
    signal_command(alpha, signal.SIGKILL)
    ends_of(beta.spawn_tenure(*drain_words(beta)))
    gate.open()
    wait_until(lambda: "alpha" in running(gamma), "the first migration")
    if len(running(gamma)) > 1:
        pytest.fail("the host is overfilled")


def test_so_does_a_guest_with_no_definition(either_site):
    """K780."""
    two_hosts_and_room_for_one_guest(either_site, "restart='no'")
    drains = [host.spawn_tenure(*drain_words(host)) for host in either_site.hosts[:2]]
    events = [event for drain in drains for event, _ in ends_of(drain).values()]
    assert sorted(events) == ["failed", "moved"]


def test_but_not_twice_if_linux_counts_it_already(either_site):
    """A308. With no `memory`, a host offers what is available: here 144 of 320 MiB."""
    alpha, beta, _ = either_site.hosts
    beta.file("/run/meminfo").write_text("MemTotal: 327680 kB\nMemAvailable: 147456 kB\n")
    beta.shell("mount --bind /run/meminfo /proc/meminfo")
    serve(either_site, "", "", 'memory = "1 MiB"')
    for number in range(5):
        run(beta, f"other-{number}", "restart='no'")
    run(alpha, "vm")
    assert ends_of(alpha.spawn_tenure(*drain_words(alpha))) == {"vm": ("moved", "host-1")}


@pytest.mark.xfail(strict=True, reason="A312", raises=pytest.fail.Exception)
def test_one_that_its_destination_cannot_start_again_starts_elsewhere(either_site):
    site = either_site
    alpha, *others = site.hosts
    serve(site)
    run(alpha, "vm", image=site.boot)
    gate = Gate("vm", others)
    drain = alpha.spawn_tenure(*drain_words(alpha))
    target, qemu = stop_after_the_take(site, gate)
    target.add_hook("refuse", '[ "$2" != prepare ] || exit 1')
    os.kill(qemu, signal.SIGKILL)
    ends_of(drain)
    if not any(map(running, site.hosts)):
        pytest.fail("it is down, though another host could start it")


def test_a_backup_is_left_to_run(either_site):
    """K775."""
    alpha = either_site.hosts[0]
    serve(either_site)
    run(alpha, "vm", image=either_site.boot)
    alpha.shell("mkdir -m 777 /var/lib/backup; cd /var/lib/backup\n"
                "qemu-img create -qf qcow2 scratch 16M; chmod 666 scratch")
    alpha.file("/var/lib/backup/xml").write_text(BACKUP)
    alpha.virsh("backup-begin", "vm", str(alpha.file("/var/lib/backup/xml")), "--reuse-external")
    reason = ends_of(alpha.spawn_tenure(*drain_words(alpha)))["vm"][1]
    assert "Backup" in alpha.attempt("domjobinfo", "vm").stdout and "Backup" in reason


def test_a_host_whose_libvirtd_hangs_is_passed_over(either_site):
    """K783."""
    alpha, beta, gamma = either_site.hosts
    serve(either_site)
    for name in "abcd":
        run(alpha, name)
    os.kill(int(beta.file("/run/libvirtd.pid").read_text()), signal.SIGSTOP)
    ends = ends_of(alpha.spawn_tenure(*drain_words(alpha, "--timeout=30")))
    assert ends == dict.fromkeys("abcd", ("moved", "host-2"))
