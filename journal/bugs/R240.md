# R240. A host on probation calls a held lease free

- **Status:** fixed
- **Rank:** 3
- **Test:** `StatusOnProbation.OfARunningHostCallsNoHeldLeaseFree`, `StatusOnProbation.OfANewcomerCallsNoHeldLeaseFree` in `tools/sim/stories/status_on_probation_test.cc`
- **Found by:** a tester of restores, who wrote none of the code, as a lead

## How it showed

Every disk is restored to before a grant, and its holder is cut off. A status on a running host or a newcomer then shows the lease as free, and `who` goes by that.

## Cause

A status believed disks that it did not trust if all of them answered. That covers one disk that has forgotten, and not all at once.

## Fix

On probation a status lists no lease, and its `problem` says how long is left. A question about named leases first waits up to 4 s, in which running peers end the probation.

## Cost

`who` exits with 69 for as long as the host would grant nothing, as in the fence time after a power loss. `tenure status --from-disks` still shows what the disks hold.
