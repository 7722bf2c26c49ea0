# Q1. Three or five disks are restored together under running hosts, and a rival does not wait for them

- **Status:** open
- **Rank:** 2
- **Test:** `RestoredMajority.ARivalThatHasJustStartedWaitsForTheHostsThatTheCopiesShow`, `RestoredMajority.ARivalWaitsThoughTheDisksAreBackAtOnce`, `RestoredMajority.GenerationsRiseThoughTheCopiesShowHostsThatRan` in `tools/sim/open_bugs/restored_majorities_test.cc`
- **Found by:** a second reader of [S1](S1.md) and [H19](H19.md)
- **Known issue:** If a majority of the disks is restored at once, a host that starts just then, or one that finds them back within seconds, can be granted a held lease or too low a generation. Stop every host first, and run `tenure maintain` before they start again.

## How it showed

In the simulator, all three disks are restored to before a grant, while its holder is cut off for 8 s. A rival that starts then is granted the lease. So is one that runs, if the disks
are back within 5 s and the copies have its own last pulse. If every host has died, one that starts on a free ID takes the copies' pulses for those of running hosts, and gets a lower generation.

This breaks the Minority assumption. With one disk, [K6](K6.md) closes all three.

## Cause

With several disks, hosts check in only after a sign that the disks are old, and these runs give none.

## What could be tried

Waiting tells each run from an honest one, and no promise forbids it. A6 allows 55 s for a join after a power loss, and none gives a time for a grant after every array has restarted.

| Fix | Cost |
| --- | --- |
| A joiner waits for some peer's next pulse, or else has every host check in | 1 s for each join, and a fence time for the first after a power loss. It was built once, and 16 stories that join sooner failed. |
| Hosts check in whenever a majority reconnects | That was dropped at 20.3 s, with renewals 10 s apart. It should now take 2 to 3 s, or a fence time if a host has just died, so [U20](U20.md) would grow. |
| A joiner joins at once, but holds back its ballots until a host that the disks showed has renewed twice, or all have verdicts | Up to 2 s before its first grant. Not built. |

The first was built again with 1 s pulses. It mended only the first of the three tests, and about 40 stories failed, since it delays every join that finds no host running.
