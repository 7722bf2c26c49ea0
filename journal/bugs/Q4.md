# Q4. A witness's word ends a second before the holder's fence deadline

- **Status:** fixed
- **Rank:** 2
- **Test:** `TroubledWitness.IsBelievedToTheEndOfTheFenceTime` in `tools/sim/stories/lone_witnesses_test.cc`
- **Found by:** a second reading of [H59](H59.md)'s fix

## How it showed

In [H21](H21.md)'s story, the holder goes on for a minute on a snapshot and one real disk, and then loses that disk. With 11 of 12 seeds the verdict came before its fence deadline, by up to 0.9 s, and so did the drain check.

## Cause

So that a dead host's verdict would not wait for a witness's next pulse, the witness stopped naming a host 1 s early. A judge that has seen no pulse for long goes by that word alone.

## Fix

The pulse that stops naming a host also says when its fence time is over, and a judge waits until then. A word that simply lasts longer would put a verdict off by up to 1 s, and miss promise F1.

## Cost

Eight bytes of the pulse. If a judge misses a disk that a peer uses, the verdicts on hosts that died within a second of each other wait for the last.
