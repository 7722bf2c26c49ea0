# T290. After a restore to different moments, a joiner grants too low a generation

- **Status:** fixed
- **Rank:** 2
- **Test:** `WallClocks.DoSoAfterARestoreToDifferentMoments` in `tools/sim/stories/wall_clocks_test.cc`
- **Found by:** a seed with lost histories

## How it showed

With C down and no host running, A and B were restored to different moments. That breaks the Minority assumption. A joiner saw them disagree and waited. Then C returned, and it joined on a free ID.
Its first grant had a lower generation than one that the disks had lost.

## Cause

It took the copies' last pulses for those of a running host, so it did not follow the wall clock.

## Fix

A joiner that has seen the disks disagree first waits for a new pulse, or until every host has been silent for its fence time. One that has seen no such sign joins at once, and follows the wall clock after its probation ([Q1](Q1.md)).

## Cost

Such a join takes one more pulse, or up to a fence time if no host runs.
