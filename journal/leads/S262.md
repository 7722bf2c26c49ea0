# S262. A host that has just joined without a disk holds up a lease for a renewal

This is a lead, of rank 4. Only a seed has shown it, so it has no test of its own.

In seed 11301, with renewals every 10 s, a disk crashed during a cold start. The last host to join won a lease 6 s later, and then kept its claim for 11 s, while two others waited for it.
Meanwhile it read a dead host's will, the sweep's note and a peer's pulses. So it seems to have waited for its first sweep, as in [T425](../bugs/T425.md). That was not traced further. The same seed starved a request before [T1000](../bugs/T1000.md)'s fix too.

A winner withdraws if it lacks a disk that a peer uses, but here nobody used that disk. The seeds' check of starvation allows for this until two renewals after the last join.
