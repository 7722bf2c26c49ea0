# R302. In a large fleet, a witness that dies delays the failover of a host that had lost a path

- **Status:** open
- **Rank:** 4
- **Test:** `DeadWitnesses.DelayNoFailoverInALargeFleet` in `tools/sim/open_bugs/late_verdicts_test.cc`
- **Found by:** a reader of the journal, who wrote none of the code
- **Known issue:** With over 16 hosts, if a host that had lost one array dies, another array fails, and a host that watches it dies within about 20 s, its leases can move up to 22 s late.

## How it showed

[K18](K18.md) admitted it. With 40 simulated hosts, the failover took up to 51 s and not 39.

## Cause

A witness that dies before it has found the host's pulse overdue is believed until its own expiry.

## Fix

None yet. Witnesses would have to read every disk as soon as a pulse is late, which adds to the load of each stall.

## Cost

None.
