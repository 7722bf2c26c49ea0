# K3. A revert deletes an overlay that another host is using

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_every_call_that_harms_a_file_asks_first`, `test_the_snapshots_of_a_guest_that_runs_elsewhere_stay` in `tests/test_libvirt_writes.py`; `test_a_revert_deletes_no_overlay_that_another_host_uses` in `tests/libvirt/write_stories.py`
- **Found by:** a reading of virt-manager's issues

## How it showed

Under libvirt 11.3, a guest with an external snapshot was shut off on alpha and ran on beta. A revert on alpha deleted beta's overlay and made a new one. The guest then ran on both.

## Cause

libvirtd was guarded command by command, and libvirt 9.0 has no such revert.

## Fix

[Every removal takes the file's leases](../guarding-writes.md). libvirt ignores that failure, so a revert or a deletion is also refused first while the guest runs elsewhere. An untested release of libvirt is refused.

## Cost

A host whose libvirt is upgraded to another release starts no guest until Tenure has been tested with it.
