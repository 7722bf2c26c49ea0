# Our own Task and Scheduler, on Asio's event loop

The protocol had to read top to bottom, and run unchanged in a simulator at a million seeds.

| Option | Finding |
| --- | --- |
| Asio 1.22's coroutines | Reported to give a double free with g++ 12, and to be rejected by clang-tidy. Killing a host means destroying its coroutines where they stand, which Asio allows only by destroying the whole context. |
| A state machine with no I/O, as in etcd's raft | Easy to simulate, but a ballot's steps scatter over handlers. |
| A small `Task`, `Scheduler` and `Signal` | Chosen: about 350 lines. Destroying a task cancels it, and the order of resumption depends only on the clock and the random numbers. |

Only the third was built, so this was a choice by reasoning, with no measurement. Asio still runs the
sockets and timers, through callbacks. The compiler is clang 19, from Debian 12, because of the g++ 12
report.

The cost showed later: each waiting request keeps a few coroutine frames. With 760 hosts each waiting
for 3,500 leases, the lab's machine used over 40 GB.
