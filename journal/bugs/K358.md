# K358. A `tenure-ha` that hangs keeps a guest off, and unlisted

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_rescue_of_a_service_that_hangs_is_given_back` in `tests/test_rescues.py`
- **Found by:** a tester who replayed other products' bug reports, and wrote none of the code

## How it showed

The service was frozen while its daemon won a rescue for it. After 130 s the guest still ran nowhere.

## Cause

Only the service itself timed its starts.

## Fix

It tells the daemon every 5 s that it attends. After 30 s of silence, the daemon gives back what nobody has taken.

## Cost

One local request every 5 s.
