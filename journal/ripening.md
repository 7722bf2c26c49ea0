# Claims ripen

## The problem

Two hosts that each lack a different disk share only one. If that disk goes back a few milliseconds and breaks no connection, it hides a grant ([R524](bugs/R524.md)).
The holder would find out within a second, but it may be hung or cut off for half a minute.

## Options

| Option | Result |
| --- | --- |
| Wait only for peers that are known to lack a disk | Unsafe if both have just lost one. |
| After each claim, wait for two pulses or a verdict of every peer | Safe. With one array down a free lease took 2.5 s, but 36.3 s after any death, and a failover 70.4 s if a second host died. |
| Hold the claim for 3 s, and read it back | Spin breaks it (`claim_is_written_again`). A rollback between two pulses erases both hosts' claims. A read-back is also fooled once a later write has covered the record. |
| **Run the whole ballot twice, 3 s apart** | Chosen. A rollback that erases both claims also erases a pulse of the rival's. |

The rival may have sent no pulse in that time. The options for such a *gap*:

| Option | Result |
| --- | --- |
| Count it as a reconnection | Not built. Slow disks get a pulse every 5 s, so a host that needs one would never vote again. Each stall would stop grants for a fence time. |
| **Wait for every host's check-in, and outwait only those that fell silent at the gap** | Chosen. After a stall of 15 s a grant takes under 4 s. It left S180. |

[The proof](../docs/dev/safety.md#claims-ripen) has the rules.

## Ending the wait

An array stays down for days, and 3 s for each grant would pause every migrating guest. But if every host uses the same two disks, one of those is honest. That is what [leave](laggards.md) proves, so a host that lacks a disk now asks for it too.
A peer that has just lost one of the two must then outwait that leave. The question was how it knows of it.

| Option | Result |
| --- | --- |
| It always assumes that there is leave. | Not built. Leave could count at once, 2 s after the silence. But if an array and a host die together, as a rack's do, nobody could rule out that host's last grant, and all grants would stop for a fence time. |
| It goes by the dates in the marks, which any survey posts. | The first version. A late host has every disk dated, so each death looked like leave, and the exception for that hid true leave over a lost disk. |
| **Only a survey that gives leave dates a disk, and leave counts once the marks have shown it for 3 s.** | Chosen. An array that is lost to all never makes anybody outwait anything. |
| Leave over a disk that is slow counts at once if the marks on all three show it, and a second survey follows. | Not built or modelled. It would spare a slow array's first 3 s. |
| A survey believes a late host's last word. | Not built or modelled. A death beside a dead array would then cost nothing, where now each grant takes 3 s until the verdict. |

## What the model found

`model/ripening.pml` broke five drafts.

1. A rollback too short to notice made a verdict early, and the second ballot believed it. [The judge now waits for that](verdicts-on-a-bare-majority.md).
2. A fence time after a gap, a holder was still renewing without its record. The record that a pulse names must now show, however old the gap is.
3. A rollback erased a silent host's return. That is S180.
4. A claim that was granted under the last of a leave was still young when its rival stopped waiting.
5. One long rollback after the rival's first ballot erased both claims and the date of the leave. The rival now reads a pulse back after the marks.

The search with leave has 33 million states, so only `scripts/model --large` makes it.

It also shows where the wait is needless: with four disks of five, once the missing disk has been gone for 3 s, and under ripe leave.
Leave alone is not enough after a gap in the host's own pulses: a survey ignores a host whose verdict was early.

## What the stories found

| Guess | What happened |
| --- | --- |
| The read-backs that exist leave no gap. | A host that woke late sent its pulse before the read-back, and so did a queue that reorders. The read now always leads by 5 ms, and a host that lacks a disk lets a pulse wait 100 ms for it. |
| Every host can let a pulse wait for its read-back, which would spare a large fleet most of its gaps. | `Crowds.ClearSoonAfterAnOverload` then took 130 to 241 ms, and allows 100. It was not traced. |
| A host that lacks a disk can read back every pulse, even on a slow one. | `LateReturns.FindRoomOnAnArrayThatIsOwedPages` then reset a host. Slow disks are spared as before, and leave gaps. |
| Rare renewals can use check-ins. | With renewals 10 s apart a grant took over 20 s. The time to ripen is now a renewal interval and 2 s, and the second slot is read back, which closes an old hole. |
| A check may use the gaps that are known as it begins. | After a freeze of 4 s the host learnt of the real gap 2 s later, and granted 5 s early. It looks again after the check-ins. |
| Every lease can ripen. | A repair then came too late for two hosts that needed the new disk. Its lease is exempt. |
| Overloaded arrays can ripen, or use all three disks. | At first neither moved a lease in 55 s. [S181](bugs/S181.md) says what did. |
| A gap can be checked when a claim first needs that. | A host that died long after the gap, or before it, was then waited for until its verdict. A pulse that is dated after the gap now counts as a check-in, and a host that was silent before it needs none. |
| A host whose record shows has checked in. | With the cache, a search then missed its lease, as its flag was lost and its mark was late: two holders. Its pulse now names a disk that it has caught. |
| A winner may withdraw for a slow drain, as before. | It then ripened twice, and a failover on disks of 1 s took 91 s. It keeps its claim. |

## The price

In the simulator, with 100 hosts on disks of 0.5 ms. They ask for 200 new names a second, unevenly, and one that holds 150 leases dies. Every request was granted in each run.

| The longest wait for a new name | Before | Ripening alone | With leave |
| --- | --: | --: | --: |
| Every disk answers | 1.4 ms | 1.4 ms | 1 ms |
| In the first 5 s after one array falls silent | Not measured | Not measured | 4.1 s, falling to 0.3 s |
| From then on | 1.4 ms | 3.01 s | 1 to 3 ms |
| From 2 to 42 s after a host also dies | 1.4 ms | 3.01 s | 3.01 s, and once 5.4 s |
| From that death to the last of its leases | 37.6 s | 40.2 s | 40.4 s |

The first two columns are p99s, from an earlier run with the array down throughout.

Each claim that ripens costs a second search and two more writes. A failover on disks of 1 s, by a host that lacks one, takes up to a fence time more: 99 s in the worst of 24 seeds.
A large batch that leaves a far disk behind takes 3 s and a second round more.

## Before the first pulse, and long after leave

Three more single rollbacks gave two holders: [F200](bugs/F200.md), [F900](bugs/F900.md) and [F901](bugs/F901.md). Each had a holder that fell silent before the rival could have noticed anything.

| Guess | What happened |
| --- | --- |
| A start can be a gap like any other. | A host that rebooted with a path down then waited for its own predecessor's verdict. A peer's pulse now answers for that time. |
| Every fleet can take its check-ins while leave ripens. | 100 hosts then read 73 surveys' worth from a narrow array, where a story allows 33. Only fleets of up to 16 do, and those with a census. |
| Any ID with a verdict may have been granted something. | A claim that lost in a crowded start has one too, and nobody drains for it. Each host's first grant then took 2 s. |
| A start's gap is old enough for dates to settle it. | A host's clock often leaps just after a fleet starts, and no date from before a leap counted. A later death then looked like one in that gap, in three seeds. Dates after the leap now count. |

The model has the start, but not the peer's word. [Holders that a rollback hides](hidden-holders.md) goes on from here.
