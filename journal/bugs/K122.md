# K122. The crossed faults excuse runs that miss the manual's times

- **Status:** open
- **Rank:** 5
- **Test:** `test_a_death_near_a_restart_of_every_array_delays_no_other_lease` in `tests/test_crossed_faults.py`; `LoneNewcomer.IsGrantedALongDeadHoldersLeaseAtOnce` in `tools/sim/open_bugs/lone_newcomers_test.cc`
- **Found by:** a reader who compared the journal with the ledger, and wrote none of the code
- **Known issue:** The sweep of crossed faults excuses the runs that are late because of U20 or T424.

## How it showed

The sweep passes over runs 134, 407, 674 and 677, and its oracle allows a fence time to any host that starts among the dead. [K251](K251.md)'s fix added nine runs, [Q1](Q1.md)'s six, [T724](T724.md)'s one, and run 593 is [R202](R202.md).

## Cause

They show [U20](U20.md) and [T424](T424.md), which are what the fixes for two holders cost.

## Fix

None while those are open. Each run but 593 is a strict expected failure, may fail only in the ways that are listed, and must pass without the one defence that delays it.

## Cost

None.
