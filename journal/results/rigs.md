# Earlier results of the test rigs

Each is a single run, of release 0.3.0 or before unless it says otherwise.

## The Spin models' bounds and states

Each count is from when its model last changed. They are from Spin 6.5.2. `claim`, `renewal` and `flush` count
states that differ only in the order of the disks as one.

| Model | Size | Bounds | States |
| --- | --- | --- | ---: |
| `feeder` | small | `FENCE=24 LEAST=2 MOST=7` | 39,058 |
| `feeder` | small | `FENCE=44 LEAST=3 MOST=11` | 413,775 |
| `feeder` | large | `FENCE=90 LEAST=3 MOST=21` | 15,149,744 |
| `ring` | small | `SLOTS=3 PULSES=3 RESTARTS=0 EPOCHS=1 BAD=0` | 401,031 |
| `ring` | small | `SLOTS=2 PULSES=3 RESTARTS=1 EPOCHS=2 BAD=1` | 1,817,731 |
| `ring` | large | `SLOTS=3 PULSES=4 RESTARTS=0 EPOCHS=1 BAD=0` | 1,563,210 |
| `ring` | large | `SLOTS=3 PULSES=3 RESTARTS=1 EPOCHS=1 BAD=1` | 6,811,982 |
| `renewal` | small | `PULSES=1 EXPIRY=2 FENCE=3 FORGET=0` | 1,525,047 |
| `renewal` | small | `PULSES=2 EXPIRY=2 FENCE=2 FORGET=0` | 5,032,869 |
| `renewal` | small | `PULSES=1 EXPIRY=2 FENCE=2 FORGET=1` | 8,897,897 |
| `renewal` | large | `PULSES=2 EXPIRY=2 FENCE=3 FORGET=0` | 14,347,423 |
| `renewal` | large | `PULSES=2 EXPIRY=2 FENCE=2 FORGET=1` | 112,473,880 |
| `dating` | small | `PULSES=4 KEPT=4 TICKS=6 EPOCHS=1` | 140,186 |
| `dating` | small | `PULSES=3 KEPT=2 TICKS=6 EPOCHS=2` | 117,267 |
| `dating` | large | `PULSES=6 KEPT=4 TICKS=7 EPOCHS=1` | 4,336,532 |
| `clean_offer` | small | `GENERATIONS=3` | 60,696 |
| `cover` | small | `SLOTS=2 TICKS=8 FENCE=3 COVER=1` | 546,273 |
| `cover` | small | `SLOTS=3 TICKS=5 FENCE=2 COVER=1` | 557,813 |
| `cover` | large | `SLOTS=2 TICKS=11 FENCE=3 COVER=2` | 3,322,549 |
| `claim` | small | `HOSTS=2 EPOCHS=2 CONTESTED=2` | 368,633 |
| `claim` | small | `HOSTS=2 EPOCHS=2 CONTESTED=1` | 445,577 |
| `claim` | small | `HOSTS=2 EPOCHS=3 CONTESTED=3` | 1,403,574 |
| `claim` | large | `HOSTS=3 EPOCHS=1 CONTESTED=1` | 6,662,641 |
| `claim` | large | `HOSTS=2 EPOCHS=3 CONTESTED=1` | 6,994,349 |
| `pages` | small | `VERSIONS=5` | 15,920 |
| `flush` | small | `VERSIONS=2` | 351,146 |
| `flush` | large | `VERSIONS=3` | 7,124,455 |
| `ballots` | small | `IDS=2 ATTEMPTS=2 DEATHS=2 GENERATIONS=2` | 79,352 |
| `ballots` | small | `IDS=3 ATTEMPTS=3 DEATHS=0 GENERATIONS=3` | 108,569 |
| `ballots` | small | `IDS=2 ATTEMPTS=3 DEATHS=1 GENERATIONS=3` | 201,796 |
| `ballots` | large | `IDS=3 ATTEMPTS=3 DEATHS=1 GENERATIONS=3` | 2,752,556 |
| `ballots` | large | `IDS=2 ATTEMPTS=4 DEATHS=2 GENERATIONS=3` | 11,845,121 |
| `handover` | small | `IDS=3 ATTEMPTS=2 DEATHS=1` | 798,223 |
| `handover` | small | `IDS=2 ATTEMPTS=3 DEATHS=1` | 2,651,690 |
| `handover` | large | `IDS=3 ATTEMPTS=3 DEATHS=0` | 1,990,789 |
| `handover` | large | `IDS=3 ATTEMPTS=2 DEATHS=2` | 7,348,254 |
| `handover` | large | `IDS=2 ATTEMPTS=3 DEATHS=2` | 11,722,577 |
| `shares` | small | `IDS=3 ATTEMPTS=3 DEATHS=1 GUESSES=1` | 1,165,245 |
| `shares` | small | `IDS=2 ATTEMPTS=3 DEATHS=1 GUESSES=3` | 1,201,044 |
| `shares` | large | `IDS=3 ATTEMPTS=4 DEATHS=0 GUESSES=1` | 1,273,445 |
| `shares` | large | `IDS=3 ATTEMPTS=3 DEATHS=2 GUESSES=2` | 18,258,353 |
| `forget_ballot` | small | `HOSTS=2 TORN=0 VOUCH=0 RACE=0` | 51,723 |
| `forget_ballot` | small | `HOSTS=2 TORN=2 VOUCH=0 RACE=0` | 638,161 |
| `forget_ballot` | small | `HOSTS=2 TORN=0 VOUCH=0 RACE=1` | 1,825,838 |
| `forget_ballot` | small | `HOSTS=2 TORN=2 VOUCH=1 RACE=0` | 2,470,240 |
| `forget_ballot` | large | `HOSTS=2 TORN=1 VOUCH=1 RACE=1` | 31,172,855 |
| `forget_ballot` | large | `HOSTS=2 TORN=2 VOUCH=0 RACE=1` | 56,471,998 |
| `forget_claim` | small | `HOSTS=2 UNAUDITED=1` | 3,536,557 |
| `forget_claim` | large | `HOSTS=3 UNAUDITED=0` | 143,633,220 |
| `incarnations` | small | `HOSTS=2 EPOCHS=2 COPIES=1` | 832,082 |
| `incarnations` | large | `HOSTS=3 EPOCHS=2 COPIES=0` | 1,267,384 |
| `vouch` | small | `HOSTS=2 PULSES=3 RESTORES=2 EPOCHS=2` | 24,024 |
| `vouch` | small | `HOSTS=3 PULSES=3 RESTORES=2 EPOCHS=1` | 2,415,466 |
| `vouch` | large | `HOSTS=3 PULSES=4 RESTORES=2 EPOCHS=2` | 32,546,860 |
| `snapshots` | small | `SNAPSHOTS=2 LIE=0` | 272,243 |
| `snapshots` | small | `SNAPSHOTS=1 LIE=0` | 318,346 |
| `snapshots` | small | `SNAPSHOTS=0 LIE=1` | 40,657 |
| `restart` | small | `VERSIONS=5 DEATHS=2 GRANTS=2` | 1,340,803 |
| `restart` | large | `VERSIONS=7 DEATHS=3 GRANTS=3` | 84,729,394 |
| `wills` | small | | 1,709,023 |
| `will_copies` | small | | 59 |

## The stand-in disk

These figures are from a shared 32-core Xeon VM with Linux 6.18, over loopback, on a cached 256 MiB
file of random data on ext4. Each connection keeps one request in flight, for 3 or 4 s. Rates with
several load processes are one second's `io` record. All runs but the last two use `--no-sync`.

    build/bench/tenure-disk-bench nbd://127.0.0.1:10809 --connections 800 --bytes 1MiB [--write]

| disk | load | result |
| --- | --- | --- |
| no limits | one connection, 512 B reads | p50 68 µs |
| no limits | one connection, 550 KiB reads | p50 265 µs |
| no limits | 4 × 200 connections, 512 B reads | 371,000 IOPS |
| no limits | 4 × 200 connections, 4 KiB writes | 299,000 IOPS |
| no limits | 4 × 200 connections, 1 MiB reads | 4,740 MiB/s |
| 0.5 ms | one connection, 512 B reads | p50 542 µs, p99 666 µs |
| usual | one connection, 512 B writes | p50 651 µs, p99 804 µs |
| usual | one connection, 550 KiB reads | p50 736 µs, p99 926 µs |
| usual | 2 × 3,000 connections, 512 B reads | 49,964 IOPS |
| no limits, syncing | one connection, 512 B writes | p50 202 µs |
| no limits, syncing | 800 connections, 512 B writes | 104,000 IOPS |

"Usual" is `--latency-ms 0.5 --jitter-ms 0.2 --iops 50000 --mib-s 1000`. A snapshot's time follows
the data: 2.4 s for 60,000 scattered 4 KiB blocks in a 200 GiB file. A `stall` is in force in 0.3 ms.

## The lab

On a 32-core virtual machine that was running other jobs too:

| Workload | Measured | Figure |
| --- | --- | --- |
| `generate lone --hosts 10 --leases 0 --rate 50 --length 8` | From `at` to `asked` | p50 0.12 ms |
| 40,000 acquires a second on 100 hosts, each answered `busy` | From `at` to `asked` | p50 0.07 ms, p99 0.17 ms |
| `generate storm --hosts 200 --timers fast --leases 2000` | From `at` to `asked` | worst 28 ms |
| 800 hosts | Until time 0 | 6 s |
| 800 hosts, overloaded machine | A `kill_host` of 500, until the last `down` | 0.4 s |

## Emulated watchdogs

These are [QEMU's stories](../../docs/dev/qemu.md), with `--renew 10 --fence 44`, on a shared 32-core Xeon virtual machine.

| Story | Reset after | The rival writes, after the reset |
| --- | --- | --- |
| `cut_disks` | 36.4 s | 8.1 s |
| `fail_disks` | 36.1 s | 8.4 s |
| `freeze_daemon` | 36.4 s | 8.1 s |
| `kill_feeder` | 11.3 s | 41.1 s |
| `lose_daemon` | 37.6 s | 8.1 s |
| `kill_frozen_feeder` | 29.9 s | 14.6 s |
| `freeze_daemon_on_itco` | 25.9 s | 16.0 s |
| `kill_frozen_feeder_on_wdat` | 20.6 s | 21.9 s |
| `inert_chip` | 41.2 s | 3.4 s |
| `halt` | 12.4 s | 31.2 s |
| `panic` | 12.7 s | 30.8 s |
| `nowayout` | 37.0 s | 8.3 s |

Renewals were at most 10.1 s apart in `pressure`, whose idle daemon had 12.7 MiB, and 10.0 s in `stall_local_disk`. In `shut_down` the rival wrote 0.5 s after the holder's last write, and
`suspend` had its reset 1.2 s after QEMU began to wake it. In `test_fire`, the last notes said 4.9 s on i6300esb and 9.6 s on iTCO.

## The SAN

These are [its stories](../../docs/dev/san.md) at release 0.2.0, on 10 cores of a busy 32-core Xeon virtual machine. Emulation makes them longer than real hosts' would be.

| Story | Result |
| --- | --- |
| `main_job_on_iscsi`, `_nvme`, `_nfs` | The reset comes before the takeover, and no generations interleave. The rival wrote 43.8, 40.0 and 46.2 s after the cut. |
| `main_job_all_on_nfs` | The rival wrote after 43.5 s. |
| `cut_iscsi`, `cut_nvme` | No reset, and no error on the image. The host renewed at most 5.8 and 4.3 s after a cut. |
| `slow_writes` | No reset, and a release still moves the lease (12.4 s). |
| `hang_a_path` | No reset. Renewals were at most 5.1 s apart. |
| `crash_while_multipath_queues` | No reset. It resumes (4.7 s), reloads, and leaves once the array is back. |
| `crash_while_a_path_hangs` | No reset. It resumes (1.9 s), and renews over the other link. |
| `lun_moves_under_a_path` | The daemon logs it, and that LUN gets no write after 15 s. It got 9 before. |
| `held_write` | It lands before the takeover (by 12.5 s). With the default drain it would land after. |
| `aio_with_a_reader` | The lease stays, status says why, and the rival writes within 5 s of that write's landing (2.9 s). |
| `direct_write_to_nfs`, `_nfs_4_0`, `_smb` | On NFS 4.2 and SMB the move is [expected to be late](../../journal/bugs/W23.md) (13.0 and 13.5 s), and all else must hold. |
| `dead_mount_with_no_write` | The lease moves (5.0 s). |
