# D31. A stalled device of no known array keeps a failed holder's lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_stalled_device_holds_up_no_killed_holder_that_wrote_nothing` in `tests/alone/test_unrelated_stalls.py`
- **Found by:** the work on G6f
- **Known issue:** While a block device with dirty pages is stalled, a failed holder's lease on that host stays `ending` unless the device is known to be on another array. It does so anyway if its wait needs a `sync`, as after a reload for a holder that is no guest. Put the device in the map, use direct I/O, or fail its queued writes. A lease that names a block device with `--image` does not wait for it.

## How it showed

A killed holder that had written nothing stayed `ending` while a loop device that is in no map was stalled with one dirty page.

By reading, any stalled device also holds up a wait that needs a `sync` of the host, or that meets a closed ring's request to it.

## Cause

Nothing shows that the device is not the holder's image.

## Attempts

G6f covers the devices whose array is known. A daemon was built that also passes over a stalled device that is not in the holder's
ledger (D6). The test passed. But `test_it_holds_up_one_that_wrote_through_a_descriptor_that_it_was_handed` then failed: the lease
moved while the holder's page was still to be written. That loses data, so it was dropped.

In both tests another process opens the device, and Linux does not record who dirtied a page. Left to try are two narrower rules: a
device that has taken no write since before the grant, and one on a bus that no second host can share.

A lease that [names its image](../one-lease-for-an-image.md) waits only for that block device's pages, and so does a guest's: `test_another_devices_stall_does_not_hold_it_up` in `tests/alone/test_named_images.py`. Another device's closed ring holds it up unless the device mapper shows the image closed: `test_nor_does_another_processes_closed_ring`.

## Why the rest may be forced

The brief forbids an old write to land after a new grant. In the two tests the host sees the same: a dead holder with a lease that names no image, and a dirty page on a device that another process opened. One of them must wait, so both do. The two narrower rules were not built, and would leave that pair as it is.

## Cost

None.
