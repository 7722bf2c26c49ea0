# T606. Readers starve a writer whose host holds 1,024 leases and stands in 64 lines

- **Status:** fixed
- **Rank:** 4
- **Test:** `FullHosts.StandInLineWhileTheyHaveRoom` in `tools/sim/stories/full_hosts_test.cc`
- **Found by:** a tester of the core, who wrote none of the code

## How it showed

The writer timed out after 30 s, while 59 later readers were granted.

## Cause

Such a host took no more places in line, to keep room for leases. Readers yield only to a writer that has one.

## Fix

The limit is gone. Since [K424](K424.md), a claim takes that room back when it needs it.

## Cost

A host that waits for thousands of leases can have as many entries.
