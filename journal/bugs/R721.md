# R721. After a slow array restarts, a round of probes can go before the overdue pulse

- **Status:** fixed
- **Rank:** 4
- **Test:** `LinkTest.LetsAPulseGoBeforeAWideRoundOnASlowDisksNewSession` in `src/protocol/io/link_test.cc`
- **Found by:** CI's seeds

## How it showed

At `0557980`, seed 11437 reset a host on sickly arrays, with an expiry of 6.5 s.

## Cause

A restart of the array cost the host a pulse. As the new session began, an urgent drain check sent 33 probes, just ahead of that pulse's retry.
The array gave the host ten requests a second, and it had 3 s left.

## Fix

On a slow disk, a wide round waits out a session's first millisecond, in which the pulse goes.

## Cost

That millisecond.
