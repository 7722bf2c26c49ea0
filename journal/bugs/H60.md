# H60. A daemon that has crashed several times on slow disks can be reset at its next crash

- **Status:** fixed
- **Rank:** 4
- **Test:** `SpentRings.LeaveASlotForADaemonThatCrashesAgainMuchLater` in `tools/sim/stories/spent_rings_test.cc`
- **Found by:** the seeds

## How it showed

Seed 71016965 of 0.3.0, the only failure among 40,000 from 71000000. The expiry was 11.5 s. One disk was blank, and another took 0.6 s for a request.
A daemon was killed twice in 0.2 s, and resumed. Its host expired 10 s later.

## Cause

A crash with a pulse in flight costs that slot until the disk has passed a drain check, which the next crash starts again. Earlier crashes had left the host one slot on the slow disk.
The check for the others goes in rounds of two, so that it takes over 15 s there. The last crash then took the last slot, and even the widest check could not end before the expiry.

## Fix

A daemon that finds three slots spent makes an urgent check with the widest rounds. Write errors, which can strike a whole fleet, keep the narrow ones. See [K302](K302.md), and [R300](R300.md) for what is left.

## Cost

Such a daemon sends each of those disks about 260 probes.
