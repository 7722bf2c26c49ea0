# F300. Status shows a held lease as free, if its area is lost from the disks that the reader has

- **Status:** fixed
- **Rank:** 3
- **Test:** `OldArea.ShowsNoHeldLeaseAsFree` in `tools/sim/stories/one_array_down_test.cc`
- **Found by:** a story for a mutation that survived

## How it showed

A holder could write its record to every disk, but its area only to A and B. B was restored, and then failed those writes too. Minutes later, a host that lacked A showed the lease as free. It was still refused the lease.

## Cause

A ballot yields to a host whose area is behind its record. A report took such an area as it was, unless a copy was damaged, since that is also how a write looks while it is under way.

## Fix

If the host has renewed over a second after that record, and the area still lags, the report says that it cannot tell. So does one that reads the disks without joining.

## What is left

A holder that keeps writing new records in that state, as it would for a stream of new requests, never has one that is a second old. No story shows that.
