# V32. A program that libvirtd started goes on writing after its lease has gone

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_image_stays_leased_for_a_helper_that_outlives_libvirtd` in `tests/test_libvirt_lifetimes.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

With a stand-in for `scrub` still running after libvirtd's end, a guest started on the volume. The test failed without the fix. It was not tried with the real `scrub`.

## Cause

The guard held the leases, and ended with libvirtd. libvirtd's children, such as `scrub`, `mkfs` and the I/O helper of a save, do not.

## Fix

A guard that finds libvirtd gone waits for the processes that have joined libvirtd's process group since the call began. It lists them once, so that it does not wait for a libvirtd that a script starts again. A program that one of them starts later and leaves running is not awaited.

## Cost

Each guarded call lists `/proc` once. After a crash of libvirtd, an image may stay leased until another call's program has ended too.
