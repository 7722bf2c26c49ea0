# D31. A stalled device of no known array keeps a failed holder's lease

- **Status:** no fix possible
- **Rank:** 3
- **Test:** `test_a_stalled_device_holds_up_no_killed_holder_that_wrote_nothing` in `tests/alone/test_unrelated_stalls.py`; `test_unless_it_is_known_to_be_local` in `tests/alone/test_unrelated_stalls.py`
- **Found by:** the work on G6f
- **Known issue:** While a block device with dirty pages is stalled, a failed holder's lease on that host stays `ending` unless the device is known to be local or on another array. It does so anyway if its wait needs a `sync`, as after a reload for a holder that is no guest. Put the device in the map, use direct I/O, or fail its queued writes. A lease that names a block device with `--image` does not wait for it.

## How it showed

A killed holder that had written nothing stayed `ending` while a loop device that is in no map was stalled with one dirty page.

By reading, any stalled device also holds up a wait that needs a `sync` of the host, or that meets a closed ring's request to it.

## Cause

Nothing shows that the device is not the holder's image.

## Attempts

G6f covers the devices whose array is known. A daemon was built that also passes over a stalled device that is not in the holder's
ledger (D6). The test passed. But `test_it_holds_up_one_that_wrote_through_a_descriptor_that_it_was_handed` then failed: the lease
moved while the holder's page was still to be written. That loses data, so it was dropped.

In both tests another process opens the device, and Linux does not record who dirtied a page.
A device that no second host can share is now passed over, unless the holder has opened it.

A lease that [names its image](../one-lease-for-an-image.md) waits only for that block device's pages, and so does a guest's: `test_another_devices_stall_does_not_hold_it_up` in `tests/alone/test_named_images.py`. Another device's closed ring holds it up unless the device mapper [counts its openers](../open-count.md): `test_nor_does_another_processes_closed_ring`.

## Two runs that no host can tell apart

A process that is no holder opens a stalled device that another host may reach. It hands the descriptor to a holder of a bare name, and keeps a copy. One of the two writes a byte, the holder is killed, and one page is dirty.

In the first run the holder wrote the byte, so the lease must stay until the page has landed. In the second the other process did, and the lease should move. Linux records who dirtied no page, and a dead holder's descriptors are gone. The holder's ledger is empty in both.
Nor does the date help: a page that was dirty before the grant shows no sign of a second write through a mapping.

The same pair has a closed ring in the place of the page, as Linux does not show whose it was or which device it waits for. It also forces the `sync`: a file system that was lazily unmounted is in no list, so no narrower call reaches it.

## Checked

A language model that wrote neither the code nor the argument checked it. The runs read the same, and the answer that was chosen costs a wait.

## Cost

None.
