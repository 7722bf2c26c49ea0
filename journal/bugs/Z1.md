# Z1. An outage that ends on a crowded array is ridden out for less long

- **Status:** open
- **Rank:** 4
- **Test:** `CrowdedArray.ServesADaemonThatHasBeenAwayFor30SecondsInTime`, `CrowdedArray.CostsNoneOfAStallWhileAnotherIsDown` in `tools/sim/open_bugs/crowded_return_test.cc`
- **Found by:** the soak's plan of seed 2, in the simulator
- **Known issue:** While one array is away and the others are crowded, or guests fill one of them, a host rides out about 26 s without its daemon or its disks, not 30. So it does just after a write error on an array that is crowded, or is slow while another is away. Restart daemons promptly, and mend one array at a time.

## How it showed

In that soak's first round, one array stalls while another has 2.5 IOPS a host, guests' writes included. Daemons come back meanwhile, after 29.7 s. With a fifth of the hosts and of the capacity, all three such hosts were reset, and one of seven whose cut ended then.

Two later soaks had 16 needless resets. One was [R320](R320.md). The others fit [R322](R322.md), but two of those were on arrays that took over a second, and so are this bug.

## Cause

If one array is away and all the rest are slow, with a queue of over 1.2 s, hosts thin their pulses at once, and so ride out 4 s less. Thin pulses probably also shorten the hang that they ride out: before the fix of [N6](N6.md), `ride-out-fast` reset 5 of 20 hung hosts.

The timers leave 3 s for a renewal, and a new daemon needs two round trips. The fleet now [gives way](R341.md) to those, but guests' own requests do not.

## Fix

[R321](R321.md), [R341](R341.md) and [R342](R342.md) each took a part. These were tried for the rest, on 100 hosts with one array away and two of the least capacity:

| Pulses thin | Failover, on five seeds |
| --- | --- |
| While a queue is long, or a takeover is announced. Kept. | 52 to 53 s |
| Only while a takeover is announced | 86 s on three, and over 90 s on two |
| Never | [79 to 123 s](../span-before-pulses.md), and never beside an array that keeps failing |

So the last 4 s of the manual's 30 would cost the brief's minute. A span cannot grow while an array is away, as a host that later reads that array and a restored one would wait too little.
A bound that is agreed beforehand would do, but every wait for unseen hosts would then be 4 s longer, in every cluster. That is left to try.

[Two soaks at `66bfd809`](../results/soak.md#at-66bfd809-on-two-seeds) had 37 more. In 22, a host came back in time, but to an array that took over a second. An overdue pulse keeps its date, and the next may go only once that is saved, so a return takes two renewals.
Sending a new pulse in its place would save one. But judges rely on each pulse's predecessor having counted, so that needs a model first.

## Cost

None.
