# T625. Python frees none of a block's leases if one was released early

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_block_frees_the_rest_after_one_of_its_leases_was_released` in `tests/test_python_endings.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

The end of `with acquire_all(...)` raised `Refused`, and a later `release()` did nothing. The other leases stayed held.

## Cause

A release is refused as a whole if one of its grants has ended.

## Fix

The rest are then released one by one.

## Cost

None.
