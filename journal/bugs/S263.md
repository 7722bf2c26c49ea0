# S263. While an array refuses writes, a host that has just joined lists no lost guest

- **Status:** fixed
- **Rank:** 4
- **Test:** `FirstSweeps.NorWhileAnArrayRefusesWrites` in `tools/sim/stories/first_sweeps_test.cc`
- **Found by:** a second reader of [T1000](T1000.md)'s fix, who wrote none of it

## How it showed

By reading, and then in its story. A host died with its last head on one disk, while another answered reads and no writes. After a power loss, no list came.

## Cause

T1000's fix holds a list back until a sweep has copied such a head. A sweep writes to every disk that answers, so it never ended.

## Fix

No list waits for a sweep while a disk that answers takes no writes.

## Cost

T1000 comes back if a disk refuses writes just when one has been restored and a member lacks another, which takes three faults. A sweep that wrote only to the other disks would close that. [A508](A508.md) has since built that, and removed this exception.
