# T46. A network disk stays leased after a block copy to it is aborted

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_network_disk_is_free_once_a_copy_to_it_is_aborted` in `tests/libvirt/overwrite_stories.py`; `test_a_copys_network_disk_is_free_once_no_copy_needs_it` in `tests/test_libvirt_overwrites.py`
- **Found by:** tests of the fixes for libvirt

## How it showed

After `blockcopy --xml` to an NBD disk and `blockjob --abort`, a guest on another host could not start on that disk. A local target was free after the same steps.

## Cause

Since [V21](V21.md), the library takes the target's lease for the guest. It gives up only what the status lacks as that call returns. The driver names no network disk at the abort, and the hook releases only those that were the guest's disks or backing files.

## Fix

The hook releases the lease of every network disk that leaves the status, a copy's target included. A second copy to the same disk could then lose the lease that it had just found held. So the hook and the helper of a call take turns, by a lock for each guest.

## Cost

Plugs, copies and snapshots of one guest wait for each other, as they do in libvirt.
