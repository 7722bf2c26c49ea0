# T28. A network disk that is plugged in again during a pause stops every resume

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_disk_that_is_plugged_in_again_in_a_pause_needs_no_offer` in `tests/test_libvirt_changes.py`; `test_a_guest_resumes_after_a_network_disk_is_plugged_in_again_in_its_pause` in `tests/libvirt/plug_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

After a suspend, a detach and an attach, the resume was told that the lease had moved on. The quick test failed without the fix.

## Cause

libvirt presents the generations of the pause, and the unplug had released that one.

## Fix

The daemon remembers the last grant of each lease that the process itself has released, and takes the lease afresh if that is presented. An offer that somebody else took stays refused. The plug also takes the lease before any resume: see [V21](V21.md).

## Cost

None. A restarted daemon forgets those grants. If that comes between the unplug and the plug, the plug still takes the lease, unless libvirtd lacks the preloaded library.
