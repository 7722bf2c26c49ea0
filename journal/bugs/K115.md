# K115. A revert can fail after its guest has been killed, and two other late refusals

- **Status:** open
- **Rank:** 3
- **Test:** `test_so_is_one_to_a_base_that_another_guest_reads` in `tests/test_libvirt_writes.py`; `test_a_libvirtd_that_lacks_the_preloaded_library_waits_for_the_mark` in `tests/test_libvirt_definitions.py`
- **Found by:** a reader who compared the journal and the manual with the ledger
- **Known issue:** `virsh snapshot-revert` can leave a guest shut off, if another guest reads an image that it must then write, or a lease is taken or the host cordoned just then. Stop that other guest, and revert again. Of two starts of one guest at once, one can hang in `swtpm_setup`: kill that. If libvirtd restarts without the preloaded library while the disks are away for over 30 s, change no guest's disks until they are back.

## How it showed

[T260](T260.md), [K5](K5.md) and [Z4](Z4.md) each admit a case.

## Cause

1. The hook marked the definitions of an unguarded libvirtd in the background, so a command could come first.
2. A revert's leases are checked, but not kept, between the old QEMU and the new. Nothing shows the other readers of a base that this guest reads too.
3. The TPM's lease is asked for twice, and `swtpm_setup` waits for ever if it is refused the second time.

## Fix

The first is fixed: libvirtd waits for the mark, unless the daemon has not confirmed it after 30 s. For the others, one process would have to keep the leases from the check until QEMU has them. That has not been built.

## Cost

An unguarded libvirtd takes one more write to find each guest again.
