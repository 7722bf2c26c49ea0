"""Writes that are still on their way when a guest's lease moves."""

import mmap
import threading
import time

from hypervisors import guest, lease
from lab import wait_until
from stalling_array import StallingArray
from steps import migrating, start, turns, with_leases


@with_leases
def test_a_write_that_failed_at_the_source_does_not_land_after_the_migration(defined_site):
    """The image is on array 0, as its lease says: that disk of Tenure's stalls with it."""
    site = defined_site
    alpha, beta, _ = site.hosts
    array = StallingArray(site.boot, times_out=True)
    start(site, alpha, guest("vm", array.disk(alpha), lease("vm")))
    with migrating(alpha, beta, xml=guest("vm", array.disk(beta), lease("vm"))):
        line = site.lab.do("stall", disks=[0], for_=15)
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


@with_leases
def test_a_guest_whose_writes_would_stay_in_the_cache_does_not_start(defined_site):
    alpha, lun = defined_site.hosts[0], defined_site.lun("a")
    xml = guest("vm", lun.disk(cache="cache='unsafe'"), lease("vm"))
    assert "cache='none'" in alpha.refusal("create", xml=xml)


@with_leases
def test_nor_does_one_that_would_read_pages_which_cannot_be_dropped(defined_site):
    alpha, lun = defined_site.hosts[0], defined_site.lun("a")
    xml = guest("vm", lun.disk(cache=""), lease("vm"))
    with mmap.mmap(lun.descriptor(alpha), 4096, prot=mmap.PROT_READ) as view:
        assert view[:512] == lun.boot_sector
        assert "keeps pages" in alpha.refusal("create", xml=xml)
    alpha.virsh("create", xml=xml)


@with_leases
def test_a_guest_that_qemu_resumed_by_itself_drains_at_its_next_migration(defined_site):
    """Only the source loses its path to the array, and it still has a write that failed."""
    site = defined_site
    alpha, beta, _ = site.hosts
    array = StallingArray(site.boot, times_out=True, only_for_alpha=True)
    start(site, alpha, guest("vm", array.disk(alpha), lease("vm")))
    alpha.virsh("suspend", "vm")
    alpha.virsh("qemu-monitor-command", "vm", "cont")
    wait_until(lambda: beta.lease("guests/vm")["offered"], "the offer to open")
    with migrating(alpha, beta, xml=guest("vm", array.disk(beta), lease("vm"))):
        site.lab.do("cut", hosts=[0], disks=[0], for_=15)
        array.serving.clear()
        threading.Timer(14.5, array.serving.set).start()
        wait_until(lambda: alpha.state("vm") == "paused", "the I/O error")
    assert array.serving.wait(60)
    time.sleep(2)
    site.boot.await_writes(beta)
    assert turns(site.boot) == ["alpha", "beta"]
