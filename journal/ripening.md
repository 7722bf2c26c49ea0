# Claims ripen

**This is built, and is not in the product.** [`ripening.patch`](ripening.patch) has the code, the Spin model, the stories, and the files of S180 and S181, which it would leave open. Its hunk in `reason_to_give_up` needs merging with [S261](bugs/S261.md)'s fix.
It was kept out because it stops failovers: with one array down, hosts that waited for one image swapped its parts for their whole wait.
On real processes, 13 of 24 free images went to nobody for over 25 s, and 11 of 24 failovers did not come in 80 s. With no ripening, none did.
`BundleTaker::take_afresh` breaks such a tie by a pause of 250 ms, which is too short once a win takes 3 s. Mend that first, and then the failures listed below.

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
| **Wait for every host's check-in, and outwait only those that fell silent at the gap** | Chosen. After a stall of 15 s a grant takes under 4 s. It leaves S180. |

The proof (in the patch) has the rules.

## What the model found

`model/ripening.pml` broke four drafts.

1. A rollback too short to notice made a verdict early, and the second ballot believed it. A verdict now ripens too.
2. A fence time after a gap, a holder was still renewing without its record. The record that a pulse names must now show, however old the gap is.
3. A rollback erased a silent host's return. That is S180.
4. A claim that was granted under the last of a leave was still young when its rival stopped waiting.

It also shows where the wait is needless: with four disks of five, once the missing disk has been gone for 3 s, and under leave to pass over a far disk, provided that a peer which loses a disk outwaits that leave.

## What the stories found

| Guess | What happened |
| --- | --- |
| The read-backs that exist leave no gap. | A host that woke late sent its pulse before the read-back, and so did a queue that reorders. The read now always leads by 5 ms, and a host that lacks a disk lets a pulse wait 100 ms for it. |
| A host that lacks a disk can read back every pulse, even on a slow one. | `LateReturns.FindRoomOnAnArrayThatIsOwedPages` then reset a host. Slow disks are spared as before, and leave gaps. |
| Rare renewals can use check-ins. | With renewals 10 s apart a grant took over 20 s. The time to ripen is now a renewal interval and 2 s, and the second slot is read back, which closes an old hole. |
| A check may use the gaps that are known as it begins. | After a freeze of 4 s the host learnt of the real gap 2 s later, and granted 5 s early. It looks again after the check-ins. |
| Every lease can ripen. | A repair then came too late for two hosts that needed the new disk. Its lease is exempt. |
| Overloaded arrays can ripen, or use all three disks. | Neither moved a lease in 55 s. See S181. |
| A winner may withdraw for a slow drain, as before. | It then ripened twice, and a failover on disks of 1 s took 91 s. It keeps its claim. |

## The price

In the simulator, with 100 hosts on disks of 0.5 ms. They ask for 200 new names a second, unevenly, and one that holds 150 leases dies. Every request was granted in each run.

| | Every disk, before | After | One array down, before | After |
| --- | --: | --: | --: | --: |
| A new name, p50 | 1.3 ms | 1.3 ms | 1.3 ms | 3.009 s |
| The same, p99 | 1.4 ms | 1.4 ms | 1.4 ms | 3.010 s |
| From the death to the last grant | 37.6 s | 37.6 s | 37.6 s | 40.2 s |

Each claim that ripens costs a second search and two more writes. A failover on disks of 1 s, by a host that lacks one, takes up to a fence time more: 99 s in the worst of 24 seeds.
A large batch that leaves a far disk behind takes 3 s and a second round more.

## What keeps it off main

| What | State |
| --- | --- |
| S320: with an array down, hosts that wait for one image livelock. | New with ripening, and not fixed. `BundleTaker::take_afresh` breaks ties with a pause of up to 250 ms, and a win now takes 3 s. Let all queue at the bundle's first part after a failed round, or scale the pause. The pause for marks is of the same kind. |
| `test_crossed_faults.py`: ten cases fail. | Not diagnosed. Most refuse a request with no wait ("could not compare every disk") after a gap and a death. Look at `Ripening::undrained`, and at the patience in `Leases::final_refusal`. Some grants are late by up to 3 s. The expected failures of S162 and U20 now pass. |
| `test_overload.py`, `flapping-fifo` | A failover takes 76 s, against 60 s. The limit is unchanged. |
| `test_blackbox.py`, with a paused array | A failover takes 13.17 s, against 13 s. The limit is unchanged. |
| Not run | Most seeds, the stories since the last change to the code, most of pytest, the older mutations (ripening may mask some), the sanitizers, libvirt, and a cluster mixed with 0.4.1. |
