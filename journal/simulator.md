# How the simulator finds bugs

## Freezing in mid-step

A freeze between a check and the write after it is the classic lease bug, but a coroutine cannot be
suspended inside `now()`. Threads or fibers would allow it, at a cost on every step. Instead the
frozen step runs on with its clock already at the thaw, and what it emits is held until then. A
single-threaded process takes no input in mid-step, so the two cannot be told apart. Only this was
built. A seed costs about 8 ms of one core.

## The history alone is a weak judge

To measure the simulator, 41 defences were removed from a copy of the textbook protocol and the
feeder, one at a time, with 3,000 seeds each. With the six promises and a few direct checks, 31 were
caught. The drain before an ID's reuse could be removed altogether, and the verdict could come 20 ms
early: the dead host had nearly always stopped long before its deadline, so nothing overlapped.

Peers cannot tell a crash from a host that runs to its deadline with writes in flight. So each
takeover is now judged against that deadline, whatever really happened.

| Removed | Failing seeds before | After |
| --- | --- | --- |
| The drain before an ID's reuse | 0 of 3,000 | 33 of 125 |
| The allowance for drift, and 20 ms | 0 of 3,000 | 29 of 3,000 |
| The drain of the image's disk | 30 of 1,741 | 30 of 239 |

Three more changes followed from the same experiment.

| Removed | Change | Before | After |
| --- | --- | --- | --- |
| The local expiry | Check the expiry itself | 0 of 3,000 | 30 of 93 |
| The feeder's clock reading after the feed | Freeze it up to three times, not two | 0 of 3,000 | 25 of 3,000 |
| The verdict's read starts after the deadline | Add the near miss | 0 or 1 of 3,000 | 12 of 5,000 |

Five removals are still not caught. Two seem to change nothing, because another check covers them:
the one after phase 1, and the majority in `Reading`. Three survived 20,000 seeds: the claim's own
test that a disk has drained, its first look at the door, and the second door sector.

## Wrong guesses

- An abandoned write was given its landing time by the first host that came near a drain check. A
  host that had begun earlier could pass first, and the protocol was blamed. Now the earliest counts.
- In replays, a dead host's renewal that a cut had held was made to land, which restarted the fence
  time. The assumptions allow that, and seeds still do it, but the stand-in disk does not.
- Sharing unchanged buffers was not enough for 800 hosts: clearing new ones took 29% of a cold start.
  They are now recycled. The textbook ballots still read 314 GiB in that run, which took 54 s.
