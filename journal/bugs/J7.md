# J7. After the only disk is restored, an unseen host's ID can be taken without a drain check

- **Status:** fixed
- **Rank:** 3
- **Test:** `RestoredOnlyDisk.AnUnseenHostsIdIsTakenOnlyOnceItsWritesHaveEnded` in `tools/sim/stories/restored_together_test.cc`
- **Found by:** tests of K6's fix

## How it showed

The only disk was restored to before a host had joined, and that host never reached it again. Another, which had just started, waited a fence time and took the same ID, up to 1.7 s before the first one's writes must have ended.
That was in 3 of 1,200 random runs. No lease was granted too early in them.

## Cause

When a host is outlasted, each grant waits for a drain check, but a claim of an ID does not. The copy shows that ID as free and drained.

## Fix

An ID is claimed only on disks that have drained for unseen holders, as a lease is. New seeds found the same gap on a blind host, in 3 of 154 runs, and the rule covers both.

## Cost

Such a join takes a drain check longer, 2 s on quick disks. Its first grant waited for the same check already.
