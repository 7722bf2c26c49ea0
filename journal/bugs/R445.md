# R445. A revert lets its guest's leases go if the daemon restarts, or if the disks have no wills

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_revert_keeps_its_leases_across_a_restart_of_the_daemon` in `tests/test_libvirt_reservations.py`
- **Found by:** a reader who compared the journal with the ledger
- **Known issue:** If `tenured` restarts during a revert, or the disks have no wills, another host can take the guest's leases between its two QEMUs. The revert then fails with the guest shut off. Revert again when they are free.

## How it showed

By reading what [R423](R423.md) left, and then in its test, which restarts the daemon. Disks with no wills have no test: `tenure format` cannot make them.

## Cause

`Reservations` lives only in the daemon's memory, so the next daemon releases what was kept. It keeps grants as rescues are kept, which takes wills.

## Left to try

No fix has been tried. Put reservations in the notebook, as `Rescuers` does, and pass a reserved grant on without the wills.
