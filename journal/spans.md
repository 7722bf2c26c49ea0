# A span for each host

With one fence time for all, the default rode out 30 s on a good chip, 18 s on iTCO and 22 s of an iSCSI cut, and changing it stopped every guest.
Now each pulse states its own span. [Safety](../docs/dev/safety.md#spans) has the rules.

## The longest span

A wait for unseen hosts must outlast any host's span.

| The longest span is | Blind trust takes | Why not |
| --- | --- | --- |
| In the header, with room for iTCO and iSCSI | 59 s | Promise A2 says 38 s, and `patient` could not be set while hosts run. |
| In the header, with room for `patient` too | 99 s | The same promise |
| The most that any live host has written on every disk | 38 s | A host that boots while an array is down could never lengthen its span. |
| A setting that hosts agree on | 38 s, until some host needs more | Chosen |

The first three were weighed, and not built. The marks alone cannot carry the setting, as a late write can hide it, so records and pulses repeat it.
Spin showed that it must be on every disk, and that a newcomer must read the table both before it grows and before it judges.

## What each part gained

| Profile | Failover before | Now | From |
| --- | --- | --- | --- |
| `default` | 38.2 s | The same | The design: it now rides out 30 s on iTCO and iSCSI, whose hosts fail over in 50 and 46 s. |
| `fast` | 26.2 s | 24.2 s | Settings: a least timeout of 1 s. Without spans, iTCO would have ridden out less. |
| `patient` | 83.2 s | 78.2 s | Settings: it had 5 s more than it claimed. |
| `quick` | 11.6 s, with `--fence 9.5` | 9.6 s | Settings: a least timeout of 1 s. Without spans, iTCO could not have joined. |

`spans_test.cc` checks each profile at the worst phase, and against stalls, errors, lost requests, lost answers and hangs, on three chips.
At 800 simulated hosts, with 799 racers for 150 leases, `quick` took 9.60 s. Its lookouts sample every 1.8 s, and that run averaged 7.4 requests and 34 KiB a second for each host and array.

Six real hosts made 20 acquires a second, on a machine that was heavily loaded. Each case ran once, and the deaths came at any phase.

| Profile | 150 leases moved in | Resets in a stall, errors or lost answers of every array for as long as it claims |
| --- | --- | --- |
| `quick` | 8.7 s | 0, and 0 in 40 s of each on one array |
| `fast` | 23.5 s | 0 |
| `default` | 37.3 s | 0 |
| `patient` | 78.1 s | 0 |

## Orders to reset

A host reads the marks every 3 s, which costs 0.1 requests a second on each of three arrays. Passing the order on in pulses would cost nothing, but takes two samples of up to 6 s each.
At first that read also learned the counts of comparisons, and a slow disk's comparison then took 45 to 72 s, against 39.

## Wrong guesses

That [O3](bugs/O3.md) and [B1](bugs/B1.md) needed longer spans. O3 strikes a host that has seen no slowness, and B1 was a joiner's mistake.
