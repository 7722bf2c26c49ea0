# D46. A process cannot present its only lease once it has released it

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_process_may_present_its_only_lease_once_it_has_released_it` in `tests/test_libvirt_library.py`
- **Found by:** tests of the clients

## How it showed

A proxy released a process's only lease, and presented its generation. That was refused as outdated, though nobody had had the lease.
So it was after a restart, however many leases the process had.

## Cause

What a process had released was forgotten with its last lease, and was not in the notebook.

## Fix

It is kept until the process exits, in a new kind of note.

## Cost

The daemon follows such a process until it exits. Older daemons ignore the notes.
