# N8. In the soak, the daemons' memory grows

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_soak_keeps_its_memory_flat` in `tests/slow/test_full_soaks.py`
- **Found by:** the history does not say
- **Known issue:** Under constant faults, a daemon among 800 hosts grows by 1 to 3 MiB in its first hour, and ever more slowly. What was traced of that is bounded by the number of host IDs. `tenure restart` starts it afresh, and keeps the leases.

## How it showed

In the three full soaks at `34f2c2d`, which is between `f5355df` and `0541cdf`, the busy daemons grew by 937, 495 and 1,006 KiB, against a limit of 512. On seed 2 all daemons grew by 279 KiB, against 256.
Seven later rounds with `fast` timers gave 722 KiB.

## Cause

It is no leak. In six rounds with 32 hosts and `fast` timers, four daemons' heaps were walked. They ended with 0.9 to 1.15 MiB in use, about as after the first round, but on 1.9 to 2.5 MiB of pages, where they began with 1.1.
A few small blocks that outlive a burst each pin a page. Every daemon also keeps about 0.7 KiB for each host ID that has had a verdict.

## Attempts

Heaptrack, with the addresses of the live blocks, showed what pinned the most. These are mended:

| What stayed | Now | Test |
| --- | --- | --- |
| The frames and arguments of finished tasks | Freed as each ends | `SchedulerTest.ATaskIsFreedAsItEnds` |
| The notebook's file, at its largest size | Shrinks | `NotebookFile.GivesBackTheMemoryOfABurst` |
| Up to 0.8 MiB in a thread's own heap, which cannot shrink while it is locked | One heap | None |
| A node for each receipt of a rescue | A vector | None |

They were not timed apart. Together they are not enough: in those six rounds the daemons still grew by 741 KiB, against a limit of 256, and the busy one by 1,742.
Turning off glibc's cache of freed blocks made little difference.

## What the heaps held at 800 hosts

Five daemons' heaps were saved in each calm of a full soak at `66bfd809`, and walked. From the second calm to the last, the mean of all grew from 6.5 to 7.8 MiB. In the last three it grew by 13 KiB.

| Part | Growth, KiB | Its bound |
| --- | --- | --- |
| The notebook's log and its file, which double | Up to 950 | Twelve times the notes, or so |
| Peers' pulses, once an audit has read them all | 130 to 400 | 680 bytes for each ID |
| The head of each dead host's will | 270 | 830 bytes for each ID |
| Peers' records, as spare IDs come into use | 90 | 500 bytes for each ID |
| Free space on pinned pages | 200 to 1,000 | Not known |

The notebook's log is now rewritten at twice its notes' size, and not at four times, which halves the first. The check's limit is 256 KiB, which the wills' heads exceed by themselves.
Filling those tables at the join would pass it, but only by taking the same memory sooner, so that was not done.

## Cost

A background task takes one more small allocation.
