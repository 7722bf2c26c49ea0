# One wait for disks that may have been restored

## The problem

Three waits guarded against a restore of most disks: check-ins inside an audit, a newcomer's probation, and a step in the healing of stale marks. Each had its own start, end and drain.
A tester found seven ways between them to two holders, [K251](bugs/K251.md) to [K257](bugs/K257.md). In each, one wait lacked a rule that another had.

## The choice

`Probation` is now the only one. It has one note, three ends and one duty to drain. [Safety](../docs/dev/safety.md#probation) has the rules, and `model/probation.pml` shows that each is needed.

| Option | Outcome |
| --- | --- |
| Mend each gap where it is | Not built. Reading found three more of the same kind: a daemon that is down across the outage, a voter that does not pass on its drains, and a newcomer's audit of the pages. |
| Hold back only ballots, as a newcomer does | Not built. Verdicts, lists of lost leases and claims of IDs also go by trust, and each would need its own gate. |
| Let audits and vouchers run, and hide their result until the wait ends | Chosen. They answer another question, whether one disk is behind the others, and no longer know of the wait. |
| Say "I vote" only after draining every disk that answers | Not built. One array that holds writes would cost each later join a fence time, and one that the voter cannot reach would be skipped. Pulses name the disks that are owed instead. |

These went: the sign that every peer is silent, the longer time for a restore on slow disks, and the rule that any verdict's drain does for all. The last was wrong for a host that obeys `tenure fence`, or whose expiry was proved before the outage.

## What went wrong

The first version began the check-ins before any read of the table. A host that had never read its peer's record found nobody to wait for. Four stories with one disk caught it.

## What it costs

Of the first 800 runs of crossed faults, 14 more miss a time than before. In 9, every daemon is away for 8 to 30 s while a host dies. A daemon cannot tell that from an outage of the disks, and a copy that is taken meanwhile has its last pulse.
In 5, an array stalls for good within a fence time of a power loss. Only leases whose images are on it wait. Both are [U20](bugs/U20.md).
