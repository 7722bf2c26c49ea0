# M1. A failover crawls if the verdict's giver cannot reach the image's slow array

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_bystander_that_lacks_the_slow_image_disk_does_not_delay_the_failover` in `tests/test_late_failovers.py`
- **Found by:** the review of release 0.2.0

## How it showed

Three simulated hosts. Array 0 was slow, a bystander was cut from it, and a holder with its image there died. In over half of 20 seeds the lease
moved after 78 to 87 s at 0.9 s a request, against 71.5 s, and after 153 to 163 s at 1.9 s, against 96.5 s. Both of the review's workloads pass now.

## Cause

Only the host that gave the verdict drained in the urgent lane. A waiter stood in for it late, and in the ballots' lane, whose rounds are cut to its window.

## Fix

A watcher that lacks a disk which a peer uses lets the others give the verdict first. A waiter checks a disk at once, and urgently, if some peer's
pulse says that it lacks that disk. A check that is overdue is urgent too.

In a fleet of over 16 hosts, waiters do neither on a slow disk, where they could crowd out the giver's check. There the fix rests on
the giver, and so on one of its 32 or more watchers having every disk that is in use. That was not tested in a large fleet.

## Cost

Such a watcher's verdict is 0.1 s later. Several waiters may check one disk at once.
