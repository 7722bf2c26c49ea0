# V17. A ninth lease can be plugged in, and the guest then never resumes

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_ninth_lease_cannot_be_plugged_in` in `tests/test_libvirt_guards.py`; `test_a_guest_resumes_after_every_plug_that_was_accepted` in `tests/libvirt/plug_stories.py`
- **Found by:** the history does not say

## How it showed

After eight plugs, a resume failed with "Too many resources". The reproducer and the quick test failed without the fix.

## Cause

libvirt's driver counts only the one lease at a plug.

## Fix

The library counts them all, and refuses the ninth.

## Cost

A block copy's target looks like a plug, so a guest with eight is refused that too.
