# K424. Waiting requests use up a host's room, so free leases are refused

- **Status:** fixed
- **Rank:** 3
- **Test:** `FullHosts.GiveUpPlacesInLineForFreeLeases` in `tools/sim/stories/full_hosts_test.cc`
- **Found by:** a tester of ballots, who wrote none of the code

## How it showed

A host that held nothing, and waited for 300 leases, was refused 4,000 free ones.

## Cause

Each place in line is an entry, and none was given up when a claim needed the room.

## Fix

A claim that finds no room has the host leave every line for a second, and tries again. The waiters keep their tickets.

## Cost

Others can pass those waiters in that second.
