# P3. One dead array stops the failover of every lease and election that names no image disks

- **Status:** no fix possible
- **Rank:** 4
- **Test:** `UnmappedLeases.MoveWhileAnotherArrayIsDown` in `tools/sim/open_bugs/unmapped_leases_test.cc`; `test_one_map_lets_a_lease_move_while_another_array_is_lost` in `tests/test_lease_states.py`
- **Found by:** the review of release 0.2.0
- **Known issue:** While an array is down, an election or a lease of `tenure run` or the library fails over only if the map or its request names its image disks. Name them for each, as `tenure doctor` demands. If the array is lost for good, run `tenure disk gone`. `--image` finds them.

## How it showed

With one array dead and default settings, a dead host's leases and its leadership had not moved after 90 s. With the disks named they took 46 s.

## Cause

A lease that names no image disks has them all, and a takeover waits until each has drained.

## Attempts

libvirt's guests are fixed, since their images' paths are known before the grant: see [V12](V12.md). The doctor calls any held lease that is
unmapped a problem.

For the rest, take two runs that differ only in whether the dead holder had sent a write to the array that is down. No other array and no
other host has seen that write, so every taker reads the same in both. If it is granted in one, it is granted in the other, where the write
lands when the array returns, beside the new holder's. It does not help that the array was already down at the grant, since it may have
been down only for others, or have come back for a moment. The holder's open files would not do either: it can open more just before it dies.
So only the operator or the program can say where it writes.

A language model that wrote none of this checked the argument and tried four ways round it, on paper. Granting now and revoking when the array
returns loses the race with the new holder's first write. Waiting any fixed time fails, as a disk may stall for longer. Fencing at the array needs more than reads and
writes. Barring a holder's cgroup from that array until its claim names it misses sockets, open file systems and the services that write for it. The argument holds
for as long as holders' writes do not pass through Tenure.

A lease that [names its image](../one-lease-for-an-image.md) has its array found, an election too: `test_a_killed_holders_image_moves_while_another_array_is_down` in `tests/test_images.py`.

## Cost

`tenure doctor` fails on a cluster of several disks that holds an unmapped lease.
