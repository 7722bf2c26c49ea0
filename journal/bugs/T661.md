# T661. A waiter makes a handover fail, if the taker spells the image otherwise than the giver

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_waiter_keeps_no_part_of_an_image` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

An image was offered by one name of its server. A waiter and the presenter used another. The presenter was held up until the offer lapsed.

## Cause

The waiter kept its alias while it waited for the identity, and the presenter needed that alias.

## Fix

That of [T660](T660.md).

## Cost

As there.
