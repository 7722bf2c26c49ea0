# One host takes the check-ins

## The problem

Once claims ripened, 2,000 hosts at 1,000 acquires a second no longer adapted to one slow array ([S540](bugs/S540.md)). Waits stayed at seconds for as long as it was slow.

**My first guess was wrong.** From the arrays' traffic I inferred that the backlog kept the cache's notes stale. Then each daemon counted its requests by region, and its branches by name.
Most of the bytes were pulses and records, at up to 1,300 MiB a second, and hardly any were pages.

A host that has had a [gap](ripening.md) in its pulses gets no good of leave until every host has checked in. It took those check-ins itself, which is 4 MiB from each healthy array. A gap never grows too old to matter,
and over half of the hosts had had one. So the fleet asked for gigabytes at once, the healthy arrays slowed, and that made new gaps.

The gaps had a cause of their own. A pulse followed its slot's read-back by only 5 ms, and overtook it at any hiccup: 3 to 900 hosts a second, with every array well.

## Options

Real processes on one virtual machine of 32 cores, which lost up to 5 of them to its neighbours. One array slows to 25 ms and 3,000 IOPS for 15 s. Each row is one run, and no host was reset.

| Change | The p50 is usual after | The p99 | Worst wait |
| --- | --: | --: | --: |
| None | 13 s | Not before it heals | 17.4 s |
| Each survey for leave also reads the records, and stands for check-ins | 7 s | 12 s | 10.9 s |
| In its place, **a census** that hosts await while leave ripens | 6 s | Not before it heals | 9.7 s |
| And a pulse always waits for its read-back | 6 s | 7 s | 6.9 s |
| And each disk gets its note as soon as it has answered | 6 s | 7 s | 6.8 s |
| In its place, the backlog goes in by turns | 5 s | 5 s | 6.0 s |
| Both of those last, on a machine that lost 5 to 7 cores | 6 s | 7 s | 7.1 s |
| **As built: the census and the turns, with no such wait** | 5 s | 10 s | 8.9 s |
| A pulse waits only while a disk lags | 5 s | 11 s | 8.1 s |

The pulse's wait was left out, as `Crowds.ClearSoonAfterAnOverload` fails with it: waits of 130 and 241 ms, against 100. That was not traced. The last two rows also have the fixes of S180 and S181.

The census was chosen over the survey, which it about equals. A survey gives nothing while any host is late, and that is just when an array and a host have failed together. A census then still covers every older gap.
Surveys also took half as long again, so that dozens of hosts began one before the first had ended.

The early notes gained nothing that these runs could show. They are kept as [a patch](results/early-notes.patch).

## The rule

One host reads every pulse, and then every record and notice. If each host's record shows what its pulse names, it posts the date of the oldest pulse, and the disks that it read.
That is what a host's own check-ins would have found, so the proof is the same, with the same allowance of 2 s for clocks. It has no model of its own.

Fleets of up to 256 hosts take their own, which are quicker after a recent gap. They also pass over a host that died well before the gap, and a census does not.

## What is left

- Leave takes 3 s to ripen and about 1 s to get, so the target of 50 ms from 3 s on is missed: [S840](bugs/S840.md).
- A reader who wrote none of it found no hole in the rule. But the marks keep one census, so while a dead host pins the date, hosts on one pair of disks can shut out those on another until its verdict.
- As the array heals, the p99 is 0.2 to 2 s for 3 s. Its cells are stale, and a search reads a group's pages from every disk if one has it stale.
- With a host dead too there is no leave. Each claim then takes 3 s and two ballots, which 2,000 hosts bore at 1,000 a second: 35,000 requests a second to each array.
