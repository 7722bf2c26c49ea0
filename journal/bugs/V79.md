# V79. A guest cannot resume after a disk became `<shareable/>` in its pause

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_guest_resumes_after_its_disk_became_shareable_in_a_pause` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** tests of libvirt

## How it showed

With automatic leases, a paused guest's disk was unplugged, and plugged in again as `<shareable/>`. Each resume failed with "a process's shared leases are never offered".

## Cause

It is the other direction of [T81](T81.md). The resume presented the generation of the pause for a lease that was now a share.

## Fix

It presents none for a share that the guest holds.

## Cost

None.
