# Spans grow before pulses get rarer

Pulses every 5 s spare a narrow array, but cost a host 4 s of what it rides out. [The soak](bugs/N6.md) starts outages of nearly 30 s during slow spells and just after, and hosts were reset.

The rows have 800 simulated hosts, and one run each.

| Option | `narrow` (limit 41.0 s) | `two-slow` (56 s) | `one-away` (42.9 s) | |
| --- | --- | --- | --- | --- |
| Lengthen the span at once | | | | Not built. The fleet must first agree on the bound, which takes every disk. A higher bound from the start would put off every wait for unseen hosts by 4 s. |
| Pulse each second until the span has grown | 38.2 s | 47.0 s | **Never** | That row's slow disk also fails every 15 s. |
| The same, but not while a write has failed on the slow disk | | | 41.8 s | Chosen |

A host also stops waiting after three minutes if a disk is missing, as its span cannot grow then. It stops at once if all the rest are slow, and then rides out 4 s less: on two arrays of the least capacity, a failover otherwise took 95 s and not 51.

At first any failed write counted, on a disk that had been slow in the last minute. An array that came back quick after a crash then cost a host its 4 s, in round 7 of the soak's seed 1.

## What it broke

Three stories of a failover under overload then took over 55 s, on arrays that serve hosts by turns. Those answer an idle host's pulse at once, and each quick answer ended the rest of the work that gives way.
Rare pulses during takeovers mended them (44.5 to 48.5 s), but some takeover is announced during most of a storm. Ignoring those quick answers did as well (45 to 50.5 s), and costs no margin. But `one-away` then recovered late, with a p99 of 126 ms and not 24, so one in 5 s still counts.

## The soak's plans

All 24 rounds of seeds 1 and 2 were played in the simulator, each once and by itself, with every fifth host and a fifth of the IOPS. Eleven ran before the last two changes above.
Only the first round of seed 2 had needless resets: see [Z1](bugs/Z1.md). In the others every lease was held again by the calm.
The simulator records no fault for a daemon that is killed for good, so those resets were matched with the plan by hand.

## `one-away` passes by its draws

Under `fair`, that row's p99 after the trouble is either about 25 ms or 0.6 to 2.6 s, against a limit of 100 ms, and unrelated changes tip it. In the bad case some hosts grant nothing until 6 s after the arrays recover. [R601](bugs/R601.md) has the cause.
The comparers' longest step was tried at 7, 64 and 251. The row failed with the first and passed with the others, and that is why it is 64.

## Only for a crowd

Those early exceptions caused [most of the soak's resets](bugs/R322.md). These are the failovers of 100 hosts on two arrays of the least capacity, with five or six seeds. The limit is 60 s.

| With a disk missing, pulses thin | Failover |
| --- | --- |
| As soon as the rest are slow | 48 to 58 s |
| Never | 79 to 123 s |
| Only while work gives way to a takeover | 66 to 74 s |
| Only to one in 2 s | 62 to 81 s |
| To one in 2 s, and fully during a takeover | 56 to 66 s |
| Once a queue has stayed over 1.2 s. Chosen. | 50 to 53 s |

Thinning only after two slots were lost made `one-away` take 50 s. Waiting for a long queue there too, with a disk missing and a write failed, made it 44.4 s.
