# R423. A revert lets its guest's leases go between the old QEMU and the new

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_revert_keeps_the_leases_between_its_two_qemus` in `tests/test_libvirt_writes.py`
- **Found by:** a reader who compared the journal and the manual with the ledger, as part of [K115](K115.md)
- **Known issue:** `virsh snapshot-revert` fails and leaves its guest shut off if a lease is taken or the host cordoned just then, or if a program on that host shares an image that the guest must then write. Revert again once the lease is free.

## How it showed

By reading, and then in its test.

## Cause

libvirt kills one QEMU and starts another. A lease ends with its process, and the second asks as any start does. Status shows a host's readers as one, so only other guests among them can be found.

## Fix

K115's fix checks all that can be seen beforehand, which leaves this. The guard cannot hold the leases itself, as the new QEMU would then be refused.
Left to try: offer the old QEMU's leases, and have the new one present them. An offer now closes 2 s after its process ends, and the reverting of large images can take longer.

## Cost

None yet.
