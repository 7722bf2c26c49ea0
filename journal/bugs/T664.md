# T664. A file that was held before the upgrade cannot be handed over

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_offer_of_only_the_alias_can_be_taken` in `tests/test_aliases.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

Both hosts were upgraded under a holder of `--image F`. Its offer opened, and the taker was told that the lease had moved on.

## Cause

The holder's generation was that of the old identity, which is now an alias. The taker presented it for the new one.

## Fix

A presenter of an image with aliases first looks which of them has that generation.

## Cost

Such a handover takes one more read.
