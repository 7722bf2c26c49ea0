# R445. A revert lets its guest's leases go if the daemon restarts, or if the disks have no wills

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_revert_keeps_its_leases_across_a_restart_of_the_daemon`, `test_it_needs_no_wills` in `tests/test_libvirt_reservations.py`
- **Found by:** a reader who compared the journal with the ledger

## How it showed

By reading what [R423](R423.md) left, and then in its test, which restarts the daemon.

## Cause

`Reservations` lives only in the daemon's memory, so the next daemon releases what was kept. It keeps grants as rescues are kept, which takes wills.

## Fix

Reservations are in the notebook. A new daemon keeps their grants while the guard runs, and takes back an offer that the last had opened for one. Such a grant passes on, or is released, without the wills.

## Cost

It widened [T1162](T1162.md), and leaves [T1163](T1163.md).
