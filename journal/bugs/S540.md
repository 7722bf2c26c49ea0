# S540. With the cache, a busy fleet does not adapt to a slow or stalled array

- **Status:** fixed
- **Rank:** 4
- **Test:** `Census.ServesEveryHostWhileLeaveRipens` in `tools/sim/stories/census_test.cc`
- **Found by:** runs of 2,000 real hosts, after [R524](R524.md)'s fix

## How it showed

2,000 hosts made 1,000 acquires a second. While one array was slow, requests waited up to 25 s, and that did not end until after it had healed. No host was reset.

## Cause

Each host that had ever had a gap in its pulses read every pulse and record before it would use leave. That slowed the healthy arrays, which made new gaps.

## Fix

One host takes a census for all, and the backlog goes in by turns. [The design](../census.md) has what each gained, and a wrong guess.

## Cost

In a fleet of over 256 hosts that lacks an array, a gap holds up grants until the verdict of any host that has died before it.
