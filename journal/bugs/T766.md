# T766. `Proxy::list` shows a lease that an open hold later gives back

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_hold_gives_nothing_until_it_has_succeeded` in `tests/test_proxies.py`
- **Found by:** a tester of the fixes, who wrote none of the code

## How it showed

A manager died during a hold. The next one saw a lease in the list, and let the guest write. The hold then timed out and freed that lease, and another host wrote too.

## Cause

The list had every grant of the process, even those of a hold that could still fail.

## Fix

It leaves those out, and shows one that was won from an offer as on offer, which a failure would make it. Waiting for the hold would have held libvirt's calls up for a minute.

## Cost

None.
