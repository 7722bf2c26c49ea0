# R446. A guest that is suspended while its image disk is away is restarted if its host dies within 12 s

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_suspend_that_cannot_drain_counts_at_once`, `test_and_its_resume_brings_the_definition_back` in `tests/test_libvirt_reservations.py`; `test_a_suspend_counts_once_it_has_returned` in `tests/libvirt/comeback_stories.py`
- **Found by:** a reader who compared the journal with the ledger

## How it showed

By reading what [T894](T894.md) left, and then in its test.

## Cause

Only an open offer takes a paused guest off the list. The hook's watcher gives it 12 s to open before it withdraws the definition. Even on a sound array, the guest was listed for 2 s after `virsh suspend`.

## Fix

The call that suspends a guest returns only once its offer has opened. If that takes over 3 s, the call withdraws the definition, which is published again when the offer opens or the guest resumes.
To withdraw it at once would be quicker, but would leave every guest with no definition for a moment after a brief pause.

## Cost

`virsh suspend` returns about 2 s after the guest has stopped. A resume already waited for the same drain.
