# R104. A write that a server with no lock disk has received can land late

- **Status:** open
- **Rank:** 2
- **Test:** `test_a_write_that_another_server_has_received_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A write that a server with no lock disk has received, or that is in a socket to an unusual port, can land after the next grant. Keep images on the arrays of the lock disks, or behind a `hard` NFS or SMB mount.

## How it showed

A holder sent a write to a stalled server that has no lock disk, and failed. Another host was granted the lease during the stall.

## Cause

A drain check needs a lock disk on that server. Only the server knows what it still has queued.

## Fix

`--image` is refused if its array is seen to have no lock disk. A lease that is only a name, or a network disk, shows no array. Refusing those unless they name a disk is left to try.

## Cost

None.
