# T1025. A withdrawal that times out leaves the resumed guest with no definition

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_even_if_the_withdrawal_is_answered_too_late` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A guest was suspended while its image disk was away, and a second disk stalled for 12 s. It was resumed, and was not restarted when its host died.

## Cause

The watcher gives a withdrawal up after 5 s, and then did not count it, though the daemon had applied it.

## Fix

It publishes again after any withdrawal that it has tried.

## Cost

None.
