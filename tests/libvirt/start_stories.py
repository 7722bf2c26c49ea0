"""Starts, refused starts and failovers."""

import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from xml.sax.saxutils import escape

import pytest
from hypervisors import disk, guest, lease, network_disk, own_lease
from lab import is_running, wait_until
from steps import FAULTS, REFUSED, add_load, await_free, migration, start, with_leases


def test_without_a_common_lease_nothing_stops_two_writers(site):
    """So in the other stories it is Tenure that refuses, and the image would show a failure."""
    alpha, beta, _ = site.hosts
    for host in alpha, beta:
        host.unname_images(local=True)
    start(site, alpha)
    twin = beta.attempt("create", xml=guest("vm", disk(site.boot), lease("unrelated"))).stderr
    assert f'exec: {REFUSED}lease "{own_lease("vm")}": held by host' in twin
    start(site, beta, guest("clone", disk(site.boot), lease("unrelated")))
    site.boot.await_writes(alpha)
    assert site.boot.writers()[:3] == ["alpha", "beta", "alpha"]


def test_a_second_start_is_refused_until_the_first_guest_ends(either_site):
    site = either_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    refusal = beta.refusal("create", xml=site.vm)
    assert REFUSED in refusal and "held by host" in refusal

    alpha.virsh("destroy", "vm")
    start(site, beta)
    assert site.boot.writers() == ["alpha", "beta"]


@pytest.mark.parametrize("paused", [False, True])
def test_the_guest_starts_elsewhere_only_after_its_host_is_reset(site, paused):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    if paused:
        alpha.virsh("suspend", "vm")
    # With its daemon hung, only the watchdog stops the guest.
    site.lab.do("freeze_host", hosts=[0], only="daemon", for_=600)

    wait_until(lambda: beta.attempt("create", xml=site.vm).returncode == 0, "the failover", 120)
    assert site.lab.history().all("down", host=0, why="reset")
    site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_in_a_pid_namespace_a_guest_that_writes_through_io_uring_does_not_start(site):
    xml = site.vm.replace("cache='none'", "cache='none' io='io_uring'")
    assert "Use io='native'" in site.hosts[0].refusal("create", xml=xml)


def test_a_start_waits_for_a_guest_that_has_ended_on_a_slow_array(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    site.lab.do("stall", disks=[0], for_=10)
    alpha.virsh("destroy", "vm")
    start(site, beta)
    assert site.boot.writers() == ["alpha", "beta"]


def test_a_guest_is_killed_when_its_host_expires(site):
    alpha, _, _ = site.hosts

    def on_failure(action):
        return guest("vm", disk(site.boot), lease("vm"),
                     extra=f"<on_lockfailure>{action}</on_lockfailure>")

    assert "can only be poweroff" in alpha.refusal("create", xml=on_failure("pause"))
    start(site, alpha, on_failure("poweroff"))
    qemu, daemon = alpha.qemu_pid("vm"), site.lab.host(0)["pids"]["daemon"]
    site.lab.do("cut", hosts=[0], disks=[0, 1], for_=600)
    wait_until(lambda: not is_running(qemu), "QEMU to end")
    assert is_running(daemon), "the guest ran until the reset"


@pytest.mark.parametrize("ending", ["saved", "stopped while paused", "migrated away"])
def test_a_defined_guest_starts_again_and_only_once(defined_site, ending):
    """libvirtd keeps the lock state of the guest's last QEMU, and passes it for the next."""
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    if ending == "saved":
        alpha.virsh("managedsave", "vm")
    elif ending == "stopped while paused":
        alpha.virsh("suspend", "vm")
        alpha.virsh("destroy", "vm")
    else:
        alpha.virsh(*migration(beta))
        site.boot.await_writes(beta)
        assert "held by host" in alpha.refusal("start", "vm")
        beta.virsh("destroy", "vm")
    await_free(alpha, site.vm_lease)

    alpha.virsh("start", "vm")
    site.boot.await_writes(alpha)
    assert "held by host" in beta.refusal("create", xml=site.vm)
    alpha.virsh(*migration(beta))
    site.boot.await_writes(beta)
    assert site.boot.writers() == ["alpha", "beta"] * (2 if ending == "migrated away" else 1)


def test_a_guest_fails_over_to_the_host_that_it_came_from(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh(*migration(beta))
    site.boot.await_writes(beta)
    site.lab.do("freeze_host", hosts=[1], only="daemon", for_=600)

    wait_until(lambda: alpha.attempt("start", "vm").returncode == 0, "the failover", 120)
    assert site.lab.history().all("down", host=1, why="reset")
    site.boot.await_writes(alpha)
    assert site.boot.writers() == ["alpha", "beta", "alpha"]


def test_one_of_three_racing_starts_wins_under_load_while_the_disks_fail(defined_site):
    """Each host has the lock state of its last QEMU, which ended in the middle of a pause."""
    site = defined_site
    add_load(site)
    winners = []
    for host in site.hosts:
        start(site, host)
        host.virsh("suspend", "vm")
        host.virsh("destroy", "vm")
        await_free(host, site.vm_lease)
        winners.append(host.name)

    with ThreadPoolExecutor() as pool:
        for fault, fields in FAULTS:
            line = site.lab.do(fault, for_=4, **fields)
            tries = list(pool.map(lambda host: host.attempt("start", "vm"), site.hosts))
            [winner] = [host for host, tried in zip(site.hosts, tries) if tried.returncode == 0]
            assert all(REFUSED in tried.stderr for tried in tries if tried.returncode != 0)
            site.boot.await_writes(winner)
            winners.append(winner.name)
            site.lab.wait_for("fault", line=line, state="off")
            winner.virsh("suspend", "vm")
            winner.virsh("destroy", "vm")
            await_free(winner, site.vm_lease)
    assert site.boot.writers() == [name for name, _ in itertools.groupby(winners)]
    assert len(site.lab.history().grants()) > 1000


def test_a_guest_that_starts_paused_has_its_lease(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    alpha.virsh("suspend", "vm")
    alpha.virsh("destroy", "vm")
    await_free(alpha, site.vm_lease)

    alpha.virsh("start", "vm", "--paused")
    assert "held by host" in beta.refusal("create", "--paused", xml=site.vm)
    alpha.virsh("resume", "vm")
    site.boot.await_writes(alpha)


def test_a_refused_start_does_not_repair_a_qcow2_image_that_is_in_use(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    site.boot.make_qcow2()
    xml = site.vm.replace("type='raw'", "type='qcow2'")
    start(site, alpha, xml)
    assert REFUSED in beta.refusal("create", xml=xml)
    assert site.boot.writers() == ["alpha"]


def test_a_volume_of_a_pool_has_its_lease_from_the_start(automatic_site):
    site = automatic_site
    alpha, beta, _ = site.hosts
    alpha.virsh("pool-create-as", "images", "dir", "--target", "/run/images")
    volume = ("<disk type='volume'><driver name='qemu' type='raw' cache='none'/>"
              "<source pool='images' volume='boot'/><target dev='vda'/></disk>")
    alpha.virsh("create", "--paused", xml=guest("vm", volume))
    assert REFUSED in beta.refusal("create", xml=site.vm)
    alpha.virsh("resume", "vm")
    site.boot.await_writes(alpha)
    assert alpha.guest_problems() == []


def test_a_guest_with_only_a_network_disk_needs_a_lease(defined_site):
    alpha = defined_site.hosts[0]
    remote = network_disk(defined_site.boot)
    assert 'disk "vda", and has no <lease>' in alpha.refusal("create", xml=guest("vm", remote))


def test_a_key_or_a_lockspace_with_a_stray_letter_is_refused(site):
    alpha, beta, _ = site.hosts
    start(site, alpha)
    for name, slip in [("vm", "vm "), ("vm", " vm"), ("vm", "\n  vm\n"), ("vm", "vm&#13;"),
                       ("vm", "\ufeffvm"), ("guests", "guests "), ("guests", " ")]:
        device = lease("vm").replace(f">{name}<", f">{slip}<")
        assert "U+" in beta.refusal("create", xml=guest("vm", disk(site.boot), device))
        assert "U+" in alpha.refusal("attach-device", "vm", xml=device)
    assert site.boot.writers() == ["alpha"]


@with_leases
@pytest.mark.parametrize("name", ["bob's", 'R&D <"2">'])
def test_a_guest_starts_and_is_seen_whatever_its_name(defined_site, name):
    alpha = defined_site.hosts[0]
    alpha.virsh("define", xml=guest(escape(name), disk(defined_site.boot), lease("vm")))
    alpha.virsh("start", name)
    assert alpha.tenure("adopt").stdout == f"{name}: already protected\n"


@with_leases
def test_an_autostart_waits_for_a_host_that_is_slow_to_join(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    alpha.virsh("define", xml=site.vm)
    alpha.virsh("autostart", "vm")
    site.lab.do("kill_host", hosts=[0])
    site.lab.do("cut", hosts=[0], disks=[1, 2], mode="error", for_=50)
    alpha.file("/run/libvirt/qemu/autostarted").unlink()
    site.lab.do("start_host", hosts=[0])
    alpha.boot()
    time.sleep(50)
    alpha.await_libvirtd()
    site.boot.await_writes(alpha)


@pytest.mark.parametrize("hosts", [[0], [0, 1, 2]], ids=["one host", "all hosts"])
@with_leases
def test_an_autostart_waits_for_the_leases_of_its_hosts_last_boot(defined_site, hosts):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    alpha.virsh("autostart", "vm")
    site.lab.do("kill_host", hosts=hosts)
    alpha.file("/run/libvirt/qemu/autostarted").unlink()
    site.lab.do("start_host", hosts=hosts)
    alpha.boot()
    time.sleep(24)  # The fence time.
    alpha.await_libvirtd()
    site.boot.await_writes(alpha)


@with_leases
def test_the_log_tells_a_killed_guest_from_one_that_was_stopped(defined_site):
    """These hosts have no syslog, so a second call of the hook prints its line."""
    site = defined_site
    alpha = site.hosts[0]
    ends = alpha.file("/run/ends")
    ends.touch()
    alpha.add_hook("ends", '[ "$2" != stopped ] || "${0%/*}/tenure" "$@" 2>>/run/ends')
    start(site, alpha)
    os.kill(alpha.qemu_pid("vm"), signal.SIGKILL)
    wait_until(lambda: "its QEMU was killed" in ends.read_text(), "the hook's line")
    wait_until(lambda: alpha.state("vm") == "shut off", "the guest's end")
    start(site, alpha)
    alpha.virsh("destroy", "vm")
    assert ends.read_text().endswith('"vm" has ended: libvirt stopped it, as destroyed\n')
