# S260. A named mount of an inner folder is not always caught

- **Status:** open
- **Rank:** 2
- **Test:** `test_even_if_each_host_reaches_the_image_by_a_link_of_its_own` in `tests/test_carried_names.py`
- **Found by:** the work on [S310](S310.md)
- **Known issue:** Two hosts can hold one file on storage that shows no identity, if one mounts only a folder inside what the other mounts, and root cannot write to the image's folder or the image has hard links in two folders. Mount such storage at the same top on every host.

## How it showed

It is the rest of S310. The test has the hard links. The folder that root cannot write is by reading.

## Cause

No folder on both hosts' paths carries a name, and a request goes on if it cannot write one.

## Left to try

Refusing that request would close the first case. But the reload cannot check every folder first, so a running guest could be stranded at its next failover. The reload could check the folders of the images that its host holds.
