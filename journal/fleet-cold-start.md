# The fleet's cold start

## The problem

[2,000 real hosts](two-thousand-hosts.md) took 43.6 s to acquire 300,000 leases, against a target of 20 s. When half of them died, the failover took 62 s, against 58.1.
Both are crowds of large batches, and both mostly read pages.

## The roofline

An array gives 50,000 requests or 1,000 MiB a second. Each host writes 48 pages, which is 1 ms, and reads 48 rows of 42 KiB, which is 2 ms.
One sweep of all 42 groups is 0.15 s, and pulses take a tenth of the array. So the fleet needs about 7 s.

## What was read in vain

The causes came from the simulator's requests, counted by region and second.

| Cause | Change |
| --- | --- |
| A batch samples four names, and reads the table if one has a suspect. A host without pages is a suspect for every name, so a few of those sent hundreds of hosts to the table and to every dense area. | Two of the names must show in a page, or in a filter that is not crowded. |
| Each search kept its window full, so a round trip took 0.4 s, and a sweep several seconds. A search that met one had read 48 rows, and read them all again. | A large batch reads two rows at a time while the disks have a queue. |
| A search waited for notes only if every disk lacked them, but read a group's pages if any did. A sweep reaches each disk at another time. | A large batch rests while any disk shows a sweep. That empties the queue, so the sweep ends soon. |
| By the end of a slow search, every flag that it had seen without a note looked old enough to mend. | It goes by the flag's age when the search began. |
| The first groups' searches overtook the last groups' sweeps. | A caller that has met a crowd waits up to 1 s for all the replies that it can see. |
| When batches came over some seconds, whole groups gave up on their sweeper after 2.4 s, and swept over each other. Cells then stayed stale, probably since notes landed out of order. Nobody mends on a slow disk. | In a crowd they wait 8 s. |

## What each gained

All figures are simulated, with one run of seed 1. Rows add up.

- *The model* has 1,000 hosts and 150,000 leases, on arrays of 25,000 IOPS and 250 MiB/s. Its roofline is about 7 s too.
- *The fleet* is `fleet-cold-start`.
- *Rough* is the fleet on arrays of 2 ms, 40,000 IOPS and 700 MiB/s, with the batches spread over 4 s. That is nearer to the real machines.

| | The model | The fleet | Rough |
| --- | --- | --- | --- |
| Before (`462efb08`) | 19 s | 58% after 17 s | |
| The sample | 92% after 14 s | | |
| Slices | 57% after 14 s | | |
| Slices grow only as reads prove quick, and wait for two stale groups on any disk | 16 s | 10 s | |
| They wait for any one sweep instead, and mend no young flag | 12.2 s | | |
| Callers wait for all replies (`272d28dc`) | 10 s | Under 11 s | 20% after 21 s |
| Only in a crowd, and with more patience (`8fad4fcb`) | | | 14 s |

Runs that show a share were stopped there. Times without a fraction were counted by whole seconds.

The model's version of `fleet-half`, in which 500 hosts die with 75,000 leases, took 48.1 s with the fourth row, and as long with the sixth. It was not run before them, and the whole fleet's was not simulated.

A lone batch of 150 on 1,000 hosts takes 27 ms, as before. 800 hosts have no cache, and start 60,000 leases in 0.88 s.

## What failed

- **Slices alone were worse than none.** Searches then overlapped more sweeps. And one stale group, which seemed cheap enough to tolerate, costs as much in pages as the whole row's cells.
- **Every caller waiting for all replies.** With two batches a second, the slowest of eleven took 57 ms instead of 31.
- **Tuning on batches that all come at one instant.** That hid the callers' timeouts, which only the rough workload showed.

## What is left

- Two sweeps of one group can still overlap, if the first takes over a beat. A cell that they leave stale costs each batch 32 KiB until the disk is quick again.
- A standby reads its dead host's group's pages in every row: 1.5 MiB, where that group's records are 32 KiB.
