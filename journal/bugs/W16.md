# W16. A write lands on another LUN that has just been given its disk's number

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `MovedLuns.AWriteThatIsOnItsWayMissesTheOtherLun`, `MovedLuns.ARenewalMissesALunThatTookTheNumberDuringAStall` in `tools/sim/open_bugs/moved_luns_test.cc`; `MovedLuns.AClaimThatIsBegunASecondLaterMissesTheOtherLun`, `MovedLuns.SoDoesAReleaseAfter50Milliseconds`, `MovedLuns.SoDoesADrainCheck`, `MovedLuns.AHostThatHearsNoAnswerStillRenewsAndReleases` in `tools/sim/stories/moved_luns_test.cc`; `MovedLuns.ARepairStopsAfterTheWritesThatAreOnTheirWay`, `MovedLuns.SoDoesAFormat` in `tools/sim/stories/moved_new_luns_test.cc`
- **Found by:** the check of the manual's limits
- **Known issue:** If an array gives a lock LUN's number to another LUN and no path fails in between, a write that is on its way, or is sent in the next few milliseconds or while the array is silent, damages that LUN. Give each lock LUN a target of its own, which `tenure doctor` checks.

## How it showed

In the simulator, the number moves while a host's write is on its way, and that write changes the other LUN. So did a claim or a release that was begun
later, until the host's next read, up to 10 s on: in 19 of 20 phases if begun 50 ms after the move, and in 4 of 20 after 1 s.

## Cause

A write names its LUN only by a number, which the array resolves when the write arrives. A host looked at the disk only before each renewal ([W15](W15.md)).

## What was fixed

Every write of a host's to a block device, probes included, passes a `WriteGate`. That is open for 10 ms and 16 round trips after a sector with the cluster's checksum has come from the disk.
Otherwise the host reads the header first. A file or an NBD export stays the one that was opened, so those have no gate.
`tenure maintain` reads the headers before each write but its probes. `tenure format` and `tenure disk repair` read a sector of their own in the porch before each batch. The stories fail under the mutations `*-a-fresh-read`.

## Why the rest cannot be

**A write that is on its way.** Take a run in which nothing moves. The host must send a write at some time, or it could never renew. Now let the number move after the host's last answer
before that time. The host has seen the same in both runs, so it sends the write in both. No rule on when to read, however often, tells them apart.

**A write to a silent array.** A host waits 200 ms and two round trips for the header, and then writes unless it last saw garbage. To that host, an array that is stalled while its number moves is the same
as one that takes writes and loses its answers to reads. There it must write, or it is reset, and its claims keep others from their leases.
Waiting for good, but for late renewals, was tried: 33 of 13,500 seeds then failed, two with a reset, and a host that could not read kept its place in every line. The wait can be traded, but the first case would stay.

Only the array could refuse such a write, and no means to that is general:

| Means | Why not |
| --- | --- |
| SCSI's `COMPARE AND WRITE`, or NVMe's fused commands | They are optional, and files, NFS and NBD have none. A LUN that lacks them needs the plain write. |
| The unit attention that a LUN change raises | Linux takes it in, and sends the same write again. |
| A persistent reservation | It belongs to the LUN. The other LUN has none, and so accepts every write. |

Every program that has the LUN open, such as a file system, has the same gap.

## Checked

A language model that wrote none of this checked both cases against `WriteGate`. The argument holds. It also covers `format` and `disk repair`:
they write without a pause, so a write is on its way at nearly every moment. Their look between batches limits the damage to one, of up to 16 MiB of sectors.

A reader who wrote none of this checked it against the brief alone. It stands. The brief requires renewal writes, and gives no write that checks its target. The case of the silent array rests on the attempt that failed.

## Cost

On block devices, an acquire or a release on an idle host takes one more round trip, for 1 KiB. The first write to a disk that has fallen silent is 200 ms late.
On an overloaded array, the gate made no difference that 16 seeds could show: 6 failovers took over 70 s, against 5 with the gate always open.

`tenure-sim --luns` has the gate, and writes that the kernel keeps. `ctest` runs 4,500 seeds with it, and the timed rows are in `tests/test_overload.py` and `tests/slow/test_sick_rows.py`.
With the gate alone, at `db3ccd6`, all 13,500 seeds and every row of `tests/test_overload.py` had their usual results. Five stories did not: four script a fault by the order of a host's requests, and one failover took 49.13 s where its story allows 49 s.
With kept writes too, 9 of 10,000 seeds had a reset. The five that were traced were hosts that had armed and not joined, as in [H16](H16.md), and `--luns` excuses just those.
