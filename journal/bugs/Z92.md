# Z92. If one array pauses while the others are busy, every host surveys all pulses

- **Status:** fixed
- **Rank:** 4
- **Test:** `Laggards.AreNotSurveyedByEveryHostAtOnceIfTheOtherArraysAreBusy` in `tools/sim/stories/laggards_test.cc`
- **Found by:** traces of 2,000 real hosts

## How it showed

In a cold start, all 40 traced hosts began to read 2.6 MiB of pulses within 1.5 s, and those reads took half of the arrays' time for 12 s.
Hosts take turns over 0.6 s to get leave to pass over a laggard. A survey took seconds, so nobody saw another's result in time. No release had this.

## Cause

The turns were shorter than a survey.

## Fix

A host surveys only if the other disks' delays let it finish in a quarter of the turns. Otherwise ballots wait for the laggard, for up to 1.5 s as before.
