"""Faults at the moment that a guest's leases change hands."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from hypervisors import disk, file_disk, guest
from lab import wait_until
from stalling_array import StallingArray
from steps import (REFUSED, make_overlay, migrating, migration, set_map, start, turns,
                   with_automatic_leases, with_leases)


@with_automatic_leases
def test_a_guest_that_migrates_paused_keeps_writers_off_its_base(defined_site):
    site = defined_site
    alpha, beta, gamma = site.hosts
    set_map(site, boot=1, data=0)
    make_overlay(site.data, site.boot)
    alpha.virsh("create", xml=guest("vm", file_disk(site.data.path, kind="qcow2")))
    site.data.await_writes(alpha)
    with migrating(alpha, beta, "--live", "--suspend"):
        site.lab.do("stall", disks=[0], for_=4)
    assert REFUSED in gamma.refusal("create", xml=guest("old", disk(site.boot)))
    assert turns(site.boot) == []


@with_automatic_leases
def test_a_failed_write_to_a_shareable_disk_does_not_land_after_the_migration(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    set_map(site, data=0)
    for host in site.hosts:
        with open(host.file("/etc/tenure/tenure.toml"), "a") as the_map:
            print('"nbd://*" = [1]', file=the_map)
    array = StallingArray(site.boot, times_out=True)

    def definition(host):
        shareable = array.disk(host).replace("</disk>", "<shareable/></disk>")
        return guest("vm", shareable, disk(site.data, "vdb"))

    start(site, alpha, definition(alpha))
    with migrating(alpha, beta, xml=definition(beta)):
        line = site.lab.do("stall", disks=[1], for_=15)
        array.serving.clear()
        wait_until(lambda: alpha.state("vm") == "paused", "the I/O error")

        def end_stall():
            site.lab.wait_for("fault", line=line, state="off")
            array.serving.set()
        threading.Thread(target=end_stall).start()
    assert array.serving.wait(60)
    time.sleep(2)
    site.boot.await_writes(beta)
    assert turns(site.boot) == ["alpha", "beta"]


@with_automatic_leases
def test_a_source_that_cannot_drain_one_of_two_arrays_keeps_its_guest(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    set_map(site, boot=0, data=1)
    start(site, alpha, guest("vm", disk(site.boot), disk(site.data, "vdb")))
    site.lab.do("cut", hosts=[0], disks=[1], for_=50)
    assert REFUSED in alpha.refusal(*migration(beta))
    assert alpha.state("vm") == "running"


@with_leases
def test_a_paused_guest_leaves_a_source_that_has_lost_its_array(defined_site):
    site = defined_site
    alpha, beta, gamma = site.hosts
    start(site, alpha)
    site.lab.do("cut", hosts=[0], disks=[0], for_=30)
    alpha.virsh("suspend", "vm")
    alpha.virsh(*migration(beta))
    time.sleep(36)
    assert REFUSED in gamma.refusal("create", xml=site.vm)
    beta.virsh("resume", "vm")
    site.boot.await_writes(beta)


@with_leases
def test_a_guest_that_migrates_paused_in_a_long_stall_can_resume(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)
    with migrating(alpha, beta, "--live", "--suspend"):
        line = site.lab.do("stall", disks=[0], for_=23)
    site.lab.wait_for("fault", line=line, state="off")
    time.sleep(8)
    beta.virsh("resume", "vm")
    site.boot.await_writes(beta)


@with_leases
def test_a_guest_that_is_saved_in_a_stall_can_be_restored(defined_site):
    site = defined_site
    alpha = site.hosts[0]
    start(site, alpha)
    line = site.lab.do("stall", disks=[0], for_=10)
    alpha.virsh("managedsave", "vm")
    site.lab.wait_for("fault", line=line, state="off")
    alpha.virsh("start", "vm")
    site.boot.await_writes(alpha)


@with_leases
def test_a_source_resumes_if_the_destination_dies_as_it_drains(defined_site):
    site = defined_site
    alpha, beta, _ = site.hosts
    start(site, alpha)

    def strike():
        wait_until(lambda: alpha.state("vm") == "paused", "the switch")
        time.sleep(0.5)
        os.kill(beta.qemu_pid("vm"), signal.SIGKILL)

    with ThreadPoolExecutor() as pool:
        with migrating(alpha, beta):
            struck = pool.submit(strike)
            site.lab.do("stall", disks=[0], for_=8)
        struck.result()
    wait_until(lambda: alpha.state("vm") == "running", "the source to resume")


@with_automatic_leases
def test_a_guest_migrates_once_a_disk_that_its_lease_names_is_gone(defined_site):
    """It writes a local file, so that lease has every disk."""
    site = defined_site
    alpha, beta, _ = site.hosts
    for host in site.hosts:
        host.file("/var/lib/swap").write_bytes(bytes(1 << 20))
        host.file("/var/lib/swap").chmod(0o666)
    start(site, alpha, guest("vm", disk(site.boot), file_disk("/var/lib/swap", "vdb")))
    site.lab.do("kill_disk", disks=[2])
    time.sleep(8)
    for host in alpha, beta:
        assert site.lab.run(host.number, "tenure", "disk", "gone", "2").returncode == 0
    time.sleep(20)
    alpha.virsh(*migration(beta))
    site.boot.await_writes(beta)
