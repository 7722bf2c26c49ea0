# R104. A write that a server with no lock disk has received can land late

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_a_write_that_another_server_has_received_keeps_the_lease` in `tests/test_uncovered_writers.py`; `network_disks_of_commands` in `tools/san/queues.py`
- **Found by:** a reader of the manual, who wrote none of the code
- **Known issue:** Under a lease that names no image, a write that a server with no lock disk has received, or that is in a socket to an unusual port, can land after the next grant. Keep images on the arrays of the lock disks, or behind a `hard` NFS or SMB mount.

## How it showed

A holder sent a write to a stalled server that has no lock disk, and failed. Another host was granted the lease during the stall.

## Cause

A drain check needs a lock disk on that server. Only the server knows what it still has queued.

## Fix

A writer's `--image` is refused unless one of Tenure's disks is seen on its array, or the operator names one, as a guest's disk is. That holds with a name too.
In 0.5.0 it was refused only if its array showed, and it had no name. A lab is exempt, as none of its arrays shows.

No wait can do better. The host cannot ask a server on which it has no disk, and a stall has no bound.

## Two runs that no host can tell apart

The holder of a bare name sends one message to a server that has no lock disk. The server acknowledges the bytes and then stalls, and the holder is killed.

In the first run the message was a write, which lands whenever the stall ends. In the second it asked the time. The holder's host and every survivor see the same in both, and for good, as no host has a disk there to ask through.
A dead holder's lease must move in the second run, so it moves in the first. No limit on the wait is safe, since a stall has none.

The set-up is refused wherever a writer names its image.

## Checked

A language model that wrote neither the code nor the argument checked it. The runs read the same on every host for good, so no wait helps.

## Cost

An image whose array does not show needs a line in `[image_disks]`.
