# H19. Generations can fall if two disks fail and the wall clock is no guide

- **Status:** open
- **Rank:** 2
- **Test:** `SilentDisks.LetNoGenerationFallThoughAWallClockIsWrong`, `SilentDisks.LetNoBlindHostClaimAnEpochAgain` in `tools/sim/open_bugs/unseen_hosts_test.cc`; `HiddenLeaps.AreOutdoneByAMaintenanceHoweverFarAhead` in `tools/sim/open_bugs/hidden_leaps_test.cc`; `WallClocks.KeepGenerationsRisingThoughTwoDisksFail` in `tools/sim/stories/wall_clocks_test.cc`
- **Found by:** the work on H15
- **Known issue:** If no host runs while a majority of the disks is restored, lost or down, a lease can later get a lower generation than a dead holder's. There is still only one holder. Keep the hosts' wall clocks within a fence time of each other, and run `tenure maintain` after you restore a majority, or after 50 days with every host off. `tenure doctor` notices only a date that is unset, or earlier than the disks'.

## How it showed

In the simulator, D joins on A and B while C is down, is granted generation 1,799,011,443, and dies. B is restored to before that, C returns, and Y joins without A.
Y is granted the same lease with generation 46,132,282. It can also repeat D's epoch, which [H15](H15.md) made harmless.

## What is fixed

A host that joins while no other runs first moves its generation clock up to [a floor from the wall clock](../disk-format-3.md#the-wall-clock). D did the same, earlier, and that floor
rises faster than any host's clock. So Y's generations are higher, unless its wall clock lags D's by more than the time between D's last grant and Y's join, which is over a fence time.

## Why no fix exists for the rest

Take two runs. In the first, all is as above, and Y's wall clock is two hours behind. In the second, D never started, A is dead, B has only restarted, and Y's clock is right, as it is two hours earlier.

Y reads the same sectors, gets the same answers and sees the same date in both, and it has nothing else to act on but chance. In the second it must grant unattended, by [promise A2](../../docs/promises.md).
So it grants in the first too, with the same generation `g`. D started from the same contents, and may have made any number of grants of that lease, each higher than the last. So there is a first run in which D passed `g`.

The test is that first run, and its twin with right clocks passes. The argument says nothing of a fix that waits for an operator, which gives up A2, or that asks another machine, which gives up having only the disks.

The clock is no guide either if the floor is over 51 days ahead, after that long with every host off, or nine years with some host always on. D and Y then leap by the same bound.
Y cannot tell that from a clock that is wrong by as much. With no bound, one such clock would lift the generations above the floor for as long as it was wrong by, and above a new format's.
So each bound leaves one of the two. `tenure maintain` dates the floor anew.

A maintenance is in Y's place if it leaves out the only disk that remembers D, whose clock was far ahead, or if its own clock is behind a backup. It could step past D, but generations then fall with right clocks: see [R500](R500.md).

## Left to try

That argument holds only for a wrong date that is plausible. A host can see that its date is unset, that its floor is below what the disks show, or that it is over 51 days above that.
In those cases a host that starts while no other runs, and lacks a disk, should wait for that disk, for a better date, or for an operator to declare the disk gone. That costs a delay only after two faults.
It belongs in `follow_wall_clock`. Three quarters of the seeds have wall clocks that leap, so their checks of progress must first allow for that wait.

## Attempts

- **A refusal to start** breaks A2, and no host could then declare the array gone.
- **A wall time in each pulse,** with a leap by the time since the last one, gave no floor on disks with no pulse, and none across a new format.

## Checked

A language model that wrote none of this found that the two runs read the same, and that A2 forces the grant. It added the argument for the bound.
One case needs no wrong clock, and had no argument: a majority that is restored to a moment when hosts ran. That is now part of [Q1](Q1.md).

A reader who wrote none of this checked it against the brief alone. It stands without A2. Give both runs an earlier dead holder: the brief then wants its lease moved while a majority answers. It gives hosts no other memory than the disks, and most of those have lost the grant.

## Cost

A cold start can move generations on by 2<sup>42</sup>. Status from the disks then overstates how long the dead hosts have been silent.
