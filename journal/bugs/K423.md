# K423. A call waits for itself, past its deadline

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_call_does_not_wait_for_itself` in `tests/test_bundles.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

`tenure run PART --shared LUN --wait 2` ended after 32 s with no answer, while the daemon took and released the leases in a loop.

## Cause

The call's two marks were each other's rivals, and the loop never looked at its deadline.

## Fix

Such a call is refused, as such a guest is. The loop also ends at the deadline.

## Cost

None.
