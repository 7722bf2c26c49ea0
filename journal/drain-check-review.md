# A review of the drain check

This is a language model's review. That model did not design the check, and its calculation,
`model/drain_odds.py`, shares no code with Tenure. No real array was measured.

## The question

The proposed check sends rounds of m small writes. A round that succeeds scores log2(m + 1). A disk has
drained once consecutive rounds have scored 40, over at least 2 s and four times their slowest. The proposal
had m = 15 for the host that gave a verdict, and m = 3 for the rest. When does it pass while an abandoned
write is still queued, and what must we assume so that it does not?

## What can be proved

Suppose that the array picks each next request at random. The abandoned write then outlasts a round with a
chance of 1/(m + 1), whatever came before. So it outlasts a score of 40 with a chance of 2<sup>-40</sup>, or
7 x 10<sup>-10</sup> for 800 checkers. That is for each abandoned write.

Choosing the best run gains nothing, because the write must also outlast every round before that run. Stalls
and frozen checkers do not change the order of service. Errors do no harm while a failed round scores nothing.
It would be unsound to score the part that succeeded: if the slow probes are those that fail, the write need
only outlast the quickest.

## What was simulated

Each cell counts the trials in which any of 800 checkers passed too soon. Only the arrays with 2,000 trials have
random waits. `model/drain_odds.py` prints this in about 3 minutes.

| Array | Trials | Reads (0.1.0) | Rounds of 15 | Rounds of 3 | Of 3, and 150 writes |
| --- | ---: | ---: | ---: | ---: | ---: |
| In order, 0.3 s | 10 | 0 | 0 | 0 | 0 |
| In order, 5 s | 10 | 0 | 0 | 0 | 0 |
| Random, mean 0.3 s | 2000 | 0 | 0 | 0 | 0 |
| Random, mean 1 s | 2000 | 4 | 0 | 0 | 0 |
| The same, with stalls, errors and freezes | 2000 | 0 | 0 | 0 | 0 |
| Long tail: median 20 ms, 1% over 2 s | 2000 | 11 | 10 | 11 | 6 |
| Fair, 0.01 s a turn, 128 abandoned | 10 | 0 | 0 | 0 | 0 |
| Fair, 0.1 s a turn, 32 abandoned | 10 | 10 | 0 | 0 | 0 |
| Fair, 0.1 s a turn, 128 abandoned | 10 | 10 | 0 | 10 | 0 |
| Fair, 1 s a turn, 128 abandoned | 10 | 0 | 0 | 10 | 0 |
| Fair, 0.1 s a turn, 256 abandoned | 10 | 10 | 10 | 10 | 10 |
| Reads overtake writes, which take 10 s | 10 | 10 | 0 | 0 | 0 |
| Probes overtake for 1.4 s | 10 | 0 | 0 | 0 | 0 |
| The same, with errors and freezes | 10 | 0 | 0 | 0 | 0 |
| The same, stalled 30 s after each 0.5 s | 10 | 0 | 0 | 0 | 0 |
| The same, stalled 3 s after each 0.1 s | 10 | 0 | 10 | 10 | 10 |
| Probes overtake for 5 s | 10 | 10 | 10 | 10 | 10 |

- **Writes are the right probe.** Reads pass while writes hang, and writes do not.
- **A fair queue counts writes, not score.** Twenty rounds of 3 are 60 turns, and a dead host may have left 128
  requests. On a slow fair queue that was worse than the old rule, which never passed there.
- **The bound needs a queue that draws again each time.** If a request's wait is fixed when it arrives, as behind
  a stuck drive, the probes say almost nothing about it. All the rules then rest on the 2 s.
- **The 2 s are time by the clock.** A check cannot tell an array that stalls in every round from one that is
  slow. The old rule refused both, and so never passed on a slow array.

The design's own estimate for the old rule, in random order with a mean of 1 s, was 2.7%. This finds 0.2%. The
difference was not traced. It may lie in the pace of the probes, as here every slow answer spoils a check.

## What real storage does

| Source | Finding | Fits the check? |
| --- | --- | --- |
| Linux's target, `core_tmr_abort_task`, and reports on its mailing list | An abort waits for the command's backing store. It cannot recall a write. | Yes: an abort alone ends nothing. |
| NVMe's command arbitration, as quoted from the specification | Queues take turns, and commands may be served in any order. | As a fair queue. |
| open-iscsi's usual settings | 128 commands for a session, and 32 for a volume. | 150 writes outlast one session's. Several paths can hold more. |
| Linux's `mq-deadline.c` | A write may wait 5 s, or 10 s at a lower priority, and those limits are soft. | Not if the array's scheduler favours the probes. |
| Linux's `thin-provisioning.txt` and `dm-thin.c` | A full pool holds writes that need space for 60 s, or for ever. Writes to blocks that exist go on. | No. Probes pass, and the held writes land when space is added. |
| [A report on linux-nvme](http://lists.infradead.org/pipermail/linux-nvme/2025-February/053830.html) | Multipath resent a timed-out write at once, and the first copy landed later. NVMe 2.1 adds a wait for this. | No. The write was acknowledged, so no check is even made. |
| [tcmu-runner 384](https://github.com/open-iscsi/tcmu-runner/pull/384) | A gateway's stale request could be served after it had regained its lock. | No, for the same reason. |

The search found no vendor's statement of how an array orders its queue.

## What the assumption must say

> An array must not keep an abandoned write waiting, on any of its volumes or paths, while it acknowledges 150 small
> writes from one host, sent in at least 10 batches one after another, over at least `drain` by the clock.

These are enough: serving in order, serving connections in turn if a host has at most 128 writes in flight, and
picking each next request at random. Any other array must finish or drop an abandoned write within `drain`.

These break it, unless `drain` is set above their longest delay: a throttle for each volume or host, a queue that shares out
bytes instead of requests, a retrying drive or slow node that holds the image but not the probes, and a full thin pool. No rule
of reads and writes on another volume can see them. A path that lets a write land after its retry was acknowledged breaks it
whatever `drain` is.

## What changed

| Advice | Why |
| --- | --- |
| A run also needs 150 acknowledged writes, so every round is of 15. | The fair queue. Any host's pass is posted for all, so the weakest check sets the safety. |
| A failed round halves the next. | If a fifth of writes fail, a round of 15 succeeds 3.5% of the time. |
| Keep the score, the 2 s and the factor of four. | Nothing simulated gave a reason to change them. |

## Later: 256 abandoned writes

The table's row with 256 is no corner: two iSCSI sessions allow that many by default. On a queue that serves hosts by turns, only
probes that are served show that turns have passed, so a sound check must take 257 turns. What can be chosen is their cost elsewhere.
With 257 in rounds of 33, `model/drain_odds.py` loses none of those 10 trials, 8 of the long tail's, and otherwise the same as before.
Wider rounds also score more, so 8 rounds of 33 take no longer than 10 of 15 on an array that is slow but not narrow.

Failover in seconds, with 800 simulated hosts on seed 1 (`scripts/bench --sim --queue all ROW`):

| Check | `one-slow`, fifo | `slow-writes`, fair | `one-away`, fair | `one-narrow`, fair and two-lane |
| --- | --- | --- | --- | --- |
| 150 probes, in rounds of 15 | 51.2 | 71.2 | 47.3 | 52.2, 51.1 |
| 513, in rounds of 63 | 51.0 | 62.9 | 95.9 | 86.0, never |
| 257, in rounds of 33 | 50.1 | 62.3 | 47.5 | 77.3, 76.6 |
| The same, and others give way until the check ends | | | 46.2 | 62.2, 64.4 |

513 would cover four sessions, and cost too much. Any fixed number has a limit, as no host can see how much another had in flight. A record could
say so, but that needs a new disk format.

`one-narrow` remains slower. There 800 hosts are still checking for the records that they failed to write in a second of errors, and each takes a turn.
Those checks keep their 150 probes, since guests' writes may be ahead of a record on a shared session, and a late record hides a grant.
Holding a record back while its disk gave only errors took that row from 66.4 to 61.6 s under fair, but `two-slow` from 61.2 to 70.0 s, so it was dropped.

A check for a failed pulse needs only its score. With 150 probes, a fleet at 2 IOPS a host did not finish between bouts of errors, and ran out of slots. It could
miss a pulse that waits behind over 40 guests' writes on a lost session. That pulse would lower one disk's ring until the next renewal, and a false verdict would
need every prompt disk to show the same, to a host that had seen no later pulse in a whole fence time.
