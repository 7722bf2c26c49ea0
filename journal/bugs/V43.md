# V43. An unplug releases the base that a plug is about to read

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_unplug_leaves_the_share_of_a_base_that_a_plug_counts_on` in `tests/test_libvirt_lifetimes.py`
- **Found by:** a hint from testing

## How it showed

One disk was unplugged while another with the same base was being plugged in. A writer could then start on the base. The test failed without the fix. It has libvirtd's files made up, and no hook, which would have tried to take the share again soon after.

## Cause

The guard of the plug saw that the guest had the share, and then waited for libvirtd, which was busy with the unplug. The unplug saw no use of the base.

## Fix

The guard first notes the images that the guest is about to read, and a release leaves their leases. A lock on the note makes the guard wait for a release that is under way. The guard gives the shares up if the plug fails.

## Cost

A plug can wait for the drain of an unplug, about 2 s.
