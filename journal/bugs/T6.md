# T6. A block commit rewrites a base on the network while another guest runs on it

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_commit_is_refused_while_another_guest_reads_a_base_on_the_network` in `tests/libvirt/snapshot_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

Two guests had overlays on one NBD base. `virsh blockcommit` of one succeeded, and changed the base under the other. The doctor named nothing.

## Cause

The driver passes no resource for a network image, so there was no share to exchange. The doctor took a share for the writer's lease.

## Fix

The driver's calls are the same as for a plug, so the library asks libvirtd for the name of its thread's job (`virThreadJobGet`). In a commit it makes exclusive the share of every backing file that the driver cannot name. A share no longer counts for a writer. The test is the story that found it, which failed 2 of 2 times before.

## Cost

A commit is refused while another guest reads any of those backing files, even one that it would not write. They stay exclusive until QEMU exits. The function is private to libvirt: one that lacks it is not guarded.
