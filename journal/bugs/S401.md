# S401. With one array down and another failing half the time, a failover takes over a minute

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_row_meets_its_targets` in `tests/test_overload.py`
- **Found by:** the row `flapping`, once claims ripened
- **Known issue:** While one array is down and another keeps failing requests for a second at a time, or the others are overloaded, a failover can take 80 to 170 s. With two arrays that are slow and keep failing it can take 65 s. Mend either array, or vote the dead one out.

**This is a regression,** and part of the price of [R524](R524.md)'s fix.

## How it showed

In the simulator, on 800 hosts, the last lease moves after 82 s, where the row allows 60 s. The p99 just after the trouble is 2 s.
With one array stalled and two at the least capacity, a failover of 100 hosts takes 65 s, where it took 55.5 s.

Since [S180](S180.md) and [S181](S181.md) were fixed, that takes 130 s. The row `one-away` takes 78 s and allows 49, with a p99 of 1.7 s afterwards. `two-slow` takes 56 to 65 s and allows 56.

**The 78 s and the 82 s understate it:** both rows' trouble ends just then, and that is what ended their failovers. With the trouble left on, `one-away` on 100 hosts did end in each of four runs, after 78 to 168 s. Those runs had drafts of the patch below.
`test_leases_move_while_one_array_stays_away_and_another_keeps_failing` allows 240 s. On five seeds of eight some leases have not moved by then, as under 0.5.0.

## Cause

Failed writes and slow answers leave gaps in every host's pulses. So the dead host may have renewed unseen until its expiry, and its verdict comes about 72 s after its death. The taker's claim then waits for every host to check in.
The second drain check, which this file first blamed, is gone.

| Row | Verdict | What the trace showed |
| --- | --: | --- |
| `flapping` | 70 s | Each read-back that fails or is overtaken is a gap, if only of 10 ms. The taker then withdraws for its drain at each second of errors, and each new claim needs new check-ins, which take 5 to 8 s. |
| `one-away` | 71 s | Pulses are 5 s apart, and read-backs on the narrow array 8 to 40 s. After each second of errors, the fleet's drain checks make even an urgent read take 2 to 6 s. Check-ins then take up to 26 s. In two runs the grant came 40 to 70 s after the second ballot began, which was not traced. |
| `two-slow` | 37 s | Every disk answers, so no gap delays the verdict. The rest goes to the drain check and the ballots. |

## What is forced, and what is not

| Time | First run | Second run |
| --- | --- | --- |
| 0 s | B is down, and H dies. | H is cut off from A and C. |
| 25 s | A answers none of R's requests for 6 s. | Nor does it. H reaches A and B, and renews for 6 s. |
| 31 s | | A goes back to 25 s, and H is cut off again. |
| 60 s | R should have H's leases. | H must still be running, as it rides out 30 s. |

R reads the same in both, so a late verdict is forced after a gap that long. A gap of just over 3 s costs as much, since that is all that H needs to earn a whole fence time. So to charge a gap by its length gains nothing.
The check-ins are not forced, nor the 98 s that a fleet needs after a power loss with an array down.

## Tried, and not adopted

[The patch](../results/vigil.patch) applies to `a83c93e7`, and has two changes.

- **A vigil.** Two judges read the silent host's whole ring on each disk, so that each 3 s holds a whole read. No pulse can then have stood long enough to earn more than the slack, whatever gaps the judges' own pulses have.
- **A winner keeps its claim** through errors that leave it no majority, as no rival would learn of a withdrawal.

| On 100 hosts, each on top of the last | `flapping`: verdict | Last lease |
| --- | --: | --: |
| Before | 70 s | 82 s, as the trouble ended |
| A vigil, begun 18 s after the death | 54 s | 76 s |
| Begun after 12 s, and the winner keeps its claim | 48 s | 72 s |
| Begun after 7 s, on each disk apart | 44 s | 62 s |

It brought `one-away`'s verdict forward by at most 7 s. A ring is six requests, and the narrow array serves a host 2.5 a second, so the vigil keeps breaking. It has no model, story or run of the seeds.

## Left to try

A host whose pulse says that it lacks B could promise not to be granted without C for a fence time. One census of such pulses would then hold for that long, through gaps and deaths, and no claim would ripen. Joiners need a rule of their own. It is not modelled.

## Cost

None.
