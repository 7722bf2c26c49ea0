# Where the cache begins

## The problem

[Flags and notes](flags-and-notes.md) were first used above 256 open IDs. On healthy arrays they doubled the rate of 800 hosts. But three rows of `tests/test_overload.py` then failed, and [the soak](results/soak.md#the-first-soaks-of-format-3) had calms with waits of seconds.
A cache needs more requests and round trips than the table, and hosts that are held back leave it stale.

## Options

Simulated, at 800 hosts, one run each.

| | `hot` | `narrow-restart`: p99 afterwards | `one-away`: failover; p99 afterwards |
| --- | --- | --- | --- |
| Target | No timeout | 0.1 s | 42.9 s; 0.1 s |
| The cache | 140 timeouts | 6.1 s | 45.2 s; 3.3 s |
| Hosts in trouble drop their pages (`32de8407`) | Met, on an earlier build | 0.5 s | 44 s; 0.7 s |
| **No cache up to 1,280 IDs** | Met | 0.003 s | 42.3 s; 2.3 s |

## The choice

The last, so a cluster that is formatted for up to 960 hosts reads the table. That gives up the cache's gains there: 200 hosts with 1,000 leases each made 3,000 acquires a second with it, and make about 2,400 without.
Larger clusters need the cache, and still have [its weakness on sick arrays](bugs/X11.md).

## The last miss

It had another cause. Hosts that had missed a verdict announced that takeover again as the arrays healed, and one slow answer then made a host rest for 3 s.

| Change | Failover | p99 afterwards |
| --- | --- | --- |
| A drain that only quick disks owe announces nothing. Kept. | 42.3 s | 1.9 s |
| And with no cache, lookouts do not announce early. Kept. | 42.0 s | 0.035 s |
| Or a resting host asks the slow disk each second | 41.6 s | 0.024 s |

Asking any disk that held ballots back, and not only one that the host gave way on, failed two stories. One of those passes only by its seed: [X91](bugs/X91.md).
Asking only that disk gave two holders in one seed of [H51](bugs/H51.md)'s story, so it was dropped. The story failed on another seed without that change too: see [Z10](bugs/Z10.md).
