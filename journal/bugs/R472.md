# R472. A call of libvirt's that writes a file over a guest's image is let in between the two QEMUs of a revert

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_nor_one_that_writes_a_file_over_it`, `test_nor_a_start_whose_console_would_log_to_it` in `tests/test_libvirt_reservations.py`; `test_a_revert_survives_a_fault_between_its_two_qemus` in `tests/libvirt/offline_stories.py`
- **Found by:** a review of the fix of [T960](T960.md)

## How it showed

By reading, and then in its test. The writer has the image's leases, and no QEMU runs meanwhile.

## Cause

The revert's own `qemu-img` asks for the same kind of permit, so every holder of such a permit is invited to the leases that are kept.

## Fix

The holder of a permit now tells the daemon which guest its call works on, or that it works on none. So only the revert's own `qemu-img` is invited. The check of a console's log and the mount of a pool had the same gap, and say the same.

The name is that of the guest whose job the thread began, which a revert and a deletion always do. The stories of snapshots under both releases would fail if it were wrong.

The daemon still invites a request that names nobody, since a libvirtd that has not been restarted since an upgrade sends those for its reverts.

## Cost

None.
