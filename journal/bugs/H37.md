# H37. A witness stops naming a live host whose honest disk is slow

- **Status:** fixed
- **Rank:** 2
- **Test:** `TroubledWitness.KeepsLookingAtASlowDisk` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** tests of H33's fix

## How it showed

In [H21](H21.md)'s story, B takes 2 s for a request. After a minute the third host's pulse no longer named the holder. The rival was granted the lease, and their writes interleaved, in 3 of 4 runs on real processes.

## Cause

Since [H33](H33.md), a peer's word is that it has seen the host renew. Its lookout read the quickest majority, which lacked B, so it saw nothing for a fence time.

## Fix

Once a host seems dead, a lookout that has heard only one of its disks, and uses more, reads its ring from every disk and waits for a slow one.

## Cost

In that case only, one more small read in each renewal interval from each watcher. The watcher's other chores waited for it, until [H51](H51.md).
