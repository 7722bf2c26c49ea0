# A limit on fence times

## The problem

Only the disks tell a newcomer how long a host may run. If they are restored to before the timers grew, it waits too little, and takes a running host's leases: [T800](bugs/T800.md).
It reads the same as after a power loss under the old timers, so either such a cold start waits for the longest timers that can ever be set, or the bug stays.

## The options

| Option | Outcome |
| --- | --- |
| Each machine notes the timers (release 0.4.1) | It fails for a machine that is new, or has been off. Deleted. |
| Wait for the longest that any cluster may have | Half an hour |
| One limit for all, at `patient` | 99 s for every cluster, and for every test that was formatted to be quick |
| **A limit that the format fixes** | 59 s by default, and no more than before under `quick` or `--fence` |

## The default limit

It is what the format's timers can need on the slowest watchdog and transport, since a lower one would have such a host ride out less than it is promised.
For `default` and `fast` that adds 21 s. Under `quick` no transport adds anything, and a claim's 24 s cover every chip. With `--fence` all hosts have one span.

A host with both iTCO and iSCSI would like 4 s more once its disks have been slow for 3 minutes, and gets 1 s. It then renews more often instead.

Disks of 0.4.1 state no limit, and may have been set to any profile, so theirs is 97 s even under `quick`. Going by their present setting would be the bug itself.

`timers set` is refused only if the host that runs it would not fit. Refusing unless every kind of host would fit was simpler, but would allow a default cluster no longer timers at all. A host that does not fit keeps to the limit, and the command names it.

A maintenance cannot raise the limit, as its disks can be restored too.

## Who waits

A newcomer does, until it takes a peer's word. So does a member that has not read the table since it joined, as no change of the timers has waited for it.

- A newcomer also gives no verdict meanwhile. With the wait alone it judged the holder by the span in its old pulse, and any peer would have gone by that verdict.
- At first, idle members had often never read the table, and forecast 58 s after a restart of two arrays, where it took 41. Without a cache, each now reads it once after it joins.

## Lowering it

A running host drops a disk whose header changes, so the lower limit goes in the marks and the pulses, and into the header at the next maintenance.
It is stored in two spare words of the marks, which 0.4.1 merges to the higher value. The command raises the feature level, since 0.4.1 would not keep to it.

`model/fence_limit.pml` finds a short wait beside a long span if it is done in one step, if a host has not promised, or if a later census does not hear of it.
The command also waits until every span has shrunk. The model finds that needless for safety, since the setting lies in the same sectors, but its success then means what it says.

A maintenance that was killed as it opened the disks first lost the lower limit, which its seal had in a field of its own. The sealed header now simply states it.

What remains takes two restores: to before the lowering, and, after longer timers have been set on those copies, forward again. The manual already forbids undoing a restore.
