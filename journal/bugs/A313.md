# A313. A drain to a host of 0.5.0 leaves the guest down if that libvirtd crashes at the switch

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_destination_that_gives_no_mark_does_not_lose_it` in `tests/test_libvirt_marks.py`
- **Found by:** a tester of the fix of [K732](K732.md)
- **Known issue:** While a destination runs 0.5.0, a guest that a crash of its libvirtd ends at the switch of a drain is not restarted. The drain keeps its paused copy, and names it.

## How it showed

The source had been upgraded, and the destination had not. Its libvirtd was killed once it had the leases. The drain kept the paused copy and named it, and the guest was in no list.

## Cause

Only the destination can prove that the guest has not run and been stopped on purpose, and 0.5.0 keeps no such proof.

## What was weighed

To boot with no proof is [K731](K731.md). To refuse such destinations would keep the first upgraded host from being drained. It ends with the upgrade.
