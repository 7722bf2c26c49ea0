# R104. A write that a server with no lock disk has received can land late

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_a_write_that_another_server_has_received_keeps_the_lease` in `tests/test_uncovered_writers.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** A write that a server with no lock disk has received, or that is in a socket to an unusual port, can land after the next grant. Keep images on the arrays of the lock disks, or behind a `hard` NFS or SMB mount.

## How it showed

A holder sent a write to a stalled server that has no lock disk, and failed. Another host was granted the lease during the stall.

## Cause

A drain check needs a lock disk on that server. Only the server knows what it still has queued.

## Fix

`--image` is refused if its array is seen to have no lock disk. A daemon was built that also refuses one whose array does not show, unless it names a disk. The test still failed, as its lease is only a name,
and the documented `--image nbd://SERVER/EXPORT` stopped working. Naming a disk would not have drained that server either. So it was dropped.

No wait can do better. The host cannot ask a server on which it has no disk, and a stall has no bound.

## Two runs that no host can tell apart

The holder of a bare name sends one message to a server that has no lock disk. The server acknowledges the bytes and then stalls, and the holder is killed.

In the first run the message was a write, which lands whenever the stall ends. In the second it asked the time. The holder's host and every survivor see the same in both, and for good, as no host has a disk there to ask through.
A dead holder's lease must move in the second run, so it moves in the first. No limit on the wait is safe, since a stall has none.

The set-up is refused where the host can see it: an `--image` whose array is seen to have no lock disk.

## Checked

A language model that wrote neither the code nor the argument checked it. The runs read the same on every host for good, so no wait helps.

## Cost

None.
