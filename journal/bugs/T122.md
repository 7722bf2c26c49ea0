# T122. A repair waits for the word of a host that only the repair could save

- **Status:** fixed
- **Rank:** 4
- **Test:** `UrgentRepairs.SaveAHostThatHasLostASecondDisk`, `UrgentRepairs.SaveItThoughTheArrayWasDownAtItsLastRenewal` in `tools/sim/stories/urgent_repairs_test.cc`
- **Found by:** tests of T83's fix

## How it showed

A host had lost its path to one array, and another array's LUN came back blank. The plain repair waited, and the host was reset. Before [T83](T83.md)'s fix it took 3 s, and the host stayed up.

## Cause

A host with no majority sends no new pulse, so it cannot say what it reaches. Its silence looks like that of a host on the old array.

## Fix

A host that finds a disk which answers, and which it cannot use, need not wait for a renewal to say so: it writes its newest pulse again, with the same number and date, to the disks that it has.
Since [L32](L32.md) it does so when the repair asks. So a prompt repair takes about a second longer than it did before T83.

`GrantOnAAndB.SurvivesBComingBackEmptyWhichTakesAnOperator` repairs without `--vacated` again, and the lab adds it only after a refusal.
`bring_back_b` was tried without it, and failed. It keeps it, as its holder is dead or cut from that array.

## Cost

Each host writes one more pulse for a repair.

A host that is silent, or runs 0.2.0, still makes a plain repair wait and then refuse, as [T120](T120.md) demands.
