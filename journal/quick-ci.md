# Quick CI

## The problem

CI ran its steps in turn, for 47 minutes on 32 cores: 20 for `tests/alone`, 7 for the other pytest cases, 6 for the build, stories and seeds, and 14 for the
linters, the models and three instrumented builds. Most cores were idle for most of that.

Every figure here was taken on a machine with a load of 20 to 120 from other work, most of them once. CPU times are comparable, and wall times are not.

## Compiling

CPU seconds for one file:

| Option | A story | `core/ballots.cc` | `io/pulses.cc` |
| --- | --: | --: | --: |
| Before | 10.8 | 5.5 | 4.2 |
| The standard library, fmt and gmock precompiled | 7.2 | 4.6 | 2.2 |
| And `-O1` | 6.2 | | |
| And `-O0` | 5.1 | | |
| `-O0`, with the project's own headers precompiled too | 1.8 | | |

The first guess was that the standard library's headers were the cost. Half of it was templates that our own headers instantiate. So each large target
precompiles what most of its files include. A whole build went from 57 CPU minutes to about 35. Stories at `-O0` run 17% longer, by one shard in 40.

clang writes absolute paths into a precompiled header, so ccache cannot share one between checkouts. `cmake/compile-cached` builds those outside the cache, and has ccache
hash their sources. A second checkout hit for 675 files of 697, and built in 4.4 CPU minutes. A change to a precompiled header missed, as it must.

| Not chosen | Why |
| --- | --- |
| Unity builds of the stories | Their helpers share names, and one edit would rebuild a batch. |
| Asio precompiled for `clients` | It brings `netinet/tcp.h`, which clashes with `linux/tcp.h`. |
| Precompiled headers for clang-tidy and the packages | They would hide a missing include. |

## Running

| Change | Gains by itself |
| --- | --- |
| `tests/alone` goes to `scripts/test-all`, but for seven cases | 19 minutes |
| So do the fuzzers, and ASan but for a host's three programs | The fuzzers' build, 40 of the 79 CPU minutes of ASan's, and their runs |
| The linters, models, stories and seeds run beside pytest | Their 140 CPU minutes fit in the time for which pytest waits. |
| The longest pytest cases start first | `test_overload.py` started late, and ran on for about 2 minutes after all else. |
| 27 pytest workers, and not 19 | The cases add up to 178 minutes under load: 6.6 minutes, and not 9.4. |

Background steps run as `SCHED_IDLE`, which yields at once to a process that wakes. Pinned cores would idle while the tests sleep, and need a plan for each size of machine.
Builds do not run beside tests, since a daemon that calls `sync()` would wait for their output.
`tests/alone` in QEMU guests was not tried.

clang-tidy is now the largest cost, at 7.5 s for each of 710 files.

## Tests that failed now and then

| What failed | Cause |
| --- | --- |
| Ten or so tests in each run, which stop a process with SIGSTOP | [K23](bugs/K23.md): the end of any `tenure run` made the kernel hang up on stopped processes of pytest's group, if that had no parent in its session. A stopped probe got SIGHUP and SIGCONT from the kernel. It looked like load. With its fix, they all passed. |
| A client wrote to a stranger's disk | [C2](bugs/C2.md) |
| An acquire that waited for a bad record | [C1](bugs/C1.md), which is open |
| A grant that took 2 s to reach its client, in `test_the_watchdog_resets_a_host_that_stops_renewing` | Not shown, and not fixed. It is the survey below, or another suite's stalled loop device. |
| `ctest` could not parse a list of tests | Two of them started at once, and each wrote the lists. One now does so first. |
| Every first grant on the machine timed out, for ten minutes | See below. |

A daemon surveys all holders' cgroups as it starts, and its first grant waits for that. Daemons that share a kernel take turns, but for 2 s at most, and then all
remove the same leftovers at once. Killed daemons leave cgroups behind. With 27 workers, other suites that mounted loop devices, and a load of 200, the tree grew past 500 and the daemons
sat in `rmdir` and `readdir`. Once that run had ended, it fell to 113 and the same tests passed. At a load of 100 it did not happen. 
It came back at a load of 170, with 844 cgroups. So a grant now waits for a survey only if its daemon has adopted holders, and leftovers are removed in the background, by one daemon at a time.

`tests/pauses.py` was tried on real daemons, with the test's processes stopped for 50 s and a made-up leap of its clock. The first run failed, the second passed,
and no process was left. No real pause of a machine has been tried.
