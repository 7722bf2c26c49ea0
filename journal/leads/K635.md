# K635. A few of a dead host's many leases move 9 to 10 s after the rest

This is a lead, of rank 4 if it is real. No test shows it, so it is not in [the ledger](../bugs/README.md).

## How it showed

In the simulator, in three workloads in which a host with 500 to 1,000 leases died under churn. In one, the grant came at the expiry of a second dead host, which had never held that lease.

## What does not show it

In each of these a host with 700 or 900 leases dies, a second dies about 10 s later, and all the leases move together.

| The second host | Runs |
| --- | --: |
| Holds 700 other leases, and waits for the first one's, among 50 requests a second on 12 hosts | 1 |
| Holds 900 other leases, and dies amid 2,000 requests a second of its own | 8 |
| Holds 900 other leases, and dies when its record has landed and its pages and area have not | 2 |

## Left to try

A fleet large enough for the first in a lease's order to stand in line (`Front::should_stand_in_line`), with the second host first for some leases.
