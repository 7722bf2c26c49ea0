# T767. A `Proxy::hold` that fails as disconnected keeps what it had won

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_hold_gives_nothing_until_it_has_succeeded` in `tests/test_proxies.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

The daemon was away for 5 s during a hold. The call failed, and the process kept one of its leases.

## Cause

The next daemon undid a hold only if it was sent again and failed.

## Fix

It also does so 10 s after it starts, unless a hold of that lease has succeeded by then. A hold that had succeeded when its answer was lost stands, and `list()` shows it.

## Cost

None.
