# Holders that a rollback hides

## The problem

[Ripening](ripening.md) keeps one silent rollback from giving two running hosts a lease. Testers of 0.5.0 found six ways round it: [K701](bugs/K701.md) to [K706](bugs/K706.md), and then [A401](bugs/A401.md).
Five had one cause. Each host kept its own list of the hosts that had died in its gaps, filled it only when a claim had to ripen, and lost it with time, a restart, a vote or an heir.

## Where a doubt lives

| Option | Result |
| --- | --- |
| Keep the list, and let a start's gap reach back for ever. | Not built. Each host that booted beside a dead array would doubt every death since, and refuse every lease that names no disk. |
| Each pulse says which disks its host doubts, and a starter takes that on. | Not built. Every host would have to check every gap at once, and the word is lost when all daemons restart. |
| The heir inherits a full filter, as for a hidden record. | Not built. After a power loss beside a dead array, each of 2,000 hosts would be a suspect in every search, for good. |
| **The judge says in its verdict whether it saw every grant.** | Chosen. The judge is the one host that must look at each death. Its word needs one bit, outlasts everything, and deleted the list. |

The bit is set when the judge is sure, so that an older release's verdict, or one that is only inferred from a later epoch, leaves a doubt. A set of disks would be more exact, but a notice has one bit free.

## Which disks

The list went by the dead host's last pulse. But a rollback can leave a pulse from before the host regained a disk, and a hidden holder has by definition used the disk that its rival lacks. So a doubt covers every disk.
That costs only the leases that name no disk, and only if no judge was watching. One existing story had such a death, and its judge could be sure in another way.

## A host's start

The simplest rule is that a host which lacks a disk grants nothing until it has read every disk, has a peer's word, or has watched for a fence time. It would replace the joiner's looks.
It was not built, because every cold start beside a dead array would then take 100 s, and promise A2 says 59. The looks prove the same for a quiet start. So they now run always, and a peer that leaves counts as a missed look.

## Writes that are no claims

Ripening covered only a claim's record. A second tester found three other writes that a rollback of 10 ms could undo: a page and its flag ([F905](bugs/F905.md)), the close of an offer ([A408](bugs/A408.md)), and an entry's new image disks ([A409](bugs/A409.md)).
The rule for any write that narrows what others may do: its author writes it again after the time to ripen, or its reader waits for the author to check in.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A judge is unsure if most disks lack the last record. | A host that was cut off in mid-write left a doubt for good beside a dead array (`UnsavedRecord.HoldsUpNoNewName`). The judge's own pulses now settle that. |
| A presenter should doubt an heir's ID even with every disk. | Seeds left sources that could never resume. It is the heir that must wait: see [A402](bugs/A402.md). |
| A joiner in the simulator misses a first host as easily as a real one. | With under 19 IDs, its other reads take in the marks by chance. The story needs 40 hosts. |

`model/hidden_holders.pml` has joiners, heirs, votes, restarts and offers, and finds K702 to K706 when their rules are taken out. It has no clock: it takes what `model/ripening.pml` proves as given.
