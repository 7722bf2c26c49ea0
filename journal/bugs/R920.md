# R920. On disks with no WWID, a host that still reaches a minority fails over a renewal late

- **Status:** open
- **Rank:** 4
- **Test:** `MinorityPulses.DelayNoFailover` in `tools/sim/open_bugs/minority_pulses_test.cc`; `UnluckyDraws.MoveTheLeaseOfAHostWithOneDiskOnTime` in `tools/sim/open_bugs/unlucky_draws_test.cc`
- **Found by:** CI
- **Known issue:** With `--allow-no-wwid`, the leases of a host that is cut off from only most disks move one renewal interval late.

## How it showed

A host was cut off from two of three disks. Its lease moved after 13.2 s, where F1 promises 13 s with those timers.

## Cause

It is the price of [K109](K109.md)'s fix. The host's next pulse reaches the third disk, and it may have counted that pulse on snapshots of the others.

## Fix

None is known that keeps K109 closed. The black-box check keeps its limit, and CI lets that one line of it fail. A second one holds the same takeover to one renewal more.

## Cost

One renewal interval.
