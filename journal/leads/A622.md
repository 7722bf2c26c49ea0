# A622. Leads on guests, clients and lists

These are of rank 3, each seen once or found by reading. No test shows them, so they are not in [the ledger](../bugs/README.md).

| Where | Lead |
| --- | --- |
| Guests | After `virsh migrate --live --suspend`, the paused guest is listed as running. |
| | A second try of a rescue at home overwrites pending `--config` changes. |
| | `tenure park` ignores a guest's needs on its own host, and a `scsi_host` device does not count as storage. |
| | The placer and the report of guests still compare the date of a host's join, which is an estimate, with generations. |
| Lost leases | With one disk and bad sectors, `tenure lost` left out a dead host's leases and said that none was unlisted. That was one answer in each of two runs. |
| Clients | `time_left` may be too long for a client that outlives a leave, shorter timers and a new join. |
| | A grant of an `AsyncClient` that awaits its confirmation may never time out while the daemon is away. |
| Holders | A backward step of the wall clock may hide a failed write from `LostWrites::any_lately`. |
| Shared LVM | [A607](../bugs/A607.md)'s fix goes by LVM's lock file, and so misses a command under another `locking_dir`. |
| Fences | A node that was renamed after a crash under 0.5.0 still has its old lease listed: see [K741](../bugs/K741.md). |
