# P23. With rare renewals, a failover on split paths is up to 9 s late

- **Status:** fixed
- **Rank:** 4
- **Test:** `RareWitnesses.CostAFailoverOnlyAnExpiry` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** a check of the promises

## How it showed

On real processes with `--renew 10 --fence 44`, each third of the hosts lacked another array. A dead host's leases moved after 51.2 s, where 47 s is promised and release 0.3.0 took 46.5 s.

## Cause

Since [H59](H59.md), a judge that lacks a disk waits until no witness names the dead host. A witness stopped only with its next pulse.

## Fix

While some peer lacks one of its disks, a host whose renewals are over 1 s apart renews early, when its word on a silent host is about to end.

## Cost

One more pulse from each such witness for each death, and at most one a second.
