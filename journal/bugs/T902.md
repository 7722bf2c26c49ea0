# T902. The replacement of a working array resets a host that can only read another

- **Status:** fixed
- **Rank:** 4
- **Test:** `NeededDisks.NorUnderOneThatCanOnlyReadAnother` in `tools/sim/stories/needed_disks_test.cc`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

A host's writes to disk 1 failed or hung. `disk repair 2 --vacated` succeeded, and the host was reset 19 s later.

## Cause

[T793](T793.md)'s check counted every disk that answers a host.

## Fix

It leaves out those that the host's pulse says it lacks, as status and `can-stop` do. That covers a snapshot which the host has disowned too.

## Cost

None.
