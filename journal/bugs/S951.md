# S951. A host that comes back on another majority is reset within its ride-out

- **Status:** fixed
- **Rank:** 4
- **Test:** `Returns.RideItOutWithRareRenewalsOrAFarDisk` in `tools/sim/stories/returns_test.cc`
- **Found by:** a tester of [S180](S180.md)'s fix, before it was merged

## How it showed

With renewals 10 s apart, a host expired after an outage of 25 s in which it exchanged one disk for another. With the default timers it did after 29.8 s, if it then needed a disk that took 450 ms.

## Cause

The slack was 2 s, however long a return took to ripen. And a pulse named only the quick disks, so a host with a far third got the slack that is meant for one with two.

## Fix

The slack grows with the renewal interval, and a pulse names every disk that takes its host's writes.

## Cost

With renewals 10 s apart, a verdict beside a dead array comes 11 s late.
