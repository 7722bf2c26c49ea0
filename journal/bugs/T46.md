# T46. A network disk stays leased after a block copy to it is aborted

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_network_disk_is_free_once_a_copy_to_it_is_aborted` in `tests/libvirt/unguarded_stories.py`
- **Found by:** a tester of the fixes for libvirt
- **Known issue:** After a block copy to a network disk is aborted, the guest keeps that disk's lease, and no other can use the disk. Stop or migrate the guest.

## How it showed

After `blockcopy --xml` to an NBD disk and `blockjob --abort`, a guest on another host could not start on that disk. A local target was free after the same steps.

## Cause

Since [V21](V21.md), the library takes the target's lease for the guest. It gives up only what the status lacks as that call returns. The driver names no network disk at the abort, and the hook releases only those that were the guest's disks or backing files.

## Attempts

None. The library could also stand in front of `virDomainBlockJobAbort`, though a copy can fail by itself too.

## Cost

None so far.
