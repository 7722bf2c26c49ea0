# R820. An old copy of a guest that ends just as its host wins the rescue takes the guest off the list

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_nor_over_one_that_is_won_just_as_it_ends` in `tests/test_rescues.py`
- **Found by:** a second reader of the fixes, who wrote none of the code

## How it showed

It is the rest of [R424](R424.md), and was found by reading. The test holds back the hook's second call until the rescue is won.

## Cause

The hook asks for the open rescues in one call. In the next it changes the definition of whichever grant the host has by then.

## Fix

The request names its caller's own rescue, and the daemon makes the check in the same step as the change. Naming a generation that was read earlier would not do: a resume gives a live guest a new one.

## Cost

None. Each change of a definition takes one call less.
