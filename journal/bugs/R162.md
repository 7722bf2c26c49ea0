# R162. A guest that has shut down is restarted if its script left its own mount

- **Status:** open
- **Rank:** 3
- **Test:** `test_but_not_one_that_the_script_of_an_ended_guest_has_left` in `tests/test_unreported_ends.py`
- **Found by:** the work on [T965](T965.md)
- **Known issue:** If a script under `tenure run` succeeds and leaves a file system that it mounted, its lease is lost with its host, even if the script's guest has shut down. Under `tenure-ha`, such a script counts as ended, even if the mount is its guest. Have the first unmount, and the second end with `exec mount`.

## How it showed

It is the rest of T965 and [T882](T882.md). A script mounted a volume, ran a guest to its end and exited with 0. Its host died, and the guest was listed, as in 0.4.0.

## Cause

Nothing tells that script from one whose mount is the guest.

## Fix

Reporting an end after every script was T882's fix, and caused T965, which left a volume unmounted for good. An option could say which is meant. None was built.

## Cost

None.
