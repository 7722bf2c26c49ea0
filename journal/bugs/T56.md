# T56. A reload reports a disk's new address, but keeps using the old one

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_reload_uses_the_routes_that_were_vetted`, `test_a_new_address_that_does_not_resolve_leaves_the_old_route` in `tests/test_restart_routes.py`
- **Found by:** tests of the operator's tools

## How it showed

With a name server that took 4 s, a reload to new NBD addresses succeeded, and status showed them as `ok`. The daemon still used
the old ones, so its host was reset when those were retired. It came with the fix of [G6g](G6g.md).

## Cause

The vetting waited for the lookups and passed. The new daemon looked the names up again, gave up after 3 s, and noted the old route under the new address.

## Fix

The vetted program reports the routes that it found, and the new daemon uses just those. If a daemon does fall back on an old route, as after a crash with an
edited command line, it keeps the old address too, and status shows that.

## Cost

None.
