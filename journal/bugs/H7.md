# H7. A host with no watchdog can put back the header from before a maintenance

- **Status:** fixed
- **Rank:** 3
- **Test:** `LateHeader.DoesNotUndoAMaintenance`, `LateHeader.LeavesDisksThatMaintenanceCanMend` in `tools/sim/stories/late_header_test.cc`
- **Found by:** the history does not say

## How it showed

A host that waited for an ID hung just before it mended a header, and woke after a maintenance. No host could join, and `tenure maintain`
refused. Both tests failed before the fix.

## Cause

Any host mended a bad header, though only an armed watchdog bounds how late a write can be.

## Fix

A host mends a header only once it is armed. It then reads the label again if it had found a bad copy.

## Cost

A bad copy stays until some host has joined.
