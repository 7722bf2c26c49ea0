# Y3. Ballots pass over a far disk on the old word of a frozen host

- **Status:** fixed
- **Rank:** 1
- **Test:** `FarArray.IsReadOnceAPeerHasLostAnotherWhileFrozen` in `tools/sim/stories/laggards_test.cc`
- **Found by:** tests of [K20](K20.md)'s fix

## How it showed

C is 40 ms away. A holder loses B and is frozen for 6 s, and is then granted on A and C. A loses that in silence, and a rival that passes over C is granted too. No release had this.

## Cause

The survey believed the last pulse of a host that had stopped renewing.

## Fix

There is no leave while any host's pulse is late, or is the first after a gap.

## Cost

From a host's death until 3 s after its verdict, ballots wait for every disk that answers within 1.5 s.
