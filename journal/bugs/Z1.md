# Z1. An outage that ends on a crowded array is ridden out for less long

- **Status:** open
- **Rank:** 4
- **Test:** `CrowdedArray.ServesADaemonThatHasBeenAwayFor30SecondsInTime` in `tools/sim/open_bugs/crowded_return_test.cc`
- **Found by:** the soak's plan of seed 2, in the simulator
- **Known issue:** While one array is away and another has under 3 IOPS a host, a host rides out about 27 s without its daemon or its disks, not 30. It can also be reset by a stall of 29 s, or if it loses a second array while a replaced one catches up. Restart daemons promptly, and mend one array at a time.

## How it showed

In that soak's first round, one array stalls while another has 2.5 IOPS a host, guests' writes included. Daemons come back meanwhile, after 29.7 s. With a fifth of the hosts and of the capacity, all three such hosts were reset, and one of seven whose cut ended then.

[A full soak](../results/soak.md) then had nine needless resets, which are not traced.

## Cause

If one array is away and all the rest are slow, hosts thin their pulses at once, and so ride out 4 s less. Thin pulses probably also shorten the hang that they ride out: before the fix of [N6](N6.md), `ride-out-fast` reset 5 of 20 hung hosts.

The timers leave 3 s for a renewal. The fleet keeps a narrow array's queue about 2 s long, and a new daemon needs three round trips.

## Fix

None yet. Work that can wait would have to keep the queue under a second, with less than one request in flight for each lane.

## Cost

None.
