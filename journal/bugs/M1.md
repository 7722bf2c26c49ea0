# M1. A failover crawls if the verdict's giver cannot reach the image's slow array

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_bystander_that_lacks_the_slow_image_disk_does_not_delay_the_failover` in `tests/test_late_failovers.py`
- **Known issue:** If the array of a dead host's images takes 1 to 2 s for a request, and some other host cannot reach it, the leases can take 90 to 160 s to move. Mend that host's path, or have it leave.

## How it showed

Three simulated hosts. Array 0 is slow, a bystander is cut from it, and a holder with its image there dies. At `1df6dfe`, of 20 seeds each:

| Latency | Promised | Late seeds | They took | At `f5355df` |
| --- | --- | --- | --- | --- |
| 0.9 s | 71.5 s | 13 | 78 to 87 s | 97 to 103 s |
| 1.9 s | 96.5 s | 11 | 153 to 163 s | 339 to 346 s |

## Cause

As traced at `f5355df`: only the host that gives the verdict drains in the urgent lane. A waiter that stands in for it uses the ballots' lane, whose rounds are cut to its window.

## Attempts

Letting a waiter drain in the urgent lane gave 65 and 90 s at worst, in a trial at `f5355df`. It was not tried with 800 waiters, and is not in the product.

## Cost

None so far.
