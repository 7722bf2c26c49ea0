# K620. Quiet hosts were told that a busy one was taking a new name

- **Status:** fixed
- **Rank:** 3
- **Test:** `BusyNeighbour.HoldsUpNoQuietHost`, `BusyNeighbour.IsNotSaidToBeTakingANameThatItsFilterOnlyMatches` in `tools/sim/stories/busy_neighbours_test.cc`
- **Found by:** a stress test of 0.4.1, by somebody who wrote none of the code

## How it showed

Five of 50 hosts made half of 2,700 requests a second, on full processors. The others timed out on names that nobody had used. In the simulator it shows if the busy daemon runs only once a second: 9 of 29 such requests were refused.

## Cause

The busy host's filter matches every name, so a rival must read its page or its area. A starved daemon takes its disks for slow, and sends each version a few requests at a time, the record first. So its record was nearly always ahead of the sectors that it names.
A rival waited for news, found a newer record that was ahead again, and so on. The refusal for an area that could not be read had the words for a claim.

## Fix

A slow disk is sent the record last. Safety never rested on the order, as the writes may land in any. Those 29 requests now take 4 ms at most.

A refusal names a host as taking a lease only if its entry was read. Otherwise it is `kUnavailable`, and says that the disks did not show in time whether that host has it. That also covers a reader or a giver that may be dead.
A refusal whose last look ran out of time no longer says that the lease "was changing hands".

## Cost

None was measured. With all disks at 0.2 to 0.7 s, quiet hosts waited as long in either order, within 15% either way.
