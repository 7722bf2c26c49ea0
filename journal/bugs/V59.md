# V59. A guest that arrived paused dies if it migrates on before it has its leases

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_paused_guest_leaves_only_with_offers_of_its_own` in `tests/test_libvirt_devices.py`; `test_so_does_one_whose_leases_have_yet_to_follow` in `tests/libvirt/migration_stories.py`
- **Found by:** tests of clients

## How it showed

A guest was migrated with `--suspend`, and at once migrated again. Its QEMU aborted, and no host had the guest. All four cases of the story lost it without the fix.

## Cause

QEMU 7.2 aborts if it is sent on before it has run. The destination's hook refused that only once the leases had a later generation than the state's. Until the first source has drained, or if the hook was late, they do not.

## Fix

The source refuses too, if the guest is paused and lacks a lease that its state names. Only the source can tell.

## Cost

Each migration runs the guard once more. A paused guest cannot leave a host whose `tenured` is down. Clients so old that they migrate with no parameters have only the destination's check.
