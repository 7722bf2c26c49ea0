# S162. After a power loss beside an array that holds writes, a lease is free for seconds while hosts wait for it

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_waiters_take_prompt_turns_while_an_array_holds_writes` in `tests/test_crossed_faults.py`
- **Found by:** the sweep of crossed faults, once [T800](T800.md)'s fix had redrawn it

## How it showed

In run 535, three hosts each want one lease for a second. They join at 76 s, and are granted it at 82, 99 and 107 s. The last is 0.9 s later than the sweep allows.

## Cause

It is [S400](S400.md)'s: each winner waited for a read of the wills, which got no turn on that array.

## Fix

The same. On 20 seeds of that run, the three turns took up to 19 s, and now take up to 4 s.

## Cost

None.
