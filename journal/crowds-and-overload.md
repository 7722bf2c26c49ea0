# Crowds and overload

Every ballot reads about 550 KiB from two disks at 800 hosts, so anything that makes many hosts ballot
or look at once saturates the arrays. Each row below was found by `scripts/bench` on real processes.
Most were single runs on a busy machine.

| Work | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| 40 hosts die, 760 racers | 57 s, and 791 leases not held again | Probably that losers queued one slow read for each lease, behind which a false match waited. Not isolated. | Pace by host, leave the first four in rank unpaced, and have turns fall together | 45.8 s |
| A tenth of the disks' speed, under churn | No takeover in 64 s | Each host had a large read queued, so each took seconds | Rest between ballots, in proportion to the queueing | Still none |
| | | Bids trickled out one at a time, each with its own writes | Let them go together | 59 s |
| | | Guess: claims that outlast rivals reread the table | Follow rivals with small reads | 64 s: the guess was wrong, but the code got shorter |
| | | A log of each large read showed rounds in pairs, and hedges on most | One gate, shut while a takeover is due; hedge later in an overload | 46.3 s |
| Cold start, 2,000 hosts | **740 resets** | A thousand area reads were queued ahead of each renewal | At most 12 under way | No resets; 36% granted in 48 s |
| | | Bids walked the same areas out of step, and the cache could not hold them | Admit reads in one sweep, which every bid follows | 35 s |
| Cold start beside 80 full filters | 5.6 s | Each first look read the full hosts for nothing | Read only hosts that match more bids than chance explains | 1.6 s |

## The lone acquire

It began at a p50 of 4.1 ms, against a target of 2.5.

| Cause | Change |
| --- | --- |
| Read buffers were freed when idle, and faulted in again | Keep one for each disk |
| The filter index flipped 400,000 bits to learn a table that it had not seen: 2 ms | Build it lazily, by transposing |
| One reply in 25 took 205 ms. I blamed BBR on the server, and Reno changed nothing. | A larger receive buffer on the client |

That gave about 3.1 ms. The simulator, which charges nothing for the processor, gives 1.9 ms. The rest is
receiving and checking 1.1 MiB, decoding 800 records, and sending the "held" write ahead of the reply.

Delaying that write by 0.5 ms was built, and removed unmeasured. Two stories failed: one showed that the
delayed write could cover up a disk's hidden rollback before any read-back saw it.

Not tried: keeping a host's first few entries in its record sector, which would halve the writes; and
reading only the IDs in use, which would save a quarter of the bytes.
