# F907. A certain fence is refused for a node that died with its lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `CertainFences.KnowTheHolderThoughItsClockHasBeenSetForward` in `tools/sim/stories/certain_fences_test.cc`
- **Found by:** an outside check, and then CI

## How it showed

A node took its lease 5 ms after joining, and was later reset. `tenure fence --certain` exited with 2: "has since run as ID 4 without its node lease". No later boot had begun.
It showed for one death in four random runs on real daemons, and once in `test_a_fence_is_certain_whether_the_host_obeys_or_has_lost_power`.

## Cause

A boot was taken for the lease's holder only if it had joined before the grant. But that date is an estimate: the last pulse's generation clock, less its age.
That clock is set forward from peers', so the join can come to seem later than the grant.

## Fix

If the dates do not show it, the dead host's will does: it names the boot that wrote it, and says which leases were that boot's own.
Once another host has taken that ID and written a will, only the dates are left, and the fence can still be refused. That errs on the safe side, and [A500](A500.md) has since ended it. Nobody else has read this fix.

## Cost

Two reads, where it would have refused.
