# J8. Hosts do not put back a protective MBR that `wipefs` has erased

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_signature_that_is_wiped_comes_back` in `tests/test_new_disks.py`
- **Found by:** tests of K7's fix

## How it showed

After `wipefs --all --force` on a disk in use, the hosts ran on, and `blkid` went on showing nothing. With 4,096-byte sectors, `tenure maintain` then refused the disk as holding other data.

## Cause

`wipefs` changes two bytes. The signpost's second copy is intact, so hosts see nothing to mend.

## Fix

A host rewrites the signpost whenever either copy differs from what it should be.

## Cost

None.
