# F906. Beside a slow array and a dead host, a healthy host can be refused free leases

This is a lead, of rank 4. It is [S402](../bugs/S402.md) with no disk down, and brings back the symptom of [K618](../bugs/K618.md). It has no test of its own.

Twenty real hosts asked for 60 new names a second, with a wait of 5 s. One array took 300 ms, and one host died. The machine was very busy.

| Format for | Programs | Refused |
| --- | --- | --- |
| 2,000 hosts | `66bfd809`, on five shared cores | 349 of 2,494, all on one host |
| 2,000 hosts | With the fix of F900 | None of 2,602 |
| 960 hosts | With that fix | 34 of 2,574, all on one host |

Most were told that the host "lacks a disk and has renewed late". So it seems to have passed over the slow array, and had a gap in its pulses, which made it wait for the dead host's verdict. What made the gap was not traced.
