# K363. On three hosts, a guest that kills hosts is not given up, or its neighbour is

- **Status:** fixed
- **Rank:** 3
- **Test:** `Fleet.OfThreeHostsThatBootAgainAGuestKillsThreeAndItsNeighboursRun` in `src/ha/fleet_test.cc`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

A guest killed six hosts in a row. In other runs, a neighbour was given up with it.

## Cause

Two estates among three hosts passed for an outage. That raised the deaths allowed, and dropped the gap between suspects.

## Fix

That of [K357](K357.md). The gap is dropped only for an outage of over 12 hosts.

## Cost

After two quick deaths, a small cluster always starts its suspects 30 s apart.
