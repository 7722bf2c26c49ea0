# A407. With the cache, a short rollback can hide the grant of a host that can write no flag

- **Status:** open
- **Rank:** 2
- **Test:** `HiddenTakers.KeepAGrantThoughTheirFlagsAreHeldUp` in `tools/sim/open_bugs/hidden_takers_test.cc`
- **Found by:** reading the fix of [F905](F905.md)
- **Known issue:** In a cluster that was formatted for over 960 hosts, a lease can get two holders if an array goes back a moment with no connection broken, and then holds up just one kind of the holder's writes for seconds, while another host loses a path. Take an array offline before you restore it.

## How it showed

In the simulator, as in F905. But from the rollback on, H's writes of flags are held up, while its pulses and records get through. R is granted the lease.

## Cause

A check-in names the host's record, and says nothing of a second flag that has yet to land.

## Attempts

None. A pulse could say that its host owes such a flag, as it does of a disk that it has caught.
