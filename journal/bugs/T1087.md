# T1087. A revert ends the lease of a guest that runs under `tenure run`

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_and_its_next_qemu_after_a_revert` in `tests/test_started_guests.py`
- **Found by:** a tester of the connectors, who wrote none of the code

## How it showed

`virsh snapshot-revert` replaced the QEMU of a guest that `tenure run` had started. The run exited, and another host got the lease while the guest wrote on.

## Cause

The run followed one process, and not its guest.

## Fix

When that process ends, it looks for another of the same guest, and asks libvirtd whether one is on its way, as for [T1082](T1082.md).

## Cost

Such a lease outlasts its QEMU until libvirtd has seen that end, so also while libvirtd hangs.
