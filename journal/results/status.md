# Results of `scripts/time-status`, up to 0.3.0

These are as the manual of release 0.3.0 gave them, so "today" means that release.

`scripts/time-status` starts 800 lab hosts that hold 60,000 leases, on three stand-in disks with 0.5 ms of
latency. These are medians of five, on a 32-core virtual machine that was running other jobs too.

| Command | From the daemon | From the disks |
| --- | --- | --- |
| `status` | 0.14 s | 0.22 s |
| `status LEASE` | 0.01 s | 0.03 s |
| `status --all`, `--json` | 0.19 s, 0.36 s | 0.23 s, 0.39 s |
| Worst error in the estimated ages of 37 or more hosts | 0.02 s | 0.05 s |
| `dump`, `dump --lease`, `dump --host` | | 0.39 s, 0.15 s, 0.03 s |
| `metrics` | 0.008 s | |

A full status reads about 5 MiB from each disk, so prefer the metrics to a `--watch` on every host.
With few hosts, the first status from the disks can make ages up to a renewal interval too small.
