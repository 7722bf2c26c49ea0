# Release 0.1.0 beside sanlock and etcd

These are as the manual of release 0.3.0 gave them, so "today" means that release.

Tenure takes a batch of leases 36 to 106 times as fast as sanlock, and fails over in under half
the time. A lone acquire is 2.0 to 2.7 times as fast on one disk, and 3.8 to 4.6 times on three. When
every client has a host of its own, Tenure's rate is only 1.7 to 4.1 times sanlock's, and 0.4 of etcd's.

## Figures

Each is the median of three runs with `--seconds 2`, with the range. The ratio is how many times better
Tenure's median is. The code and the 8-core machine are those of `d296982`, just before the release.
All disks, and etcd's three members, were files on its one ext4 virtio disk.

### A lone acquire, p50 in ms (target: 4)

| Hosts | Disks | Tenure | sanlock | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 1 | 0.367 (0.333 to 0.445) | 0.975 (0.906 to 1.1) | 2.7, **missed** |
| 3 | 1 | 0.399 (0.362 to 0.404) | 0.892 (0.828 to 0.934) | 2.2, **missed** |
| 100 | 1 | 0.369 (0.357 to 0.476) | 0.774 (0.769 to 0.877) | 2.1, **missed** |
| 800 | 1 | 0.515 (0.49 to 0.544) | 1.05 (0.939 to 1.22) | 2.0, **missed** |
| 1 | 3 | 0.507 (0.485 to 0.565) | 2.31 (1.82 to 2.35) | 4.6 |
| 3 | 3 | 0.487 (0.483 to 0.566) | 1.87 (1.65 to 2.02) | 3.8, **missed** |
| 100 | 3 | 0.542 (0.534 to 0.656) | 2.29 (1.94 to 2.45) | 4.2 |
| 800 | 3 | 0.857 (0.823 to 0.92) | 3.58 (3.02 to 4.67) | 4.2 |

### 150 leases on one host, in ms (target: 20)

| Hosts | Disks | Tenure | sanlock | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 1 | 1.2 (1.17 to 1.51) | 53.4 (53 to 62.9) | 44 |
| 3 | 1 | 1.32 (1.1 to 1.34) | 47.7 (46.1 to 48.8) | 36 |
| 100 | 1 | 1.23 (1.23 to 1.54) | 45.4 (41.9 to 46.1) | 37 |
| 800 | 1 | 1.81 (1.64 to 1.93) | 73.4 (65.4 to 84.9) | 41 |
| 1 | 3 | 1.36 (1.36 to 1.65) | 144 (137 to 157) | 106 |
| 3 | 3 | 1.36 (1.28 to 1.57) | 122 (111 to 134) | 90 |
| 100 | 3 | 1.43 (1.37 to 1.71) | 128 (126 to 138) | 90 |
| 800 | 3 | 2.75 (2.2 to 3.03) | 210 (202 to 226) | 76 |

### Acquire-and-release pairs a second (target: 4)

There are 100 clients, spread over the hosts, or 800 on 800 hosts.

| Hosts | Disks | Tenure | sanlock | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 1 | 25,563 (22,862 to 27,624) | 2,248 (1,978 to 2,294) | 11 |
| 3 | 1 | 39,563 (38,607 to 41,567) | 3,266 (3,171 to 3,479) | 12 |
| 100 | 1 | 15,294 (12,272 to 17,055) | 3,697 (3,424 to 3,757) | 4.1 |
| 800 | 1 | 4,882 (3,711 to 5,801) | 2,548 (2,520 to 2,654) | 1.9, **missed** |
| 1 | 3 | 21,449 (19,829 to 22,244) | 829 (753 to 903) | 26 |
| 3 | 3 | 31,924 (27,782 to 32,458) | 1,254 (1,148 to 1,356) | 25 |
| 100 | 3 | 4,936 (4,462 to 5,474) | 1,301 (1,284 to 1,330) | 3.8, **missed** |
| 800 | 3 | 1,531 (1,529 to 1,896) | 923 (898 to 923) | 1.7, **missed** |

### The same 100 clients, against three etcd members (target: 2)

The hosts are Tenure's. etcd's figure is one measurement, repeated in each row.

| Hosts | Disks | Tenure | etcd | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 3 | 21,449 (19,829 to 22,244) | 12,420 (12,391 to 12,987) | 1.7, **missed** |
| 3 | 3 | 31,924 (27,782 to 32,458) | 12,420 (12,391 to 12,987) | 2.6 |
| 100 | 3 | 4,936 (4,462 to 5,474) | 12,420 (12,391 to 12,987) | 0.4, **missed** |

### From a host's death to the last of its 150 leases, in seconds

These runs had 20 hosts and three disks.

| System | Rides out a stall of | Failover |
| --- | --- | --- |
| Tenure, `default` timers | 25 s | 46.1 |
| sanlock, `io_timeout` 5 | 25 s | 103 (103 to 105) |

The holder dies within seconds of joining, so close to the worst moment. Each other host takes a
fixed share of its leases. That spares sanlock its collisions, but makes it wait for the host that
saw the last renewal latest, by up to twice `io_timeout`. This version of sanlock always adds 60 s
for its watchdog. Later ones can be told to add less.

## What limits Tenure

- **Many busy hosts: the disk's writes.** Only the requests of one host share writes. On its own, a
  brief pair costs three durable writes on each disk: a record and an area sector to claim, and the
  record to release. At 100 hosts that is about 44,000 writes a second, on one disk or three. Twice
  etcd's rate would need 99,000 even at the least that any protocol could write: once to claim and once to
  release, on two disks. etcd's leader batches all its clients.
- **800 busy hosts: the disk's bytes.** Each acquire also reads 0.53 MiB from a majority, which is
  1.6 to 2.5 GiB a second here.
- **A lone acquire: round trips.** It is a write and then a read. Tuned, sanlock needs three small writes
  and three reads, so on one disk the ratio tends to 3 as the disk gets slower. On this quick one, waking
  idle threads takes about half of Tenure's time.
- **One busy host: one core.** The daemon has one loop.
