# D31. A stalled device of no known array keeps a failed holder's lease

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_stalled_device_holds_up_no_killed_holder_that_wrote_nothing` in `tests/alone/test_unrelated_stalls.py`
- **Found by:** a developer, while fixing G6f
- **Known issue:** While a block device with dirty pages is stalled, a failed holder's lease on that host stays `ending` unless the device is known to be on another array. It does so anyway if its wait needs a `sync`, as after a reload for a holder that is no guest. Put the device in the map, use direct I/O, or fail its queued writes.

## How it showed

A killed holder that had written nothing stayed `ending` while a loop device that is in no map was stalled with one dirty page.

By reading, any stalled device also holds up a wait that needs a `sync` of the host, or that meets a closed ring's request to it.

## Cause

Nothing shows that the device is not the holder's image.

## Attempts

G6f covers the devices whose array is known. The holder's ledger (D6) cannot clear the others: it lacks a device that was handed to
the holder, or that a descendant opened in a container's cgroup, and a wrong guess would lose data.

## Cost

None.
