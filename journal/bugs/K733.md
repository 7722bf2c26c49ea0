# K733. A drain destroys the last copy of a guest that has no definition

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_the_last_copy_of_a_guest_with_no_definition_is_kept` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of 0.5.0

## How it showed

A transient guest with `restart="no"` was drained, and its destination died just after it had taken the leases. At the verdict the drain destroyed the paused copy, which had the only XML.

## Cause

"Lost" was taken for "will come back".

## Fix

A copy is destroyed only once the guest is seen to run elsewhere. A guest that is lost with no definition is named at once.

## Cost

A copy keeps its memory until its guest has been restarted.
