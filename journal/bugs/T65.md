# T65. A stale save is restored between an upgrade and the restart of libvirtd

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_restore_that_the_library_has_not_checked_is_stopped` in `tests/test_libvirt_images.py`
- **Found by:** tests of the operator's tools

## How it showed

After `apt install`, libvirtd ran the new hook with the library of 0.2.0, and restored a managed save on a changed image. In that time a guest with automatic leases that arrived paused could not resume either. And a save of 0.2.0 was refused after the upgrade, of which the changelog said nothing.

## Cause

The new hook left the comparison to the library, and nothing failed if it was not made. The package did not restart libvirtd.

## Fix

The hook stops a restore that the library has not vetted ([T48](T48.md)), and says to restart libvirtd. An upgrade of the package now does that restart, so the two releases no longer stay mixed. No test runs that script under systemd.

A save of 0.2.0 stays refused. Its note was made with no lease held, and covers only the start of a block device ([V5](V5.md)). The manual and the changelog now say so.

The test fails with the fix undone, which is the mutation `libvirt-an-old-library-restores-nothing`.

## Cost

An upgrade interrupts libvirtd's jobs. Guests that 0.2.0 saved must be restored before it, or on the operator's word.
