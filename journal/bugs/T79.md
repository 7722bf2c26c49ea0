# T79. A restored array goes unnoticed if its NBD server fails the old connections and keeps them open

- **Status:** fixed
- **Rank:** 1
- **Test:** `NbdDiskTest.AsksAgainAfterProbesFail` in `src/platform/disks/nbd_disk_test.cc`
- **Found by:** tests of the fixes

## How it showed

An array behind an NBD gateway came back from a snapshot. A rival that shared only that disk with the holder was granted its lease, in 5 runs of 5. No release had this bug.

## Cause

An attempt at [O10](O10.md) took an I/O error on the idle connection as proof that the server was the same. It shows only that the socket stands.

## Fix

That change was undone, and the test that it had replaced is back. The original script then passed.

The test fails with the fix undone, which is the mutation `anchor-error-proves-nothing`.

## Cost

None, as O10 was open either way.
