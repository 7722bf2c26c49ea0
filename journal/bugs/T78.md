# T78. A reload back to release 0.2.0 leaves a daemon that turns every client away

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_restart_that_would_not_resume_is_refused` in `tests/test_restart.py`
- **Found by:** tests of the fixes

## How it showed

The reload passed its vetting. The older daemon then refused `status`, `restart` and releases with "a client may not send descriptors".

## Cause

By reading, it inherits sockets that now carry their senders' credentials, and takes those for descriptors. The vetting asked only whether it could read the notebook.

## Fix

The vetting refuses a program that answers as 0.2 does, without saying which settings it judged.

The test fails with the fix undone, which is the mutation `restart-refuses-release-0-2`.

## Cost

A host can go back to 0.2.0 only by leaving the cluster first.
