# T621. A dead guest's lease stays held while its manager or another guest runs

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_proxied_guests_lease_lasts_as_long_as_its_own_descendants` in `tests/test_proxies.py`
- **Found by:** a tester of the clients, who wrote none of the code

## How it showed

A manager connected a `Client` once, and then started two guests under `Proxy`. One was killed, and its lease stayed held until the manager and the other had exited.

## Cause

Each guest inherited the manager's mark, and the daemon took that for the guest's own.

## Fix

As in [T620](T620.md). A mark that the process's parent or manager has too counts as none.

## Cost

The same.
