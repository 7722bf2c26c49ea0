# N5. A guest's network disk has no identity, and a LUN's is not linked with its parts'

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_network_disk_has_one_writer_whatever_its_key_and_server`, `test_a_network_disk_that_is_unplugged_is_free` in `tests/test_libvirt_guards.py`; `test_a_lun_has_one_writer_or_the_users_of_its_volumes` in `tests/libvirt/image_stories.py`; `test_a_network_disk_is_guarded_from_its_plug_to_its_unplug` in `tests/libvirt/plug_stories.py`; `StorageTest.APartOrAVolumeKnowsEachWholeThatItLiesIn` in `src/images/storage_test.cc`
- **Found by:** the history does not say

## How it showed

Two guests with different keys started on one network disk. A guest started on a whole LUN while others ran on its logical volumes. The first quick test and the story of the LUN failed without the fix.

## Cause

Only paths had identities, and each stood alone.

## Fix

A network disk's identity is its protocol and name, without the server, which may have many names. The user of an image also shares the identity lease of each whole that it lies in, so a writer of the whole is kept out and the users of other parts are not. An iSCSI LUN counts as a part of its name as a network disk.

## Cost

One more lease for each network disk and each iSCSI LUN, and a share for each LUN under a volume. Network disks with one name on two servers count as one image.
