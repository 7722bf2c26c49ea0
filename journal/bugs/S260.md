# S260. A named mount of an inner folder is not always caught

- **Status:** no fix possible
- **Rank:** 2
- **Test:** `test_or_it_is_moved_into_that_folder_under_its_holder`, `test_even_if_each_host_reaches_the_image_by_a_link_of_its_own`, `test_an_images_folder_that_cannot_carry_the_name_is_refused` in `tests/test_carried_names.py`
- **Found by:** the work on [S310](S310.md)
- **Known issue:** Two hosts can hold one file on storage that shows no identity, if one mounts only a folder inside what the other mounts, and the file is moved into that folder while it is held. Mount such storage at the same top on every host.

## How it showed

It is the rest of S310. Two hosts held one file by hard links in two folders. By reading, so could they if root could not write to the image's folder.

## Cause

No folder on both hosts' paths carries a name, and a request went on if it could not write one.

## Fix

Both set-ups are refused, with their remedies.

- The image's own folder must carry the name. The reload from 0.4.1 checks the folder of each file that is open on its host, so that no running guest is stranded at its next failover.
- A file with several hard links is refused if the hosts have several names, or if its mount lies inside its named folder. Otherwise every link has the same lease, so a backup that makes links strands no guest.

## Two runs that no host can tell apart

Alpha calls its mount `gold`, and holds `gold/disk`, whose inode is 12. Beta calls its mount `silver`, which is empty. A third machine puts a file there, with one link and inode 12, and beta asks for it at once.

In the first run `silver` is `gold/vms`, and that machine has moved alpha's file, so beta must be refused. In the second `silver` is other storage, and the file is new, so beta must be granted it.
Beta sees the same folder, the same file and the same lock disks in both. A mount does not show what lies above its top, and alpha has yet to look at its file again.

The same holds for a second link on a file system that reports only one.

Somebody who did not write this has checked it. As it stands, alpha could tell the runs apart if beta waited for it to look, as its file has gone in only one.
So let alpha's mount hang in both, with a write on its way. Beta's wait would then never end in the second run, where its storage is healthy. With that, the pair holds.
