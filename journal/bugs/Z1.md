# Z1. An outage that ends on a crowded array is ridden out for less long

- **Status:** open
- **Rank:** 4
- **Test:** `CrowdedArray.ServesADaemonThatHasBeenAwayFor30SecondsInTime` in `tools/sim/open_bugs/crowded_return_test.cc`
- **Found by:** the soak's plan of seed 2, in the simulator
- **Known issue:** While one array is away and another has under 3 IOPS a host, a host rides out about 27 s without its daemon or its disks, not 30. So it does just after a write error on a slow array, if either of those holds. Restart daemons promptly, and mend one array at a time.

## How it showed

In that soak's first round, one array stalls while another has 2.5 IOPS a host, guests' writes included. Daemons come back meanwhile, after 29.7 s. With a fifth of the hosts and of the capacity, all three such hosts were reset, and one of seven whose cut ended then.

Two later soaks had 16 needless resets. One was [R320](R320.md). The others fit [R322](R322.md), but two of those were on arrays that took over a second, and so are this bug.

## Cause

If one array is away and all the rest are slow, with a queue of over 1.2 s, hosts thin their pulses at once, and so ride out 4 s less. Thin pulses probably also shorten the hang that they ride out: before the fix of [N6](N6.md), `ride-out-fast` reset 5 of 20 hung hosts.

The timers leave 3 s for a renewal. The fleet keeps a narrow array's queue about 2 s long, and a new daemon needs two round trips.

## Fix

None yet. [R321](R321.md) saved a round trip, and near its expiry a host no longer waits 0.25 s to write its second slot.
With one request in flight for each lane on a crowded disk, the story still failed on six seeds of six.
A span that grew at once would do, but every wait for unseen hosts would then be 4 s longer, in every cluster.

## Cost

None.
