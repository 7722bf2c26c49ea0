# T31. With 4,096-byte sectors, a repair overwrites a file system

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_superblock_is_seen_wherever_it_lies_in_a_slot` in `tests/test_reused_luns.py`
- **Found by:** tests of disks and the platform

## How it showed

[U1](U1.md)'s steps on a cluster with `--sector-size 4096`: `disk repair` adopted a LUN that had ext4 or a swap area on it.

## Cause

A wide slot with other data at its front read as the bytes that stand for an unreadable sector, or as our sector if its end was spared. The check skipped both.
It also skipped both copies of the signpost if either was ours.

## Fix

A slot with anything else at its front reads as other data. Each copy of the signpost is judged by itself. The test failed without the fix.

## Cost

Damage to the padding of a wide slot now counts as a bad sector. `maintain` refuses a disk with one bad copy of the signpost, which a running host would have mended.
