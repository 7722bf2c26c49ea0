# T32. An array that serves in bursts delays a failover

- **Status:** open
- **Rank:** 4
- **Test:** `LateDrains.AFailoverIsOnTimeOnAnArrayThatServesInBursts` in `tools/sim/open_bugs/late_drains_test.cc`
- **Found by:** a tester of the disks
- **Known issue:** If the array of a dead host's images keeps stalling for a second or more, and works only briefly in between, its leases can take minutes to move. Mend that array.

## How it showed

On real processes, the image's array was stopped for 1.8 s after each 0.1 s. A dead host's lease moved after 74 to 169 s, where the manual promises 94 s and 0.2.0 took 53 to 56 s.

## Cause

Since the fix of [G1](G1.md), stalls do not count towards `drain`. A check therefore takes at least `drain` divided by the share of the time in which the array works.

## Attempts

None. Counting the stalls again would bring back G1's two writers, which are worse. The check could waste less of each burst: it also leaves out the pause before each stalled round.

## Cost

None so far.
