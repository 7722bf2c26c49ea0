# V14. A guest with ', & or < in its name is not seen

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_guest_is_seen_whatever_its_name` in `tests/test_libvirt_guards.py`; `test_a_guest_starts_and_is_seen_whatever_its_name` in `tests/libvirt/start_stories.py`
- **Found by:** the history does not say

## How it showed

Such a guest could not start under the lock manager. Without it, the doctor, `tenure adopt` and `tenure run` missed the guest. The reproducers and the quick test failed without the fix.

## Cause

libvirt escapes the name of the PID file as XML, but not that of the status.

## Fix

The five entities are undone when PID files are listed, and made when one is named.

## Cost

None.
