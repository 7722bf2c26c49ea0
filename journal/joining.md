# Joining a large fleet, and growing one

## The problem

Each joiner audited every ID on every disk, so a boot's reads grew as the square of the fleet. 800 hosts took 6.3 s, and 2,000 could not be simulated in 29 GiB. Adding hosts took a maintenance, with every guest stopped.

Figures are the simulator's, for one seed, on arrays at 0.5 ms, 50,000 IOPS and 1,000 MiB/s. "Before" is `7833c442`, which also has no flags and notes.

## What each change gained

| Hosts start within one second | Last join | Read from each array | The simulator's memory |
| --- | --: | --: | --: |
| 800 on free IDs, before | 6.3 s | 2.6 GiB | 3.2 GiB |
| The same, with both changes below | 0.9 s | | 1.1 GiB |
| 2,000, with [no audit in a crowd](../docs/dev/safety.md#crowds) | 7.5 s | 5.7 GiB | 5.2 GiB |
| The same, if only a few hosts of each empty group read the table | 3.3 to 4.4 s | 3.1 GiB | 5.1 GiB |
| The same over 4 s, at 5 ms with 100 ms of jitter | 9.1 s | 4.9 GiB | 4.9 GiB |
| 5,000 on free IDs, but over 20 s; run for 32 s | 5.8 s after its start | 13.4 GiB | 21.9 GiB |
| 500 join 300 that run, before | 2.7 s | 1.5 GiB | 3.4 GiB |
| The same, in a crowd | 0.7 s | 0.5 GiB | 1.1 GiB |
| 500 of 800 restart, before | 44.1 s | 5.2 GiB | 3.0 GiB |
| The same, in a crowd that goes back to its own IDs | 39.0 s | 3.5 GiB | 2.7 GiB |
| All 800 lose power, before | 49.2 s | 8.1 GiB | 4.3 GiB |
| The same, in a crowd | 53.2 s | 5.1 GiB | 4.5 GiB |
| The same, if each host that waited tries its own old ID first | 50.7 s | 5.9 GiB | 4.3 GiB |
| The same, if those leave verdicts and drains to the hosts that have joined | 50.0 s | 5.1 GiB | 3.0 GiB |

The last change moved the median join from 41.0 s to 38.7 s. In that run the fleet had been up for 12 s, and in the others for 45 s or 120 s. A tail of 50 hosts is unexplained.

Joining is not yet granting. In the boot of 2,000, first grants came 8 to 19 s after the start, as they wait for vouchers and a probation.

## Choices

- **A knock, and not a rank, decides who audits.** A host that starts alone then joins just as before: it compares every peer's pulses, and prefers a damaged ID.
- **A crowd still reads the table once,** from one disk. Ranks, lookouts and witnesses all need a rough list of the live hosts.
- **The notices run backwards,** so the open IDs' table is one range, and every reader of it follows the gates with no change of its own.
- **Audits heed the gates.** The design had them read every ID, which makes 8,192 IDs dear for three hosts. Instead a gate opens on every disk. So a cluster cannot open one while an array is down.
- **The first gates double the IDs.** With 1,024 behind each, a fourth host would have made every ballot of a small cluster read 540 KiB.

## Wrong guesses

- **The simulator's hosts read what the daemon does.** `tenured` also reads its cordon, a sector with no checksum. That looked like damage, so all of 2,000 real hosts audited, and took 53 s to join. With that mended they took 15.2 s.
- **An audit only earns trust.** It also noted which records every disk had lost: [T333](bugs/T333.md).
- **A probation's looks could slow down by themselves.** Each turn then had too few of them to see two rises.

## What limits 10,000 hosts

| Limit | Why |
| --- | --- |
| The format | It has 8,192 IDs, for 6,144 hosts. 10,000 need 13,334. The table's note already shares its bits above 3,712 IDs. |
| A new fleet's boot | Hosts whose groups are still empty read the table from every disk. With 5,000 in one second, those reads slow the first joins, so that nearly all make them: 27 had joined after 15 s, and the simulator took 37 GiB. It should end once each has read its 3.5 MiB, after some 20 s. At 10,000 that would be 70 s. |
| Idle traffic | 2.5 requests a second for each host is 25,000 IOPS, half an array. |
| Ballots | A row's notes and flags take 1 KiB for each 64 IDs: 209 KiB, or 4,900 acquires a second at most. |
| The simulator | A host keeps about 265 bytes for each ID, 488 for each record, and 504 for each pulse that it has read. In a crowd that is a few hundred pulses. So 5,000 hosts need about 20 GiB for rosters, and 10,000 about 80. A real host needs 8 MiB of that. |
