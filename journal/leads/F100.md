# F100. A host was once reset in the black box's crash of every daemon

- **Seen:** once, in CI at 66bfd809, beside 26 other test workers and the seeds, linters and models. The record is lost.

## What the output shows

| Time | Event |
| --- | --- |
| 0 s | Host 1's last renewal, which is the one before the drill kills its daemon |
| 1.9 s | The next daemon is due to start. It neither renews nor notes its expiry. |
| 6.25 s | The reset is due. |
| 8.64 s | The host's last process has gone. That takes under 0.7 s even on an overloaded machine. |
| 22.5 s | The other hosts have their dead holders' leases. With host 1's daemon kept away on purpose, that takes 14 s. |

So a process of that host could not die for over 2 s, and the others were held up for about 8 s. No answer was wrong: the giver of the
offer that was `outdated` had been dead for 15 s, which voids it. The other breaches are jobs for the dead host.

## Likely cause

A wait in the kernel that no signal ends. A new daemon replaces its socket before it renews, and the test kept that on the machine's one disk. At that
moment the daemons that had started sooner call `sync` for their dead holders. On a real host the socket is in `/run`, and the daemon has 30 s and not 4.
A kernel lock that a process of idle priority holds would fit too.

It was not reproduced in 1,400 crashes, beside idle-priority hogs, 2.4 GB of dirty pages, or a load average of 300. The slowest successor renewed after 2.7 s.

## What was done

A daemon that takes over now renews while it replaces its socket: see [A503](../bugs/A503.md). Nothing shows that this was the cause. The hosts' folders are in memory, CI runs the test on a quiet machine, and a failure prints the runner's lags and the daemons' last warnings.

## Other ways in which the test fails on a starved machine

Each of these showed beside other work that kept the load average above 120 on 32 cores. None breached safety.

| Line | Cause |
| --- | --- |
| `hang` | Once, a renewal was 0.8 s late as the host was frozen, so the watchdog's timeout had shrunk to 2 s. Daemons were seen to wait 0.6 s for a CPU. |
| `writers-turn`, `no-orphans` | A dead holder's lease waits for a look at each running task, on that task's CPU. That took up to 20 s, as in [W26](../bugs/W26.md). |
| `failover`, `failover-unanswered`, `watchdog`, `upgrade`, `all-or-none` | The runner itself was starved, and noted over 50 lags in each such run. |
| `failover-minority` was untested | A victim was failed before its grant. That is fixed. |
