# Q1. Three or five disks are restored together under running hosts, and a rival does not wait for them

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `RestoredMajority.ARivalWaitsThoughTheDisksAreBackAtOnce`, `RestoredMajority.AnIdThatTheCopiesShowAsFreeIsNotTakenTwice` in `tools/sim/open_bugs/restored_majorities_test.cc`; `RestoredMajority.ARivalThatHasJustStartedWaitsForTheHostsThatTheCopiesShow`, `RestoredMajority.GenerationsRiseThoughTheCopiesShowHostsThatRan` in `tools/sim/stories/probation_test.cc`
- **Found by:** a second reading of [S1](S1.md) and [H19](H19.md)
- **Known issue:** If a majority of the disks is restored at once under running hosts, a host can be granted a held lease if the disks are back within 5 s and the copies have its own last pulse. One that starts just then can take an ID that was claimed after the copies. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

In the simulator, all three disks are restored to before a grant, while its holder is cut off for 8 s. A rival that starts then was granted the lease. So is one that runs, if the disks
are back within 5 s and the copies have its own last pulse. If every host had died, one that started on a free ID took the copies' pulses for those of running hosts, and got a lower generation.

This breaks the Minority assumption. With one disk, [K6](K6.md) closes all three.

## What is fixed

A host that has just started is [on probation](../../docs/dev/safety.md#probation). It joins at once, but casts no ballot until a peer that votes has renewed twice, or it has outlasted the hosts that the disks showed.
In that case it also follows the wall clock. That closes the first and third runs.

| Tried | Outcome |
| --- | --- |
| The join itself waits | It mended only the first run, and about 40 stories failed. |
| Any host that the disks showed will do, once it has renewed twice | On paper, a second newcomer takes the first one's word. So pulses say whether their host votes. |

## Why no fix exists for the rest

As in [G6b](G6b.md), each case has a twin with honest disks, in which the rival R reads the same and a promise says that it must act. `tools/sim/stories/honest_twins_test.cc` has both.

**A running rival.** The copies have all that R has written or read, which R may do nothing to change for 10 s (R3), while a grant takes milliseconds (X7). And the holder H is cut off from the restore on. In the twin, the connections break for as long, nothing is lost, and H died as the copies were taken.
R reads the same in both until H returns. H keeps its lease through a cut of 30 s (R2), and may write until it is reset, 36 s after its last renewal. In the twin every disk is up, so an attempt at a free lease must succeed (A1), and within 30 s (C7).
So R is granted the lease in both runs, while H has it. After a longer outage R does wait, and that breaks A1: see [U20](U20.md).

**A free ID.** H took its ID after the copies were made. In the twin, the hosts that the copies show are cut off from that moment for 30 s. R reads the same until H returns, and must join on a free ID within 5 s (A6).
Whichever ID it picks, there is a first run in which H has that one. Unless both are given the same `host_id`, the chance is that of a random pick among the free IDs.

## Checked

A second reader, a language model that wrote neither argument, found that both hold once two gaps are mended, as they are above. The first had not ruled out a grant that waits for every peer's next pulse.
The second's twin was a power loss, for which A6 allows 55 s, and so forces nothing. Both rest on promises of availability, which a wait of a fence time would break.

## Cost

A host's first grant comes up to two renewals after its start: 2 s, or 20 s with renewals 10 s apart. If every host has died, no lease is granted for a fence time and a drain after the first one boots, where a new name was granted at once.
That is the 38 s that A2 allows when every host restarts. A request that does not wait so long is refused after 12 s, with that reason: see [T424](T424.md).
