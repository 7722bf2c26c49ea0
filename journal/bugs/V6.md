# V6. A running guest's lease can be taken from it

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_running_guest_keeps_its_last_lease` in `tests/test_libvirt_guards.py`; `test_a_running_guest_keeps_its_only_lease`, `test_an_unplug_that_outlasts_the_librarys_wait_does_not_fail` in `tests/libvirt/plug_stories.py`
- **Found by:** the history does not say

## How it showed

`virsh detach-device` took a running guest's only `<lease>`, and a second copy started. An unplug that timed out left the lease in the XML, and the daemon released it later. Both reproducers and the quick test failed without the fix.

## Cause

Only automatic leases were checked at a release. A timeout was reported as a failure, though the release went on.

## Fix

A release is refused if a guest that runs would then have nothing to keep a second copy out. Once the daemon has been reached, only its refusal fails an unplug.

## Cost

An unplug may return before other hosts can take the lease. If the daemon never got the request, the lease stays until QEMU exits.
