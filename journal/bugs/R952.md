# R952. A dead host's leases never move if the one disk with its newest will dies

- **Status:** fixed
- **Rank:** 3
- **Test:** `LostLeases.AVersionThatOnlyADeadDiskHadHoldsUpNoGrant` in `tools/sim/stories/lost_leases_test.cc`
- **Found by:** seed 10075

## How it showed

Four leases went to no waiter for 159 s, while two of three disks worked. Each waiter said that another "is taking it". In the story, the host's guests are not listed either.

The seed had just begun to fail after [R345](R345.md)'s fix, and passed with any of 60 defences off. Both were only changes of timing. The first guess, a tie between two claimants, was wrong too: one of each pair had won, and waited for the wills.

## Cause

A host wrote a new index and its head to one disk, and was cut off. A sweep copied the head to the other two, as it does for a live host, without the index. Then that disk died. Every grant of a lease in the head's filter waited for the index.

[X61](X61.md) had met the same state, and had accepted this wait as a cost.

The sweep after the verdict also cleared the head's mark as bare, though it had found no index. If the disk then came back restored, X61 was back: no guest of that host was listed.

## Fix

No disk gets a head until a majority has all that it names. A sweep that finds no index leaves the head bare: see `IndexThatTwoDisksForgot`. That story also takes over X61's mutation, which X61's own story can no longer reach. `model/will_copies.pml` has the rule.

Three other ways were weighed, and not built:

| Way | Why not |
| --- | --- |
| A sweep copies the index too | Its late write could land on a newer index, on every disk that has that. |
| A sweep leaves a live host's head alone | After a restore and a disk's death, a reader would list a lease that had been released. |
| A reader falls back to the older head | It cannot tell a version that was never durable from one that a disk forgot. |

## Cost

The quickest disk's head waits for the second disk's index. A version counted only once a majority had its head anyway. The wait remains if one disk of the index's majority forgets and the other dies before a sweep, or if the host that died ran 0.4.0.
