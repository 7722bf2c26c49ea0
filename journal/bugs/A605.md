# A605. `Proxy::hold` ignores the generation that it presents, if its process once offered that lease

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_process_takes_a_lease_back_from_the_one_that_took_its_offer` in `tests/test_proxies.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

A process offered a lease, and another host's took it and offered it back. The first one's `hold` of that new generation failed as outdated.

## Cause

The daemon put the process's own old generation in the place of whatever was presented.

## Fix

A newer generation stands, and waits for its giver's writes like any other handover. An older one still means a take-back of the process's own open offer, since a call that is repeated after a failure presents just that.
