# H30. Beside a slow array, a reloaded fleet grants nothing for longer than it did

- **Status:** fixed
- **Rank:** 4
- **Test:** `SlowReloads.GrantAgainSoon` in `tools/sim/stories/slow_reloads_test.cc`
- **Found by:** tests of the core

## How it showed

With the table of 800 hosts and one array at 3 s a request, all three daemons were reloaded. The first grant took 107 s, and 70 s with 0.2.0, in one run each.
It is the rest of [T93](T93.md).

## Cause

The first auditors wait up to 33 s for a slow disk's survey. Blind trust takes an audit that begins 46 s after the connection, so the second audit ran past that time, and the third waited in full again.

## Fix

While a host trusts no majority, an audit waits for a slow disk only until that time, and the audit that follows for a third of the fence time, as other hosts' do.

## Cost

A disk whose survey takes 15 to 33 s has the first audit's wait to answer in, and less in the next two. If it misses them, the host is blind until it has read that disk.
