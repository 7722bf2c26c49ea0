# T71. An offer from an earlier daemon keeps a new lease from being released

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_an_offer_from_an_earlier_daemon_keeps_no_new_lease_from_its_release` in `tests/test_python.py`
- **Found by:** tests of the fixes

## How it showed

A client's offer was taken, and its daemon stopped and started. One release of that offer and a new lease was refused, since "this
daemon did not take over". The new lease then stayed held for as long as the process lived.

## Cause

Since T62 such a client comes back, and it said what one says after a crash. The daemon refused the whole request for one name.

## Fix

After a daemon's orderly end, the client tells the next one that no request is half done, so closing an old offer does nothing. After
a crash that nobody resumed, the error stays, but the release's leases are freed all the same.

## Cost

None.
