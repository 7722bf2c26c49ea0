# Z10. A witness's word runs out because the witness is behind

- **Status:** open
- **Rank:** 2
- **Test:** `SlowWitness.SpeaksForAHostThatRidesOutACut` in `tools/sim/open_bugs/slow_witnesses_test.cc`
- **Found by:** [H51](H51.md)'s story, on other seeds
- **Known issue:** A running host can lose its leases if it is shown a snapshot of one disk, lacks a second, and the third takes seconds to answer. Map no snapshot of Tenure's LUNs to a host, and mend lost paths promptly.

## How it showed

That story gave two holders in 1 of 1,680 runs at `462efb08`: parameter 4, with `TENURE_SEED_SHIFT=2700`. The holder is shown a snapshot, so one disk keeps losing its writes, which breaks the Minority assumption.
But a third host read the honest disk, so [G6b](G6b.md)'s proof does not cover it.

## Cause

The witness's last look at the holder's ring had heard every disk, so it left the next to a hint, which gave way to the holder's own takeover. Its samples of the slow disk were dropped when another answered first.
Its word ended a fence time after the last pulse that it had seen, though it had never found the holder standing still.

The same happened in 11 of 144 runs if the holder was cut off for 12 to 22 s on slow disks, and then renewed again: the witness's look and its next pulse came too late.

## Tried

In `f46d2ed6`, `0a52b99e` and `f6813c52`, the word on a host that needs a slow disk stayed open until a look that began after its expiry. That closed both cases, with delays of up to 10 s.

It was taken out, as it delayed failovers in which no disk lies. `SlowSecondPaths.DelayNoImageOnAnotherArray` took 45.4 s against its 39, and 40.3 s with an earlier look (`d0416459`).
`LoneWitnessesOfAFleet.GoByNoOldWordOfThatPeer` also missed its limit, which `a623f519` tries to mend. The first case's story is in `0a52b99e`. Either a quicker rule is needed, or those promises must give way.
