# 800 hosts with 120,000 leases

Each commit ran three times, on a virtual machine with 32 cores (AMD EPYC) that ran nothing else.
Its hypervisor was shared, so the last row says how long its cores waited for real ones. No host was reset, and every promise held.

## Method

Real processes, default timers, seed 1, and three stand-in arrays at 0.5 ms, 50,000 IOPS and 1,000 MiB/s. Each commit ran in its own lab.
At this size the lab formats wills of 512 KiB, not the usual 2 MiB. A run is two workloads, each on a new cluster:

- `dense`: every host asks for 150 leases at time 0. From 10 s there are 150 lone acquires. At its first renewal after 26 s one host dies, and the other 799 ask for all its leases. It ends at 90 s.
- `move`: 697 handovers in 15 s, beside 120,000 leases.

```sh
PYTHONPATH=tools/bench python3 - <<'END'
import sys
from rows import __main__ as bench, usual

def leave_the_victim_150(lines):
    victim = next(line for line in lines if line.get("tag") == "victim")["hosts"]
    lines[:] = [line for line in lines if line.get("tag") != "cold-start" or line["hosts"] != victim]

shown = usual.failover, usual.last_grant("cold-start"), usual.waits("lone")
bench.ROWS["dense"] = bench.Row(
    ["storm --leases 0 --settle 26 --length 62", "cold-start --leases 120000 --length 26",
     "lone --leases 0 --settle 10 --length 15"],
    lambda run: "; ".join(show(run) for show in shown), leave_the_victim_150)
bench.ROWS["move"] = bench.Row(["handover --leases 120000 --settle 12 --length 15"], usual.handover)
sys.argv[1:] = ["dense", "move"]
sys.exit(bench.main())
END
```

## With flags and notes, and without

0.3.0 (`8d02686`) and `c2d1f233`, in which 800 hosts use the cache, ran alternately on one machine.
`11e6ae1a` [keeps them to the table](../where-the-cache-begins.md), and gives the README's figures. It ran afterwards, by itself, on another machine of that kind.

| Work | Target | 0.3.0 | `c2d1f233`, the cache | `11e6ae1a`, the table |
| --- | --- | --- | --- | --- |
| Death to the last of 150 leases, s | 38.5 | 46.23; 46.34; none | 38.18; 38.21; 38.19 | 38.18; 38.27; 38.21 |
| Most leases won by one racer | 10 | 3; 3; 3 | 3; 3; 3 | 3; 3; 3 |
| Read from the busiest array from the death on, MiB | 1,024 | 1,015; 897; none | 2,392; 826; 1,633, **missed** twice | 958; 918; 898 |
| The same until 1 s after the last lease, MiB | | 307; 274; none | 1,868; 324; 1,116 | 296; 267; 264 |
| Racers' requests with no answer at the end, of 119,850 | | 56,335; 53,917; 67,232 | 0; 0; 0 | 0; 0; 0 |
| Cold start, s | 3 for 60,000 leases | 1.00; 27.81; 35.01 | 3.44; 3.43; 3.17, **missed** here | 3.16; 2.93; 2.94, **missed** here once |
| Lone acquire, p50, ms | 2.5 | 6.89; 4,396; 11,307 | 5.50; 5.02; 4.85, **missed** | 9.76; 9.88; 9.82, **missed** |
| Lone acquire, p99, ms | | 10.27; 16,468; 23,496 | 13.49; 10.32; 6.94 | 12.98; 15.36; 12.69 |
| Handover, p50, ms | | 13.79; 13.95; 13.78 | 10.91; 11.55; 12.03 | 15.30; 15.77; 15.03 |
| Handover, p99, ms | 10 | 27.54; 27.14; 25.42 | 32.28; 34.35; 30.49, **missed** | 30.18; 32.47; 29.86, **missed** |
| CPU of the whole run, s | | 767; 1,141; 1,196 | 1,001; 997; 996 | 1,034; 1,029; 995 |
| Cores waited for the hypervisor, s | | 25; 19; 28 | 65; 73; 13 | 24; 28; 17 |

- **The cache halves a lone acquire, but two of its failovers read four and seven times as much** until the last lease. The cause was not traced.
- **With the table, lone acquires and cold starts are still slower than in 0.3.0's one smooth run,** and handovers than in any of its runs.
- 0.3.0's cold start again stalled in two runs of three, with the lone acquires inside it. Its third run left no failover to time.
  Its victim died 3 to 10 s later than the others', so its reads from the death on cover that much less.

## Before flags and notes

0.3.0 and `b9e2352e` ran alternately on one machine.

| Work | Target | 0.3.0 | `b9e2352e` |
| --- | --- | --- | --- |
| Death to the last of 150 leases, s | 38.5, met | 46.25; none; 46.22 | 38.16; 38.09; 37.93 |
| Most leases won by one racer | 10, met | 3; 3; 3 | 3; 3; 3 |
| Read from the busiest array from the death on, MiB | 1,024, **missed** | 1,024; none; 1,004 | 1,382; 1,148; 1,131 |
| The same until 1 s after the last lease, MiB | | 295; none; 282 | 567; 353; 299 |
| Racers' requests with no answer at the end, of 119,850 | | 63,250; 62,479; 49,782 | 74,652; 72,122; 28,735 |
| Cold start, s | 3 for 60,000 leases, **missed** here | 1.05; 38.70; 32.05 | 3.27; 3.01; 9.70 |
| Lone acquire, p50, ms | 2.5, **missed** | 7.42; 15,493; 7,275 | 9.30; 9.37; 13.07 |
| Lone acquire, p99, ms | | 11.05; 27,365; 20,528 | 12.36; 13.16; 36.29 |
| Handover, p50, ms | | 13.19; 14.31; 13.98 | 15.89; 15.01; 38.97 |
| Handover, p99, ms | 10, **missed** | 25.31; 24.93; 25.86 | 29.60; 27.18; 92.35 |
| CPU of the whole run, s | | 754; 1,230; 1,238 | 1,169; 1,109; 1,353 |
| Cores waited for the hypervisor, s | | 6; 73; 117 | 44; 3; 1,327 |

- **0.3.0's cold start took over 30 s in two runs of three.** The cause was not traced. Their lone acquires fell inside it, so they were not alone. In the second run the victim
  had won none of its leases when it died, which left no failover to time. In the third it died before the cold start had ended.
- **The new code is slower than 0.3.0's one smooth run,** even in its own second run, which hardly waited for the hypervisor: 3.0 s against 1.05 s for the cold start, and 9.4 ms against 7.4 ms for a lone acquire.
  Its handovers were slower in every run. None of this was profiled.
- The last run waited far longer for the hypervisor than any other, which may explain its figures. It is counted all the same.
- The workload ends 2 s after the losers' waits do, hence the requests with no answer. 0.3.0's victim dies later, as it renews less often, so its reads from the death on cover 1 to 4 s less.

[The pulses](../pulses.md#with-800-real-hosts) have earlier runs with 60,000 leases.
