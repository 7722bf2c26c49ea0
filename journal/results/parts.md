# Earlier results for single parts

These were measured before [flags and notes](../flags-and-notes.md), when every ballot read the whole table, unless a section says otherwise.

## Restarts of the daemon

On a 32-core x86-64 virtual machine that was busy with other work:

| Work | Measured | Command |
| --- | --- | --- |
| Each of 800 daemons killed in turn over 30 s and started 0.1 s later, under 1,000 acquires a second | No reset. None of 60,007 leases was lost. Another host asked for 60,000 of them, and was refused each. | `scripts/bench restart` |
| From each of those kills to the successor's first renewal | p50 122 ms, p99 162 ms, worst 2.1 s | The same |
| Acquires meanwhile | None failed. p50 3.6 ms, p99 18 ms, worst 5.6 s | The same |
| A restart under 150 leases | 25 ms | `time tenure restart` |
| The notebook's part of one acquire and its release | 22 µs of CPU | `perf record --call-graph dwarf` |

## The library for libvirt

    scripts/bench-interfaces --only libvirt

Each figure is a median in ms: the calling thread's time on the processor, of the whole call. The
machine was a busy 32-core x86-64 VM, with stand-in disks that add no latency. Each call opens a
connection. The library stays under 0.2 ms up to libvirt's limit of 8 leases, and not at 1,000.
That is with no libvirtd. With one, a call also reads its files and looks at each of the guest's images.

| Call | 1 lease | 8 leases | 1,000 leases |
| --- | --- | --- | --- |
| `acquire`, to start | 0.14 of 0.62 | 0.12 of 0.80 | 0.40 of 15 |
| `inquire` | 0.05 of 0.13 | 0.05 of 0.13 | 0.23 of 0.66 |
| `release`, to pause | 0.04 of 0.25 | 0.04 of 0.31 | 0.09 of 5.9 |
| `state_to_args` | 0.002 | 0.002 | 0.07 |
| `acquire`, to resume once the offer is open | 0.06 of 0.41 | 0.06 of 0.49 | 0.46 of 13 |
| `release`, to unplug | 0.14 of 2,067 | 0.11 of 2,060 | 0.36 of 2,031 |

## Shared leases

    tenure-lab generate base-image --out base.jsonl && tenure-sim run base.jsonl --out results

These are [simulated](../../docs/dev/simulator.md) times, with no CPU cost: 800 hosts with 75 leases each, of which
720 share one more, on three disks of 0.5 ms and 1,000 MiB/s.

| Request | p50 | Worst |
| --- | --- | --- |
| A reader on another host | 1.86 ms | 2.60 ms |
| One more reader on a host that shares | 1.87 ms | 2.21 ms |
| A writer of another lease (1.86 ms when nothing is shared) | 1.87 ms | 1.96 ms |
| A writer that is refused | 2.43 ms | 2.87 ms |
| All 720 at once | 206 ms | 414 ms |
| A waiting writer, from when all 720 release | | 35 ms |
| All 720, from when that writer releases | 201 ms | 367 ms |

## A read over NBD

Against `tenure-disk` over loopback, one read at a time, on a shared 32-core Xeon virtual machine:

    build/bench/read_bench nbd://127.0.0.1:10809 --kib 2048

| Size | Time | The reader's CPU time |
| --- | --- | --- |
| 1 KiB | 13 µs | 6 µs |
| 512 KiB | 182 µs | 84 µs |
| 2 MiB | 655 µs | 323 µs |

## The quick timers

A simulated failover of 800 hosts under `quick` averaged 7.4 requests and 34 KiB a second for each host and array.

## Events

This is from when the log of events was added.
With 2,000 full logs on local NBD disks, and a busy 32-core Xeon, the last hour's 4,000 events took 0.1 s, and a search of all 2.6 million under 3 s.

## What limited 10,000 hosts, on paper

- **Bytes.** Every ballot reads 512 bytes for each host ID from each disk. With a third more IDs than
  hosts, that is 6.5 MiB from each, or 6.5 ms. Three arrays would carry about 150 separate acquires a
  second. Requests of one host still share a ballot, but one ballot from every host takes 65 s.
- **False matches.** A name falsely matches a host that has no pages at most 0.03% of the time, so each name
  would cost up to 3 area reads. At 75 leases a host this is negligible.

[A fast mutex per bucket](../rival-fast-mutex.md) costs the same at any size, and would win
lone acquires from about 2,800 hosts. It loses on batches, and lets one death block unrelated names.
