# An audit looks twice

## The problem

2,000 real hosts made 1,000 acquires a second, and one array of three restarted. The p99 stayed at seconds for 9 to 18 s, though the other two were healthy all along. The target is 50 ms from 10 s on.

## The trace

A scratch build counted each daemon's requests by region of the disk, and its named branches, for each second.

| Seconds after the array's return | Records that audits posted as lost | Records read, MiB a second |
| --- | --: | --: |
| 1 | 4,327 | 74 |
| 2 | 411 | 200 |
| 3 to 7 | 183 | 720 to 1,205 |
| 8 to 13 | 0 | 353, falling to 118 |

Nothing had been lost. An audit reads 3.6 MiB from each disk, at each disk's own pace, so hundreds of busy hosts' newest records showed on only one. Twelve auditors posted those.
A host that takes a voucher must treat each posted record as hidden until it has read it. So the first ballot of each of 2,000 hosts read the whole table.

The auditors' posts also wrote over each other, and a voucher waits until its posts stand. In three runs the fleet got its vouchers only after 10 to 12 s.

## Options

| Option | Result |
| --- | --- |
| A full voucher hides nothing | Not built. A voucher may rest on the posts for dead hosts, so it is unsafe. |
| Post nothing for running hosts | Not built. One may be cut off, and its post must come before anybody's blind trust. |
| Read the doubtful records again, and post those that a majority still lacks | It gained nothing. The second read takes in their neighbours, whose newer records then looked lost in their turn. |
| **The same, and settle every other record before that read** | Chosen. |

The second read is of a majority, is left out if that is slow, and gives up after 0.5 s. Then the audit posts as before. It proves just what the audit would have, had its reads been a little later.

## The gain, by itself

One run each, with the counting on. The machine lost about 5 cores to its neighbours in the second run, and that was not measured in the first.

| | Before | After |
| --- | --: | --: |
| Records posted | 4,921 | 13 |
| Most records read in a second, MiB | 1,205 | 29 |
| The p99 is under 1 s from | 9 s | 3 s |
| It is under 50 ms from | 10 s | 8 s |

What is left is the return itself: 2,000 hosts each write their area and will to that array, in 44,000 requests a second, and ballots wait for it.

## A wrong guess

The simulator seemed the way to trace this. At 800 hosts and this load it ran ten times slower than real processes do, so the counts were made on those.

## On the bench

Before claims ripened, one run each, with the p99 in ms:

| Row | A calm | The first 10 s | From then on |
| --- | --: | --: | --: |
| `fleet-array-restarts` | 8 | 666 | 11 |
| `array-restarts` | 124 | 104 | 35 |
