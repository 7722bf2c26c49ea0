# T1121. A host that keeps being frozen beside a stalled array is never granted a lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `FrozenBallot.EndsBesideAStalledDiskThoughItsHostKeepsBeingFrozen` in `tools/sim/stories/frozen_ballots_test.cc`
- **Found by:** a tester of the fix of [R271](R271.md), who wrote none of the code

**This was a regression** of R271's fix. No release had it.

## How it showed

One array stalled, and a daemon was stopped for 1.6 s in every 2.5 s. Its request for a free lease had no answer, even at the end of its wait.

## Cause

Each freeze began the ballot's 1.5 s for the last disk again.

## Fix

Only three freezes do so in one wait.

## Cost

Some of that host's grants take about 20 s, where they took 4 s before R271's fix: [R273](R273.md). A fourth freeze within one wait counts against the disk.
