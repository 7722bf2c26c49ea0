# Auditing the pages

[Flags and notes](flags-and-notes.md#disks-that-forget) says what an audit of pages must do. In that model, vouchers and posts are facts that every host knows. Here they must travel. All figures are simulated, and from one run each.

## Choices

| Problem | Chosen | Not chosen |
| --- | --- | --- |
| Who audits, when no host has read every record | A hint in the marks, taken after a random wait. It also tells the others whom to listen to. | The first in rank: each group would have its own. |
| Any host's write of a notice page can wipe out a laggard's bit | The voucher carries a tally of the laggards, and counts only for a host that finds as many. A tally of 0 spares the read of the board. | Waiting a fence time, as for a lost record |
| A blind auditor may miss a dead holder | Its word counts only for hosts that are blind too. | No cache while an array is away |
| Whether the records' voucher must come first | No. Trust is enough. | One dead host's record on a single disk would then delay the cache by 38 s. |
| A live host reads back one page in 10 s, so an audit could wait 8 minutes for it | A host that has had no voucher for 12 to 24 s reads all of them back. | Doing so on each connection: 96,000 reads of each array at 2,000 hosts |
| An audit loads a slow disk for many minutes | None is made of a disk that has been slow for a fence time. | Requests that ignore the window, which could delay the auditor's own pulse |

## How long it takes

Arrays have 0.5 ms, 50,000 IOPS and 1,000 MiB/s. Times are until every host's pulse vouches. **2,000 hosts were not measured.**

| Case | Seconds |
| --- | --: |
| 800 hosts boot on new disks, from the last join | 5 |
| 1,000 hosts, most of which join with no audit | 7 |
| 800 idle hosts, from a restart of every array | 11 |
| The same under 1,000 acquires a second | Over 19. It was 41 before listeners were made quicker. |

The audit reads about 50 MiB of each array at 800 hosts, and the listeners add 3,000 requests a second. The audits of the *records* still fill the arrays for the first 3 s of a restart ([O7](bugs/O7.md)).

Under load, reads of the table starve the audit, which gets one host's share. So with over 1,280 IDs, a lone claim waits up to 8 s for the voucher while the disks have a queue.
In `PageAudit.IsNotStarvedByTheBallotsOfALargeFleet` that takes the audit from 19.5 s to 5.6.

## Which rules the seeds defend

Each rule was switched off in turn. 400 ordinary seeds noticed 8 of the 35 that then had a switch, even with the instant rival, since two hosts are seldom in one cell at once. With 300 runs of [the races](../docs/dev/simulator.md#the-cache), they noticed 23.

Only stories notice the other twelve: `audit-checks-gates`, `bad-record-is-listed`, `cache-needs-voucher`, `call-times-out`, `heir-raises-floor`, `nonce-is-sent-once`, `page-on-each-connection`, `readers-mend`, `records-after-flag`, `reply-after-flags`, `sweep-after-call` and `table-note-first`.

`note-keeps-the-dead` has no switch, as the code that makes a note cannot see a verdict. `audit-opens-gates` gave way to `gates-open-on-every-disk`.

## Wrong guesses

- **An unpaged host's pages need no audit.** It keeps most of them, and does not write them again as it leaves the list. That gave two holders ([T330](bugs/T330.md)), and the seeds had missed it.
- **Listeners should slow down with the disks,** by 20 latencies. The queue after a reconnection then put them to sleep for 10 s, and other hosts audited again.
