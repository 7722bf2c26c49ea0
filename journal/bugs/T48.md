# T48. A second restore runs stale memory with no check

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_restore_that_follows_hard_on_a_refused_one_is_checked_too`, `test_the_operators_word_lapses_at_a_boot` in `tests/libvirt/save_race_stories.py`; `test_a_restore_whose_file_was_not_found_is_stopped_before_it_runs` in `tests/test_libvirt_images.py`
- **Found by:** tests of the clients and connectors

## How it showed

A guest was saved, and ran elsewhere. A `virsh restore` was refused, and a second one, made during the first, succeeded. The tests failed without the fix.

## Cause

The `restore` hook armed the check by a file for each guest name, and a launch with no such file counted as a boot. libvirt runs that hook before it locks the guest, so the first call removed the second's file.

## Fix

The `restore` hook and its file are gone. The process that is about to become QEMU looks among its own descriptors, which are this launch's alone, for a save or a pipe from the helpers that read one. It checks that file, and records its process ID as vetted.

That search can miss, so it does not have the last word. The `started` hook runs before the CPUs do, and stops a QEMU that has `-incoming` and is neither vetted nor migrating.

Every launch uses up the operator's `.trusted` file. Before, it outlived a fresh boot, and let a later restore through.

A revert to an internal snapshot needs no check: QEMU takes the disks back together with the memory, under the leases.

## Cost

Each start reads one link for each process in `/proc`.
