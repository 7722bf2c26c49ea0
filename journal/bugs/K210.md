# K210. A cordoned host accepts a migration, and then refuses its leases

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_migration_is_refused_as_it_begins`, `test_a_migration_that_has_begun_arrives` in `tests/test_libvirt_cordons.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

A guest was migrated to a cordoned host. A paused one arrived with no lease, and could not resume. One in post-copy was destroyed.

## Cause

A cordon judged each request for a lease. A migration asks for its leases at the switch, when it can no longer be undone.

## Fix

The hook refuses the migration as it begins. A request that continues work says so, and no cordon refuses it. Only root can say that.
The same mistake was in a revert, in the leases that follow a plug, and in each change of a lease's mode, for a block commit or a logical volume.

## Cost

A migration that had begun before the cordon still arrives. A cordoned host adopts the guests that already run on it.
