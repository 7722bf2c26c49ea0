# Names that share a hash

Filters hold a 128-bit hash of each name, and entries hold the whole name. So a collision should cost a
read, and never refuse or share a lease. To see that, the hash was cut short in a copy of `2ad22ca`.

In the simulator, 800 hosts took 60,000 leases over 2 s, and then 50 lone ones.

| Bits of hash | Granted | Cold start, worst wait | Requests per array | Lone, p50 |
| --- | --- | --- | --- | --- |
| 128 | all | 7 ms | 5,300 | 1.9 ms |
| 16 | all | 0.9 s | 61,000 | 3.1 ms |
| 0: every name alike | all | 2.5 s | 165,000 | 22 ms |

The checker passed each run. With no hash at all, a ballot reads every host's area, which is slow and
still right. Keeping only hashes in entries would have made areas smaller, but each of these
collisions would then be a lease refused. It was not tried. Whole names stay, and the hash needs no secret key.
