# W20. A host has more writes in flight than the cluster's queue bound, and cannot know it

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `HeldWrites.ACheckOutlastsABacklogOnConnectionsThatOnlyImagesUse` in `tools/sim/open_bugs/held_writes_test.cc`; `QueueBound.AHostThatExceedsItDoesNotJoin`, `QueueBound.AHostThatComesToExceedItKeepsItsLeasesAndGetsNoMore` in `tools/sim/stories/queue_bound_test.cc`; `HostQueuesTest.AWritableMountWithDataServersNeedsTheOperatorsWord` in `src/platform/disks/host_queues_test.cc`; `test_a_writable_network_disk_needs_the_operators_word_on_its_queue` in `tests/test_libvirt_guards.py`; `queues_of_images`, `network_disks_of_commands` in `tools/san/queues.py`
- **Found by:** the fix of W17
- **Known issue:** On a slow array that serves hosts by turns, a dead host's writes can land after a takeover if it had more in flight than `--queue`: on a program's own client that `uncounted_queue` leaves out, or on connections that were added just before it died.

## How it showed

In the simulator, a host dies with 1,024 writes queued on connections that nobody had counted, and the rival is granted leases whose writes can still land.

## Cause

[W17](W17.md) had each host tell of its queues in its record. That missed connections that Linux does not show, any that were newer than the record, and records that were lost ([W30](W30.md), [W31](W31.md)).

## What was fixed

The header has [one bound](../../docs/dev/safety.md#the-queue-bound), which every check outlasts, so nothing has to reach the checking host. The depths in records, filters, marks and sealed headers are gone.
A host that exceeds it is refused at the join and at each grant. Guests' network disks and pNFS are refused unless the operator gives their depth. So is a network disk that a command or a program names as its image, outside a lab.

| Default for the bound | Rounds of a check, on two iSCSI sessions | Stock Fibre Channel and NVMe hosts |
| --- | --- | --- |
| 256 | 8 | Refused |
| 16,384 | 497 | Join, up to 64 processors on two paths |
| The formatting host's, rounded up to a multiple of 256 (chosen) | 8 | Join, if they are no larger than that host |

The upgrade takes the most that format 2 recorded, and its own host's. Format 2 recorded nothing of a host that never held a lease, so a larger one of those is refused until `--queue` is raised.

A count that can refuse must not rise by itself. So it now falls again when connections go, a portal stays its array's when a path is removed, and a missing lock LUN takes the unknown portals with it.
Otherwise the loss of one LUN would have taken every iSCSI host from 226 to 452.

## Why the rest cannot be

On such an array each probe overtakes all but one of the dead host's writes, so a check of `n` probes passes while the write after the `n`th is queued. Take two runs, in which the holder dies with `n` writes queued and with more.
Until the check ends, the other hosts read the same in both. They must take over in the first, so they do in the second. Only the holder's host could refuse the second run beforehand, and:

- **It cannot see a program's own client.** That is a socket, on which any number of requests may be sent. Counting those in flight comes too late.
- **It cannot refuse a connection that is added under a held lease.** It learns of that up to 0.5 s later, and may die first.
- **A mount that no process's table has,** as after `umount --lazy`, shows neither its version nor whether it is writable. An idle NFS transport counts as the present setting ([W24](W24.md)).

## Checked

A language model that wrote none of this found that the argument holds for writes that the host cannot count, and for the 0.5 s until it counts a new connection.
It does not hold after that, since the host could then tell its peers, as it did in format 2. That part is [Q2](Q2.md).

A reader who wrote none of this checked it against the brief alone. It stands. To its peers, a write that a host cannot count is [G6a](G6a.md)'s held write, and the brief's minute bounds any check.

## Cost

Raising the bound needs every host to leave. A host that gains connections beyond it starts no guests until then. [W23](W23.md) has what a high bound costs.
