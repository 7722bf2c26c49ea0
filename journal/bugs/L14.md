# L14. A handover waits for a claim that rests on one disk of three

- **Status:** fixed
- **Rank:** 4
- **Test:** `RestingClaims.DoNotRestOnOneDiskOfThree` in `tools/sim/stories/resting_claims_test.cc`
- **Found by:** the seeds

## How it showed

Seed 11506, under a first form of [H18](H18.md)'s fix, and then seed 521621, the one that failed from 500000 to 529999. Some seconds after all faults had healed, a handover took over 1.5 s.
The story missed its limit at 9 of 10 moments.

## Cause

A takeover was announced, and a third host had lately found one disk slow. So its ballots rested on that disk, for a second or more after each request. Only an answer within 10 ms ends that, and these disks took 15.
But the disk counted as keeping up, so the ballot waited for its write there, and then for its read. The presenter waited for that claim. A claim stands aside only if every majority rests.

## Fix

A round is urgent if a majority is quick, a takeover is on, and a slow disk keeps up. Leaving that disk out would have weakened the guard against losses that break no connection.

## Cost

Ordinary ballots no longer give way to a takeover on such a disk. One that stays slow or crowded does not keep up, and they still rest there.
