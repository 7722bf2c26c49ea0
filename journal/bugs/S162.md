# S162. After a power loss beside an array that holds writes, a lease is free for seconds while hosts wait for it

- **Status:** open
- **Rank:** 4
- **Test:** `test_waiters_take_prompt_turns_while_an_array_holds_writes` in `tests/test_crossed_faults.py`
- **Found by:** the sweep of crossed faults, once [T800](T800.md)'s fix had redrawn it
- **Known issue:** Just after a power loss, while an array holds writes, a lease that several hosts wait for can lie free for 7 to 17 s between them. Ask with a longer wait.

## How it showed

In run 535, three hosts each want one lease for a second. They join at 76 s, and are granted it at 82, 99 and 107 s. The last is 0.9 s later than the sweep allows.

## Cause

It has not been traced.

## Fix

None was tried.

## Cost

None.
