# One queue for each disk

In 0.1.0 each part of the protocol paced itself, and 800 hosts could still fill a slow array's queue until renewals
expired in it: 406 needless resets at 5,000 IOPS with a second of errors. The parts' rules were replaced by one queue for
each disk, on each host. A host sees only its own delays, so the question is how 800 of them share an array without talking.
Four designs were built. Figures are the simulator's, at 800 hosts unless a row says otherwise.

## 1. Delay above the least seen, and pacing (`4af7b03`, `00e3ba3`)

As in TCP Vegas, the queueing delay was the delay less the least lately seen. With 800 hosts the queue never empties, so
nobody ever sees the true least. The base crept up, and with it the array's queue, to between 5 and 20 s.

## 2. Fleet-wide lulls (`bb96dec`, last at `95e46ec`)

All hosts paused together by the generation clock, so that each could measure an empty queue. It fixed the creep under
first-in-first-out. But a healthy burst looked like overload: the cold start took 1.84 s (was 0.6), and the storm 47.7 s
(was 46.3), or 77 s with real processes on 8 cores. Under the fair and random policies hundreds of hosts were reset.

## 3. A window for each lane, with rests (last at `f5355df`)

It does not try to tell latency from queueing. A lane's window is inversely proportional to the whole delay, so the fleet's
queue settles at a few seconds whatever the cause. That suits renewals but not a takeover's twenty round trips, so a
takeover is announced on the board and other work gives way. The cold start is 0.61 s again, and the storm 46.3 s.

The rest came from reading the traces of hosts that were reset in `starved-quick/240`, which gives each host two requests
a second, and restarts every daemon at once. Each line adds to the one before.

| Rule | Resets: fifo, fair, random, two-lane |
| --- | --- |
| Windows, and rests at long delays | 0, 158, 1, 132 |
| One quick answer from a slow disk opens no window. A fair queue answers an idle host in 8 ms, and its next request in 350 ms. | 0, 42, 1, 75 |
| The window then grows by one request for each answer, also after a restart of the daemon | 0, 14, 0, 23 |
| Fewer requests that test for loss | 0, 7, 1, 25 |
| Chores get half a takeover's window, and rests are cut from 20 s to 4 s | 0, 1, 1, 6 |
| Other work shrinks to one request while a pulse is out | 0, 0, 0, 4 |
| No rest or giving way lasts over 3.5 s | 0, 0, 0, 6 |

The last rule is for recovery. Only an answer shows that a disk is well again, and a lane that waited 6 or 20 s missed it: the p99
from 5 s after the trouble in `starved/100` was up to 2.6 s, and is now 3 ms, over four seeds and all policies.

## 4. One window (kept)

Design 3 still reset 147 of 800 hosts in `starved-quick` under two-lane. Counting an array's requests by the region that they touched showed why.
Its queue stood at 4 s on average and 20 s at worst, and it did so even with no acquires. The rules above had each treated a symptom.

| Cause | Cure |
| --- | --- |
| Each lane had its own window, and they added up. A host had up to 270 sectors in flight, which is 17 s of its share in one of two lanes. | The lanes share a window. With 64 sectors as the floor, a full fleet queues 2 s, so the rests and the wary mode went. |
| With an array away, dozens of hosts compared the other two at once. Each looked for a count that the comparer raised only once in a 30 s job. | The comparer keeps raising it, and a host that sees a higher one stops. |
| A watcher whose own samples were late judged all 60 hosts of its block, urgently, and announced false takeovers. | It first follows their rings in the ordinary lane. |
| Every host mended every page of the board, and their late writes set the pages back. | Each mends a part. |
| Each claim that was lost at boot cost a drain check, which nobody waited for. | A joiner checks when it needs the ID. |

Resets in `starved-quick/240`, each line adding to the one before:

| Step | Resets: fifo, fair, random, two-lane |
| --- | --- |
| Design 3 | 0, 0, 0, 6 |
| One window, no rests, no wary mode | 0, 13, 0, 7 |
| The chores cured | 0, 0, 1, 0 |
| A little room for each lane, and cheaper checks for slots | 0, 3, 0, 0 |
| Slots freed more urgently, and aborts that cost a round trip | 0, 1, 1, 0 |
| Urgent lanes share their window and remember an overload; more proof before an abort on a slow disk | 0, 0, 0, 0 |

The resets under the random queue were another fault. Each bout of errors can cost a pulse slot, and the check that frees it never got enough
turns as a hint. So the fourth bout reset the host. The row has only three faults, and a false abort supplied the fourth.

`two-slow` went from 69, 60, 62 and 69 s to 57, 54, 57 and 55 s. Its trace had shown a verdict's drain check waiting 8 s behind the same host's own
check, which was giving way to that very takeover. The rescuer's claim then met a bout of errors and waited 8 s for another check. It is now resent unchanged.

At 800 hosts the fair queue still reset 3 to 16 hosts as the load began. The first hosts got quick answers and read a whole table each. A fair queue then
serves them nothing until every other host has had as much, which takes 35 s, or until it is empty, which it never is. Two seeds of that moment alone:

| Option | Resets |
| --- | --- |
| No window wider than the table | 16, 8 |
| And the fleet gives way to a late host from 24 s of silence on. The news took 15 s to spread. | 5, 3 |
| Lulls by the generation clock, as in design 2, but only while the delay stays over 1.2 s (kept, without the other two) | 0, 0 |

The lulls cost acquires a quarter of their share in `starved`, where the delay is all latency. Judging an array's bandwidth from the samples of pulses was not built:
they are small enough to hide in its allowance for bursts.

The lulls and the giving way then brought faults of their own, each found by a longer run:

| Fault | Cure |
| --- | --- |
| After each lull, quick answers let hosts read whole tables again. `starved-quick` reset 71 under fair. | The window stays narrow for 28 s. It now resets 3. |
| A silent disk counted as slow, so a false takeover rested healthy disks. `steady-split` had waits of 15 s. | Silence and stalls are not slowness, and a quick answer ends a rest. |
| One late answer narrowed the urgent window for 28 s. The black box's `slow-failover` took 34 s. | It takes two in a row, and the time shrinks with the timers: 18 s. |

Real `one-away` still reset the hosts that wrote images, under fair. The lab's client checked its own drain with rounds of 33 probes, gave up after 5 s, and sent 33 more,
all in its host's turn at the array. That was changed in the client. Tenure has no defence against a host's other traffic filling its turn.

What failed:

- **Asking two slow answers in a row before giving way.** A fair queue answers every other request at once, and `tenth` took 63 s.
- **Announcing a takeover at 31 s of silence, not 22.** The news came too late.
- **One line for ballots and hints, in order of a deadline.** A single straggling hint then held up every ballot, and seeds failed on late handovers.
- **Calling a disk slow at 50 ms, with no memory.** Work gave way on disks that were merely uneven.
- **Counting every answer towards a shorter delay.** A burst of twenty answers after a stall opened the whole window at once.

## Wrong guesses in design 3

- That a smaller window for everything in a hurry would stop the resets. It nearly did, but `two-slow` failed over in 73 to 85 s
  at 128 sectors, and never at 96. Only the hosts that compare disks needed less.
- That a takeover should have more. At 384 sectors `two-slow` took 53 to 59 s, against 56 to 62 s at 256. But an array that serves
  by turns takes 12 s over 384 sectors at the least rate allowed, and the host's pulse waits behind them. It stayed at 256.
- That holding work back while a pulse is out was free. `two-slow` went from 56, 61, 62 and 59 s to 69, 61, 62 and 68 s, though other
  changes landed between the two runs. That row has errors every 15 s, so a takeover that is a little late loses a whole bout.
  The rule was kept, as a reset costs more than 5 s of failover.
- That `tenth` fails because every racer in a takeover hurries, so that nobody gives way. With only the first one, two or four in rank
  hurrying, `one-away` never failed over, against 46.1 s. Giving way for 14 s in place of 7 s did the same to `two-slow`. Both were dropped.
  [Storms](storms.md) has what did cure it.

## A lone standby

Hosts that are outranked in a takeover read their suspects' areas one every 50 ms, to leave the disks to the winners. With 300 leases a host,
false matches made a lone standby read most of the fleet's, and `dense-failover` did not end in 75 s. Now a host first reads the records of four
who outrank it, and slows down only if one has just changed. That row takes 46.2 s, and the storm is as it was.
