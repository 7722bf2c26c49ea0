# T33. A SCSI query that the array refuses counts as a reconnection

- **Status:** open
- **Rank:** 4
- **Test:** `refused_query` in `tools/san/hidden_outages.py`
- **Found by:** tests of the disks
- **Known issue:** A SCSI query that a lock LUN refuses on every path, as a monitor's may be, counts as a reconnection. While another array is down, that stops the host's acquires for about 50 s each time. Keep such polls off the lock LUNs.

## How it showed

On iSCSI with one array down, `sg_logs` asked both paths of another disk for a page that it does not have. That disk became `unverified`, and a grant took 52 s.
With a query every 15 s there was no grant at all.

## Cause

Since the fix of [W2](W2.md), a connection ends if every path's count of errors has risen, which is how a LUN that goes offline on standing sessions shows. Linux also counts other programs' refused commands there.

## Attempts

None. Counting an error only on a path that carried a read or a write would be unsafe: multipathd's own checks can fail every path first, so that Tenure's request only waits, and W2 would be back.
dm-multipath's own count of failures was weighed, and not tried. It does not rise for an error that multipathd's check takes in, such as a LUN's standby or a reset's unit attention,
and on an idle host those are the only sign of an outage. Linux's counts do not tell them from a refused query, so that would need each error's sense data, from the kernel's tracing.

## Cost

None so far.
