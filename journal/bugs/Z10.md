# Z10. A witness's word runs out because the witness is behind

- **Status:** fixed
- **Rank:** 2
- **Test:** `SlowWitness.SpeaksForAHostThatRidesOutACut`, `SlowWitness.SpeaksForAHostThatHadADiskToSpare`, `SlowWitness.IsHeardThoughTheJudgeHasTheSlowDiskToo` in `tools/sim/stories/slow_witnesses_test.cc`
- **Found by:** [H51](H51.md)'s story, on other seeds

## How it showed

That story gave two holders in 1 of 1,680 runs at `462efb08`. The holder is shown a snapshot of one disk and lacks a second, which breaks the Minority assumption. But a third host read the honest disk, so [G6b](G6b.md)'s proof does not cover it.
The same happened in 11 of 144 runs if the holder was cut off for 12 to 22 s on slow disks, and then renewed again.

## Cause

The witness's word ended a fence time after the last pulse that it had seen. On slow disks its next look, and the pulse that tells of it, came after that.

## Fix

While a witness has a disk that takes over 250 ms, its word on a host stays open until it has read that host's whole ring after its expiry. That read is not paced: in its turn it never ended on a disk that takes 8 s, and a failover took 107 s in place of 42.

It is left out while the other arrays are down for all, since every judge then hears what the witness does. With one array down and two overloaded, those reads made a failover take 94 s.

At first that was only for a host that was known to lack a disk. But its last pulse cannot tell of a path that it has lost since, and the second story gave two holders for 32 s. So it is now for any host, if some peer lacks the slow disk or it is a second behind the majority. A judge waits for any other itself, and with those reads too a failover on starved arrays took 64 s.

An earlier fix of this kind was taken out for making two failovers late.

## Cost

With a slow array, a failover can be a round trip later: [R201](R201.md).
