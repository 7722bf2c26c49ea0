# S440. The copy of the cordons to a repaired disk waits 10 s, and then copies nothing

- **Status:** fixed
- **Rank:** 4
- **Test:** `Votes.TheCordonsAreCarriedAtOnce` in `tools/sim/stories/votes_test.cc`
- **Found by:** a run of 40 real hosts, in which `tenure disk remove` spent 20 s on the carry, and the simulator none

## How it showed

A vote copies the cordons to each of the two other disks, as `tenure disk repair` does to the new one. Each copy ran into its deadline of 10 s. Release 0.4.1 has the same code.
Hosts mend the cordons of a disk that returns, so a repair only returned late.

## Cause

The copy waited until `taking_writes()[place]`, in a lambda with no return type. On a temporary `std::bitset`, that returns a reference into the temporary, so the answer was whatever the stack then held.
Simulated hosts follow no cordons unless a story asks for it.

## Fix

It calls `test`, which returns a `bool`. The wait had hidden that the copy gave up on a sector which its own read had begun to mend, so it now tries again. No other function in the tree returns such a reference.
