# S309. Status says `healthy` while a lost guest's start hangs

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_while_its_second_start_hangs` in `tests/test_guests_down.py`; `GuestLists.AGuestIsDownUntilItsRescueIsSettled`, `GuestLists.TheEstatesCountAnOpenRescue` in `tools/sim/stories/guest_lists_test.cc`
- **Found by:** a tester of [K622](K622.md)'s fix, who wrote none of the code

## How it showed

Each start hung for 20 s and failed, and the guest never ran. Status said `healthy` in 32 and 33 of 40 samples. With starts that failed at once, it did in none.

## Cause

An open rescue takes its lease off the list of lost leases, and status counted that list.

## Fix

Status, the doctor and the metric ask for the guests that are down, which has those with an open rescue. A guest is down until its rescue is settled.
The estates' summaries already counted open rescues, and `Estates` now passes that on, so the cheap count of a large fleet does not stop at none.

## Cost

A status is `degraded` for as long as a start takes, where it was `healthy`. Nothing more is written or read.
