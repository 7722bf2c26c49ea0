# S309. Status says `healthy` while a lost guest's start hangs

- **Status:** open
- **Rank:** 3
- **Test:** `test_nor_while_its_second_start_hangs` in `tests/test_guests_down.py`
- **Found by:** a tester of [K622](K622.md)'s fix, who wrote none of the code
- **Known issue:** A lost guest does not count as down while some host is starting it. If each start hangs for over 2 minutes, `TenureGuestsDown` does not fire either, for about the first hour. Set `start_timeout` below that, or watch `tenure-ha`'s log.

## How it showed

Each start hung for 20 s and failed, and the guest never ran. Status said `healthy` in 32 and 33 of 40 samples. With starts that failed at once, it did in none.

## Cause

An open rescue takes its lease off the list of lost leases, and status counts that list.

## Left to try

The estates' summaries already count open rescues, but neither `LostList` nor `Estate` passes that on. Both are public, so it should come with a list of all guests and their states.
A wider window for the alert was not taken: above its 5 minutes, it would fire after every ordinary failover.
