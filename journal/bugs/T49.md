# T49. A late or repeated hook notes a save on images that have changed

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_libvirtd_that_died_in_a_save_does_not_note_it_again`, `test_a_late_hook_changes_nothing_for_a_save` in `tests/libvirt/save_race_stories.py`; `test_a_save_is_not_noted_once_another_host_has_had_the_lease`, `test_a_guest_that_lacks_a_lease_is_not_saved` in `tests/test_libvirt_images.py`
- **Found by:** tests of the clients and connectors

## How it showed

libvirtd died at the end of a managed save, or a site's hook was slow, and the guest ran elsewhere meanwhile. `virsh start` then restored it. Both stories failed without the fix, the second also for a guest that had never run.

## Cause

The `stopped` hook made the note, and took the leases afresh if their offers had closed or had never been made. But only a presented offer shows that nobody came between.

## Fix

No lease is taken afresh for a note. That alone would lose the memory of every save behind a slow hook, so the note is no longer a hook's work. The guard that stands in front of each save call (`guard/saves.cc`) makes it:

1. Before the call it lists QEMU's leases, and refuses the save if one is lacking. It offers those of a paused guest that has made no offer, and takes them back if the save fails.
2. It presents the offers as QEMU ends, whatever libvirtd or its hooks then do.
3. It notes the images with the exact date of its own call's file, if the call has written that file.

The `stopped` hook only waits for the guard, so that the volumes stay active.

## Cost

A guest that lacks a lease or is migrating cannot be saved. A guard that is held up for over 2 s as QEMU ends leaves no note, and the restore then needs the operator's word.
