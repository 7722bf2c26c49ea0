# S401. With one array down and another failing half the time, a failover takes over a minute

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** the row `flapping`, once claims ripened
- **Known issue:** While one array is down and another keeps failing requests for a second at a time, or the others are overloaded, a failover can take 80 to 130 s. With two arrays that are slow and keep failing it can take 65 s. Mend either array, or vote the dead one out.

**This is a regression,** and part of the price of [R524](R524.md)'s fix.

## How it showed

In the simulator, on 800 hosts, the last lease moves after 82 s, where the row allows 60 s. The p99 just after the trouble is 2 s.
With one array stalled and two at the least capacity, a failover of 100 hosts takes 65 s, where it took 55.5 s.

Since [S180](S180.md) and [S181](S181.md) were fixed, that takes 130 s. The row `one-away` takes 78 s and allows 49, with a p99 of 1.7 s afterwards. `two-slow` takes 65 s and allows 56. On 100 hosts, `one-away` moves no lease in the 82 s that its takers wait, so no test bounds it.

## Cause

Failed writes and slow answers leave gaps in every host's pulses. So the dead host may have renewed unseen until its expiry, and its verdict comes about 72 s after its death. The taker's claim then waits for every host to check in.
The second drain check, which this file first blamed, is gone.

## What is forced, and what is not

| Time | First run | Second run |
| --- | --- | --- |
| 0 s | B is down, and H dies. | H is cut off from A and C. |
| 25 s | A answers none of R's requests for 6 s. | Nor does it. H reaches A and B, and renews for 6 s. |
| 31 s | | A goes back to 25 s, and H is cut off again. |
| 60 s | R should have H's leases. | H must still be running, as it rides out 30 s. |

R reads the same in both, so a late verdict is forced after a gap that long. It is not for the shorter gaps of these rows, where a rollback could hide less. Nor are the check-ins, or the 98 s that a fleet needs after a power loss with an array down.

## Left to try

A host whose pulse says that it lacks B could promise not to be granted without C for a fence time. One census of such pulses would then hold for that long, through gaps and deaths, and no claim would ripen. Joiners need a rule of their own. It is not modelled.

## Cost

None.
