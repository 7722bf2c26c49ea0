# A check that shares nothing with the lab

The lab, its checker and the protocol were written side by side, so a misreading of a promise could
be in all three. The [black-box check](../docs/dev/black-box.md) was written from the documents, and its
author opened the protocol's code only once there was a failure to explain.

## What it found

[The results](results/black-box.md) have the latest findings. Each of these earlier ones was a wrong answer
that no other test looked for. The first three needed no fault at all.

| Finding | How often | Outcome |
| --- | --- | --- |
| A request behind a local waiter was refused in the name of a holder that had released, up to 2.3 s earlier. | In each run | Fixed |
| A refusal named a dead holder with generation 0. | 200 in the first run | Fixed |
| `acquire_all` ended a wait as `kBusy`. | 1 wait in 100 | Fixed |
| Status showed a taken offer as held while it was being closed. | 10 to 80 times a run | Fixed |
| A release that reached one disk let the lease move, and readers of the other two named the old holder. | A few times a run | Documented |
| Status listed an entry from an area sector that had fallen out of use, 1.1 s after its release. | Once in 17 runs | Fixed |
| A host with no trusted majority let a stale disk vote in status, and named a holder up to 24 s after its release. | 4 times in 36 runs | Fixed |
| A release returned success, and the lease stayed held until the verdict. The daemon and the feeder had both been killed, and the next daemon, with no notes, took the resent request for done. | Once in 13 runs | Fixed |
| The release of a taken offer returned at once if the host had begun to close it by itself, and status still showed it. | In 1 run of 21 | Fixed |
| Another host's status shows a lease as free just after its grant, and for as long as the winner's daemon is then frozen. The grant does not wait for the write that marks it held. | In 3 runs of 17. A probe that asks at once: 295 of 300, and 10 of 10 if frozen. | Fixed: status lists [claims](claims-in-status.md) |
| A daemon that could not resume said that it had closed an offer, which stayed for 9 s, and that `tenure restart` had succeeded. | Once by chance, and now staged in each run | Fixed |
| An ID that was left is free a fence time after its last renewal, and the manual said after the leave. | In seeds 240 and 305 | The manual was mended |
| An offer that reached one disk was taken, and readers of the other two showed its giver as the holder. | Once by chance, and now staged in each run | Documented |

The seven shapes of [the results](results/black-box.md) also ran on `aaf9a84`, with seeds 301 to 307. Six held. Seed 305
broke `fence-time` as it then stood, for an ID that was left, and its record passes [the present check](test-changes.md).

## Broken builds

Each has mutations from `tests/mutations/`, and was run once on 6 or 8 hosts.

| Defence removed | Lines that broke |
| --- | --- |
| `ballot-yields-to-claims` | `one-holder` 50 times, `generations`, `no-interleaving`, `reset-first`, `one-leader`, `handover` |
| `holder-includes-descendants` | `forked-holders`, `one-leader`, `status-leases` |
| `holder-death-needs-drain` | `dead-holders`, `drain`, `no-interleaving` |
| `drain-before-takeover` | **None at first.** Random faults never paused the image's array across a whole failover. With a drill for that: `drain` and `no-interleaving`. |
| `audit-after-reconnect` | **None**, even with a grant staged on the disk that forgets. |
| The same, with `stale-disk-does-not-vote` and `rewrite-after-reconnect` | `status-leases`. No lease was granted twice. |
| `restart-keeps-holdings` | `kept-leases`, `time-left`, `marked-holders`, `status-from-disks`, `one-holder` and nine more |
| `restart-vets-the-program` | `upgrade`, `resume`, `no-orphans` |
| `holder-includes-cgroup`, `watch-hears-the-bell` and `maintenance-waits-a-fence-time` | `cgroup-holders`, `status-readers` and seven more, all through the first. **Not `watches`,** which heard in 0.38 s. **Not `maintenance`:** with these timers, the other steps outlast the reset. |
| `share-keeps-writers-out`, `share-raises-the-floor`, `together-refusal-keeps-nothing`, `maintenance-keeps-generations` and the bell | `readers-or-writer`, `share-generations`, `share-handover`, `all-or-none`, `maintenance` and nine more |
| `share-does-not-starve-writers`, `share-puts-writers-in-line`, `watch-never-goes-back`, `restart-keeps-offers` and `restart-keeps-draining` | `writers-turn`. **Nothing** for the last three, whose faults must meet a state that lasts moments. |
| `drain-for-a-presenters-other-disks`, `closing-an-offer-spares-a-later-grant`, `offer-closed-by-the-daemon`, `offer-debt-is-inherited` and `share-does-not-starve-readers` | `reservations`, `later-grants`, `offers-end`, `taken-once` and nine more. **Not `no-starvation`.** |
| `offer-is-taken-once`, `offer-dies-with-its-giver` and `read-hedges` | `handover`, `outdated`, `offers-end`. **Not `minority`,** which sets no time. |
| The programs of `f5355df`, under the traps for later promises | `released-writes`, `fresh-pages`, `early-repair`, `blank-disks`, `drain` and `no-interleaving`. **Not `storms` or `narrow-disks`.** |
| `pulse-takes-a-spare-slot` | `narrow-disks`: 4 hosts of 8 expired. **Not** with no limit on the I/O windows, which 8 hosts do not need. |
| Every wait for the kernel syncs the whole host | **Not `bystanders`.** Its holder appends one line to a file, which Linux probably counts as a write only if that dirties a new page. |
| `feeder-leaves-two-timeouts` | **None.** It takes a freeze between the feeder's check and its feed, which a random signal does not hit. |

`same-identity`, `sharing`, `values`, `fresh-values`, `watch-order`, `watches`, `python`, `minority`, `no-starvation`, `lost-answers` and
`storms` have failed only
on doctored records. So those, and a passing `forgetting` or `watchdog` line, are weak evidence for any one defence. The simulator and
the feeder's own tests can place a fault at an exact step, and real processes cannot.

## Wrong guesses

The last two findings looked alike, and at first both were blamed on the unused sector. A build with
that fix, which logged each entry that it dropped, dropped nine in six runs and still failed once.
The first fix for the stale disk, a majority read always, made status wait 3 s.

Three early failures were the check's own, and [test-changes.md](test-changes.md) lists them. It guessed the
expiry for a 10 s fence time, which no document then gave. It took a taken offer for a closed one. And
it read a host's epoch from a status that spanned its join. A fourth came with maintenance: it expected as
many host IDs as `--hosts`, and forgot the spare ones. A fifth was a client that started before its daemon listened,
and a sixth took a refused `arm` for a deadline.
