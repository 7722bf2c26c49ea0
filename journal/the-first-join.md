# The first join

## The problem

A host that found no peer joined and voted at once. Restored disks can look just so while a holder runs: [S1](bugs/S1.md). A host that did wait still claimed an ID meanwhile, which could be that holder's: [Q1](bugs/Q1.md).

## The choice

No host claims an ID before its [probation](one-probation.md) ends, and empty disks no longer end it. `model/first_join.pml` has the rules.

| Option | Outcome |
| --- | --- |
| Hold back only ballots | Not built. A rival that takes the holder's ID writes over its record. |
| Withhold a newcomer's trust, as after a sign | Not built. Its verdicts would begin only after the wait, and a crowd claims with no trust. |
| Hold back the claim | Chosen. Verdicts and their drain checks overlap the wait, so a power loss still costs one fence time. |
| Wait at a cluster's first join too | Needless for one host. For a fence time after the headers are written, no host can have joined by itself, so one may go ahead. |
| Keep that head start on the disks, or go by the header's date | Not built. A copy would give it to a second host. It is a file in the memory of the machine that wrote the headers, and the daemon that unlinks it has it. |
| Have waiting hosts read the table to find the first that joins | Not built. 800 hosts would each read 0.5 MiB, again and again. That *pioneer* puts its ID in the marks instead, which are one sector. |
| Let `disk repair` claim an ID early | Not built, as it reopens Q1. A host that has joined now never waits to repair, so its exemption from the probation is gone: [K103](bugs/K103.md). |

## What went wrong

At first each waiting host gave verdicts and checked their drains, as nobody had joined who could post them. After a power loss, the last of 800 simulated hosts joined after 57 s. They now leave that to the first hosts, and take 45 to 48 s.

## What it costs

After a power loss, the last of 300 simulated hosts joins about 3 s later than before. With two arrays at 450 ms, the last of 20 takes 66 s in place of 55.

At 800 real hosts, one run of `power-loss` gave its last grant after 62.3 s, against a target of 55 s. The simulator takes 46.6 s, so it does not show that miss. The row had [missed as widely before](results/performance.md), with 63.7 s in one run of two.
What this change adds is that free IDs, too, are claimed only after the fence time. So every join and all 60,000 ballots fall in the same few seconds, on a machine that runs all the hosts.

A newcomer whose peers have lost their majority hears no renewal. For a repair it asks them instead: [R223](bugs/R223.md), which leaves [R242](bugs/R242.md).
