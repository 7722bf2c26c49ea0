# What a call for 1,000 leases costs its caller

The target is 0.2 ms. The old benchmark timed elapsed time against a server that granted at once, and gave
0.44 ms. That counted the fake server's work, and on a busy machine the scheduler's. The new one runs against a real
daemon and takes the calling thread's processor time. It is harsher, as caches go cold during the 10 ms wait.

| Medians, ms, on a shared machine | C++ `acquire_each` | C | Python | C `release` |
| --- | --- | --- | --- | --- |
| At first (load 14 to 43) | 0.60 | 0.65 | 0.78 | 0.22 |
| After the changes below (load 17) | 0.17 | 0.17 | 0.24 | 0.12 |

They were made together, so their shares are not known.

- Each request was copied, with two allocations, and then encoded. The caller's list is now packed in place.
- Each result had room for a whole error, about 200 bytes. Errors are now boxed, or kept apart in `Grants`.
- MessagePack built a tree of the reply before converting it. Replies with only grants went through its visitor.
- The set of held names made two allocations for each.

A profile then put a fifth of the time in hashing and `std::pmr::unordered_map`, so that became a flat table. Reading
the grants directly, in place of the visitor, took the work after the reply from about 120 to 80 µs. A test checks that
reader against the general one.

We expected processor time to ignore the machine's load. It does not: at a load of 30 the same code took 0.28 ms
in C++, presumably from shared cores and caches. So the benchmark prints the load and a 10th percentile.
The system calls alone took 0.08 ms then, which any client pays. The target is about what a library *adds*, so the
benchmark now times a bare socket too, and judges the difference. The figures above include those calls.

Python is a C extension and not `ctypes` or `cffi`, which were not tried: the budget is 200 ns a lease, too
little for Python code that touches each one. For the same reason `Leases.generations` is built when first read.

## Back to the standard map and one parser

The flat table and the direct reader were 180 lines of plumbing that a library does. The table also could not hold an entry for each
grant, which [late calls](leaders-and-late-calls.md) need. Both went. These are what `scripts/bench-interfaces --rounds 50` says
a library adds at 1,000 leases, in ms, as the median of three runs that took turns, at a load of 27 to 48 on 32 cores.

| | `acquire_all` | `acquire_each` | `release` |
| --- | --- | --- | --- |
| C++, before and after | 0.118, 0.248 | 0.109, 0.244 | 0.092, 0.253 |
| C | 0.119, 0.251 | 0.120, 0.250 | 0.108, 0.266 |
| Python | 0.265, 0.476 | 0.249, 0.477 | 0.182, 0.430 |

So C++ and C now miss the target at 1,000 leases, by 0.05 ms of a call that takes 8 to 21. At 1 and 8 leases every library still meets it.
`release` reads no grants and slowed as much as the others, so the map is most of the cost.

| The map, in C++ | Adds, over two or three runs |
| --- | --- |
| With a `std::pmr` pool, and hashes computed again | 0.29 to 0.35 |
| With the pool, and hashes kept | 0.21 to 0.29 |
| With the plain allocator, and hashes kept (chosen) | 0.20 to 0.29 |
| The same with XXH3 | 0.22 to 0.29 |

We expected the pool and the faster hash to close the gap, and neither could be told from noise. Flat maps from other libraries were not tried.

Keeping each reply's names in one string then saved one of a grant's two allocations, and made room for its write counts. In three pairs of runs at a load of 93 to 154,
C++ and C added 0.20 to 0.27 ms before and 0.20 to 0.30 after, so no gain could be shown.
