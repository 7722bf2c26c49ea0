# T58. After its daemon restarts, a watch goes back to an older value or an ended term

- **Status:** fixed
- **Rank:** 3
- **Test:** `WatcherThatRestarts.IsNotToldAnOlderValue`, `WatcherThatRestarts.IsNotToldOfATermThatHadEnded` in `tools/sim/stories/watches_test.cc`; `Leaders.AReleaseOnOneDiskNeverNamesItsOlderTermAgain` in `tools/sim/stories/image_disks_test.cc`
- **Found by:** the promise check

## How it showed

A leader's second value reached one disk, and a watcher heard it. The leader and that disk died, and the watcher's daemon restarted. It then told the first value again.

## Cause

A watch tells what one disk shows, and only the daemon's memory kept the order. So did status's. The seeds missed it, as their check also began afresh at a restart.

## Fix

`NewestTerms` keeps how far watches and status have come in the notebook, and the end of a term counts as a step. The seeds' check now spans restarts, and fails a term that returns.

## Cost

A new watcher on such a host hears nothing until that value reaches another disk or the leader has its verdict. The notebook has two more kinds of note, for up to 4,096 leases each.
