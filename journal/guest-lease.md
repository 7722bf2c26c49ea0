# One lease for each guest

## The problem

A share is never handed over, and keeps no other sharer waiting. So nothing drained a `<shareable/>` disk's array when its guest migrated, or started again after its host's death.
The first answer was an exclusive *handover lease* for each such disk. It had to end and begin with its disk, in three processes that race with libvirt's jobs, and that gave
[V80](bugs/V80.md), [V85](bugs/V85.md) and [V90](bugs/V90.md): after a pivot, 10 of 10 saves were refused, and 10 of 18 migrations took the lease afresh.

A guest with no disk of its own also had nothing that kept it from running twice, and no lease said which guests a dead host had run.

## The choice

Each guest has `__LIBVIRT__GUESTS__/UUID` from its start to its exit. It is first in `leases_of`, so starts, pauses, migrations, saves and adoption treat it like any other.

What was left to choose is its image disks, since a held lease cannot gain any.

| Option | Why not |
| --- | --- |
| Every disk | The loss of any array would block every failover. |
| The arrays at its start, and refuse a plug or a copy onto another | No guest could gain its first `<shareable/>` disk, nor move one off an array that is to be retired. |
| A second lease for each array that it gains | That is the handover leases again: each must be presented, taken back and ended. |
| Release it, and take it with more | Another host could start the guest in the gap. |
| **Offer it, and take the offer back with more** | Chosen. A resume does the same, so the protocol has nothing new. |

The daemon does that inside one hold, only for such a name. The offer opens after a drain like any other, so whoever presented it would still be safe. If it cannot open, the hold fails and the old grant stays.
The daemon never narrows the lease: a pause and a resume can come between the guard of a plug and the status that lists its disk.

A start asks for it after its other leases. Taken with them, it came first by name, so each refusal gave a UUID in the place of the operator's lease.

## Costs

- One more lease for each guest: 75 more on a host that had about 150. A start takes one ballot more.
- A copy by a guest with a `<shareable/>` disk adds its target's array even if another disk is copied, as the guard is not told which.
- A host with any running guest holds a lease, so it cannot leave.
- A guest with no other lease now cannot resume if it arrived paused and its offer closed.
