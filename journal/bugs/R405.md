# R405. A take-back as a migration begins costs it its clean offers

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_so_does_a_resume_that_libvirt_did_not_ask_for` in `tests/libvirt/clean_offer_stories.py`
- **Found by:** the stories with real guests

## How it showed

A guest that ran on an open offer was migrated while its array stalled. The switch waited for a drain, and the migration failed. No release had this.

## Cause

It came with the fix of [K356](K356.md). The wait for the will shares the ward's timer for drains, which ended the watch on the guest's writes even if it had no offer to open.

## Fix

That timer opens offers only if there are any.

## Cost

None.
