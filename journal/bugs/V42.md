# V42. An outdated definition lets a volume command overwrite another guest's image

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_an_old_definition_does_not_vouch_for_a_volume_that_is_reused` in `tests/test_libvirt_overwrites.py`; `test_an_old_definition_lets_no_command_overwrite_an_image_with_no_identity` in `tests/libvirt/offline_stories.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

As [T76](T76.md), but the first guest was still defined. The first test failed without the fix.

## Cause

The new guest holds nothing that is named by the image, so a command could only take the `<lease>`s of the guests that its host knew.

## Fix

Without automatic leases, such a command refuses a shared image that has no identity, whatever this host has defined. The refusal names automatic leases as the remedy.

## Cost

With only `<lease>`s, an image on FUSE or on a device with no WWID cannot be wiped, uploaded, resized or deleted through libvirt, nor have a snapshot made, reverted or deleted while its guest is shut off.

## A second reading of the tests

The fix left two stories in `offline_stories.py` to run only with automatic leases, as their other halves needed commands that it refuses. The two that replaced them were less strict. With only `<lease>`s, nothing tried `snapshot-revert` or `snapshot-delete`, and `vol-wipe` was the only command seen to be refused for a lease, or to succeed afterwards.

A review restored those checks: `test_a_snapshot_command_leaves_alone_one_with_no_identity` and `test_nor_a_lun_until_its_guest_has_stopped` have all three snapshot commands, and `test_a_lun_is_rewritten_only_once_its_guest_has_stopped` has every volume command. Each checks that the host wrote nothing. They passed with no change to the product.
