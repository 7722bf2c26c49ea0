# V8. A volume of an iscsi-direct pool runs with no lease

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_volume_that_qemu_reaches_by_iscsi_is_a_network_disk` in `tests/test_libvirt_guards.py`; `test_a_volume_of_an_iscsi_direct_pool_does_not_run_twice` in `tests/libvirt/iscsi_stories.py`
- **Found by:** the history does not say

## How it showed

With automatic leases, two hosts each started such a guest. The reproducer and the quick test failed without the fix.

## Cause

Every volume counted as local, so libvirt was trusted to lease it. libvirt turns this one into a network disk.

## Fix

A volume of such a pool, or with `mode='direct'`, is a network disk. It needs a `<lease>`, and has the identity of its target and LUN.

## Cost

Such a guest needs a `<lease>`.
