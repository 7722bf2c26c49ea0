# H60. A daemon that has crashed several times on slow disks can be reset at its next crash

- **Status:** open
- **Rank:** 4
- **Test:** `SpentRings.LeaveASlotForADaemonThatCrashesAgainMuchLater` in `tools/sim/open_bugs/spent_rings_test.cc`
- **Found by:** the seeds
- **Known issue:** With short timers, while one disk is down or blank and another is slow, a host whose daemon crashes five times in half a minute can be reset. Repair the first disk promptly.

## How it showed

Seed 71016965 of 0.3.0, the only failure among 40,000 from 71000000. The expiry was 11.5 s. One disk was blank, and another took 0.6 s for a request.
A daemon was killed twice in 0.2 s, and resumed. Its host expired 10 s later.

## Cause

A crash with a pulse in flight costs that slot until the disk has passed a drain check, which the next crash starts again. Earlier crashes had left the host one slot on the slow disk.
The check for the others goes in rounds of two, so that it takes over 15 s there. The last crash then took the last slot, and even the widest check could not end before the expiry.

## Fix

None yet. Six slots in place of four put it off by a crash or two. Wider rounds would bring slots back sooner, but a whole fleet can be short of slots at once.

## Cost

None.
