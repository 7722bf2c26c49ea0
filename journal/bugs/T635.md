# T635. A Python acquire that a signal handler ends can leave its lease held

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_acquire_that_is_interrupted_after_its_grant_holds_nothing` in `tests/test_python_endings.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

With the signal aimed near the grant, 35 of 1,494 interrupted calls left their lease held, with no `Lease` to release.

## Cause

The handler could run after the native call had returned its grant, and before the `Lease` was made.

## Fix

Any exception up to the return gives the grants back.

## Cost

None.
