# L1. `tenure maintain` runs over a live host whose pulse it cannot read

- **Status:** fixed
- **Rank:** 1
- **Test:** `BlindMaintenance.OfOneDiskIsRefusedWhileAHostsPulseCannotBeRead`, `BlindMaintenance.OfThreeDisksIsRefusedWhileAHostsPulseCannotBeRead`, `BlindMaintenance.IsRefusedIfThePulseBecomesUnreadableDuringItsWatch`, `BlindMaintenance.MendsAnUnreadablePulseOnTheOnlyDisk` in `tools/sim/stories/blind_maintenance_test.cc`
- **Found by:** the history does not say

## How it showed

One host was not stopped, and the machine that ran the command got read errors from that host's pulse. The command
succeeded, and a new host was granted the old one's lease. The first two stories failed without the fix.

## Cause

An unreadable sector was turned into constant bytes, and constant bytes were taken for silence.

## Fix

For each ID, a disk is deaf if it is left out, or if a sector in which that ID renews is unreadable at the start or the
end of the watch. The run fails if the deaf disks are a majority. In format 1 that sector is the record.

So that a medium error on the only disk can still be mended, such sectors are first overwritten with bytes that no
checksum fits, and must then be readable. A live host rewrites them, and is seen. Sectors that fail only in some
readings no longer pass for a host's writes.

## Cost

A run can exit with 69 where it used to succeed. It may damage an unreadable pulse of a live host, which that host
mends.
