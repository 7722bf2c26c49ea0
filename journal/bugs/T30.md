# T30. A commit moves a guest's writes to an array that nothing drains

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_commit_does_not_move_a_guests_writes_to_an_array_that_nothing_drains` in `tests/test_libvirt_changes.py`; `test_a_commit_is_refused_if_no_takeover_would_drain_its_base` in `tests/libvirt/snapshot_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

A start on a base was refused, as its server had none of Tenure's disks. `blockcommit --active --pivot` to it succeeded. The quick test failed without the fix.

## Cause

[V12](V12.md)'s check passed over each image that the status already listed, even as only read.

## Fix

An image that the guest has only read is checked when it is asked for as a writer. So are the bases on the network, whose exclusive leases now name the disks that a writer's would.

## Cost

A commit is refused if any of the guest's backing files on the network is on an unknown array, even one that it would not write.
