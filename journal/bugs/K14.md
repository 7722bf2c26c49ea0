# K14. A killed QEMU is logged like one that powered off, and a refusal begins with a false reason

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_the_log_says_how_a_guest_ended`, `test_a_refused_start_begins_with_its_reason` in `tests/test_libvirt_own_lease.py`
- **Found by:** tests of libvirt

## How it showed

After `kill -9` of a QEMU, the daemon logged its leases as `released`. A start that Tenure refused began "Failed to open socket to sanlock daemon".

## Cause

The daemon is not QEMU's parent, and never asked how it had ended. A start's leases are taken in `sanlock_register`, for whose failure libvirt's driver has only that sentence.

## Fix

The daemon reads the exit status from `/proc`, or from the pidfd once the process is reaped. It logs the signal, and the leases as `abandoned`. The hook logs libvirt's own reason for each end.
libvirt's child prints a refusal and exits, as the driver would have had it do.

## Cost

Before Linux 6.15 a pidfd has no status, and init usually reaps QEMU first. The daemon then still says `released`, and only the hook's line tells.
