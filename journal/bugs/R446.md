# R446. A guest that is suspended while its image disk is away is restarted if its host dies within 12 s

- **Status:** open
- **Rank:** 3
- **Test:** `test_a_suspend_that_cannot_drain_counts_at_once` in `tests/test_libvirt_reservations.py`
- **Found by:** a reader who compared the journal with the ledger
- **Known issue:** While an image disk cannot drain, `virsh suspend` takes 12 s to count. If the host dies sooner, the guest is listed as lost and may be booted elsewhere. Suspend it again there.

## How it showed

By reading what [T894](T894.md) left, and then in its test.

## Cause

Only an open offer takes a paused guest off the list. The hook's watcher gives it 12 s to open before it withdraws the definition.

## Left to try

No fix has been tried. Withdraw the definition within the call that suspends the guest, where a pause for an I/O error cannot be mistaken for it.
