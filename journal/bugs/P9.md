# P9. A lease that has been granted is shown as `draining`

- **Status:** fixed
- **Rank:** 3
- **Test:** `Answers.ALeaseThatMayHaveBeenGrantedIsNotShownAsDraining` in `tools/sim/stories/answers_test.cc`
- **Found by:** the history does not say

## How it showed

An array was down, and an unmapped holder had died. A taker that named another disk was granted, and its next write was held up.
`who` said `draining`, with no holder.

## Cause

Status put any undrained disk before the claimants.

## Fix

A lease with a claimant is `claimed`. That holds even if the claim names an undrained disk, since a claimant may have made its own
check, which status cannot see. The test failed without the fix.

## Cost

While a winner keeps its claim for a short drain, at most 6 s, status does not say which disk it waits for.
