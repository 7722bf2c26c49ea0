# T41. A plain `virsh blockcopy` overwrites another guest's image that it reaches by another path

- **Status:** open
- **Rank:** 1
- **Test:** `test_a_plain_block_copy_does_not_overwrite_an_image_in_use` in `tests/libvirt/unguarded_stories.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** Without `--transient-job` or `--xml`, `virsh blockcopy` takes only the lease of its target's path, unless that is in `/dev` or beside the guest's images. So it can overwrite an image that another guest writes by another path. Always give `--transient-job`.

## How it showed

A guest on beta wrote an image. On alpha, `blockcopy --reuse-external --raw` to a link to it succeeded, and the two hosts wrote in turns. The same command with `--transient-job` was refused.

## Cause

virsh makes a plain copy with `virDomainBlockRebase`, and [V20](V20.md)'s library stands only in front of `virDomainBlockCopy`. The driver passes only the MD5 of the path, and `search_for_image` does not find it. So no identity lease is taken.

## Attempts

None. The library could treat `virDomainBlockRebase` with `VIR_DOMAIN_BLOCK_REBASE_COPY` as a plug of its path.

## Cost

None so far.
