# W20. A drain check does not count the queues of connections that only images use

- **Status:** open
- **Rank:** 2
- **Test:** `HeldWrites.ACheckOutlastsABacklogOnConnectionsThatOnlyImagesUse` in `tools/sim/open_bugs/held_writes_test.cc`
- **Found by:** the fix of W17
- **Known issue:** On a slow array that serves hosts by turns, a dead host's writes can land after a takeover if it had over 256 queued on NFS, on NBD, or on sessions that Tenure's disk does not use, as with one target for each volume. There, format with a `--drain` that covers such a backlog.

## How it showed

In the simulator, a host that knows no depth for its paths dies with 1,024 writes queued, and the rival is granted leases whose writes can still land.

## Cause

[W17](W17.md) counts only the iSCSI sessions, adapters and NVMe controllers under Tenure's own disks.

## Attempts

None. Next to try: also count every session and controller that has the same portal address, and an NFS mount's limit of requests.

## Cost

None so far.
