# Results of the black-box check, before 0.2.0

These are as the manual of release 0.3.0 gave them, so "today" means that release.

There are 89 lines. Each run was as root, on a 32-core virtual machine that ran other tests too. Those on `34f2c2d` came before
`narrow-disks`, `storms`, `released-writes`, `bystanders`, `fresh-pages` and `early-repair`.

| `scripts/test-blackbox` with | Programs of | Changes of holder | Worst failover | Result |
| --- | --- | --- | --- | --- |
| `--seed 8204 --no-traps` | `606439c`, and one fix to `disk repair` | | | All 64 that it tests held |
| `--seed 7106` | `0b19c37` | 84,178 | 12.71 s of 13 s | `slow-failover`, `bystanders`, `released-writes`, `drain` and `no-interleaving` broke |
| `--seed 7106` | `34f2c2d` | 79,252 | 12.38 s of 13 s | `slow-failover` broke |
| `--seed 8202 --hosts 24` | `34f2c2d` | 141,027 | **13.08 s** of 13 s | `slow-failover` and `failover` broke |
| `--seed 8201 --timers default --no-traps` | `34f2c2d` | 23,258 | 46.42 s of 47 s | All 64 that it tests held |

- `released-writes`, and with it `drain` and `no-interleaving`: a release waited for an `io_uring` write, and its daemon crashed. The next daemon freed the lease too soon. `fe23362` fixes that: the trap alone holds on `1e30311`.
- `bystanders`: the holder's release waited 5 s for a `sync` of the whole host. The cause is not known. The line is weak too: a build that always syncs passed it.
- `slow-failover`: the lease moved after 27 to 34 s, and the limit is 22.9 s. `606439c` fixes that: the trap alone took 17.8 s.
- `failover`: one takeover in 10 was 0.08 s late, on a machine whose load average was near 60. The cause is not known.

The traps have not been run with the `default` timers.
