# K414. With over 30 leases in the cluster, a shutdown never unmounts what keeps a lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_shutdown_finds_a_mount_among_many_leases` in `tests/test_shutdowns.py`
- **Found by:** a tester who compared the code with what it assumes of other programs, and wrote none of it

## How it showed

With 31 leases, the status that `stop-daemon` searches listed none.

## Cause

A plain status leaves the leases out if there are many.

## Fix

It asks with `--all`.

## Cost

None.
