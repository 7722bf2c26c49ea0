# K115. A revert can fail after its guest has been killed, and two other late refusals

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_is_one_to_a_base_that_another_guest_reads`, `test_or_another_host_unless_the_base_gets_a_new_overlay`, `test_a_tpm_is_set_up_under_its_guests_lease_throughout` in `tests/test_libvirt_writes.py`; `test_a_libvirtd_that_lacks_the_preloaded_library_waits_for_the_mark`, `test_an_unguarded_libvirtd_waits_for_as_long_as_the_disks_stall` in `tests/test_libvirt_definitions.py`
- **Found by:** a reader who compared the journal and the manual with the ledger

## How it showed

[T260](T260.md), [K5](K5.md) and [Z4](Z4.md) each admit a case.

## Cause

1. The hook marked the definitions of an unguarded libvirtd in the background, so a command could come first.
2. A revert's check asked only for shares, and so missed the other readers of an image that the new QEMU must write.
3. The TPM's lease was asked for twice, and `swtpm_setup` waits for ever if it is refused the second time. For a new TPM, the first request took no lease at all.

## Fix

1. libvirtd waits for the mark, for as long as the daemon tries to write it.
2. The revert is refused if another host or guest shares such an image. A disk with an external snapshot gets a new overlay, so its base may be shared.
3. `swtpm_setup` inherits the first permit, so the lease stays held until it ends.

A revert's leases are still only checked, and not kept: see [R423](R423.md).

## Cost

An unguarded libvirtd takes one more write to find each guest again, and does not start while the disks are away. A revert reads the status of each lease that its guest does not yet hold alone.
