# O11. When hosts lose an array, the waiters for a hot lease each wait for it in turn

- **Status:** no fix possible
- **Rank:** 4
- **Test:** `test_a_row_meets_its_targets[hot-split-fifo]`, `test_a_hot_lease_is_slow_in_a_split_only_until_each_host_has_noticed` in `tests/test_overload.py`; `EveryDisk.TheWaitsOfALeasesRivalsForASilentDiskOverlap` in `tools/sim/stories/every_disk_test.cc`
- **Found by:** CI
- **Known issue:** When a host loses an array without a word, its acquires in the next 2.5 s wait up to 1.5 s for that array. Let requests wait 3 s.

## How it showed

The row `hot-split` has a p99 of 8 s, against its target of 0.5 s and 0.1 s before. Every slow request was made in the first 13 s after the cut.

## Cause

It is a cost of [P1](P1.md). A ballot waits 1.5 s for a disk that has just stopped answering, and a host that has not renewed since finds that out only in its
first ballot. It keeps its claim meanwhile, so those waits add up.

## Fix

The waits no longer add up. When a quick disk has been silent for 150 ms while a majority answers, ballots withdraw their claims, and begin again once that disk has answered or been passed over.
The row's p99 fell from 8.8 s to 1.5 s.

The row's 0.5 s cannot be met beside P1's defence. Take a host that asks for a free lease, and has sent C nothing since C last answered. Its claim is on A and B after 1 ms. Two cases look the same to it for a second:

1. It is cut from C, as in this row, and must be granted within 0.5 s.
2. C holds its requests for 1 s, A is about to lose the claim silently, and a rival reaches only A and C, as in `EveryDisk.AGrantWaitsForEachDiskThatAnswers`. A grant now makes two holders, as the rival can see nothing of it.

So it must wait in both. Nor can the rival wait instead, as the row's hosts all lack a disk and have the same 0.5 s. Probing every disk all the time would not help those that ask in the second after the cut, and the row,
with two requests a second for one lease, allows one slow request in 180. The row is unchanged, and expected to fail.

## Cost

A ballot that meets such a silence is run twice.
