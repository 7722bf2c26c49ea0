# E2. One slow disk of three puts a failover off by up to 4.5 s

- **Status:** fixed
- **Rank:** 4
- **Test:** `OneSlowDisk.HardlyDelaysAFailover` in `tools/sim/stories/one_slow_disk_test.cc`
- **Found by:** that story, under other seeds

## How it showed

With one disk at 2.5 s, the story missed its limit of 42 s under 14 of 24 seeds, by up to 1.5 s.

## Cause

A judge waited 1.5 s for the slow disk, and then 1 s more for the same disk as it read its peers' pulses. It did both for the expiry, if that reading ended after the verdict was due, and again for the verdict.
Before each it waited up to 2.4 s for its turn. Since the expiry is only 2 s before the fence time, these waits came one after another.

## Fix

Peers are heard only after a reading that could give the verdict, and a disk that the judge has just waited for in vain is asked but not waited for again. Time that a watcher has already lost counts towards its turn.

## Cost

A disk that answers between 1.5 and 2.5 s after a judge's first read no longer shows it the peers' pulses. Each of those is also on a disk that it has heard.
