# T32. An array that serves in bursts delays a failover

- **Status:** no fix possible
- **Rank:** 4
- **Test:** `LateDrains.AFailoverIsOnTimeOnAnArrayThatServesInBursts` in `tools/sim/open_bugs/late_drains_test.cc`
- **Found by:** tests of the disks
- **Known issue:** If the array of a dead host's images keeps stalling for a second or more, and works only briefly in between, its leases can take minutes to move. Mend that array.

## How it showed

On real processes, the image's array was stopped for 1.8 s after each 0.1 s. A dead host's lease moved after 74 to 169 s, where the manual promises 94 s and 0.2.0 took 53 to 56 s.

## Cause

Since the fix of [G1](G1.md), stalls do not count towards `drain`. A check therefore takes at least `drain` divided by the share of the time in which the array works.

## Fix

None is safe. An array may hold one write back for just under `drain` of its working time, and a stall brings that write no nearer its end. The dead host may have sent it just before its reset.
So after the verdict the array must work for `drain` before anybody else may write. In the test it works for 40 ms in every 1.84 s, which makes 92 s, and with the fence time 136 s against a limit of 94 s.
Any check that met the limit would pass after 1.1 s of work, and let such a write land on the next holder's. A build that did pass the test had [L13](L13.md).

The check is slower than that bound, 219 s in the test, since it cannot tell how much of the pause before a stalled round was worked.

## Cost

None.
