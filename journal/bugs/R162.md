# R162. A guest that has shut down is restarted if its script left its own mount

- **Status:** no fix possible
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

## Why no fix exists

Take one script that mounts a volume, runs a program to its end, and exits with 0. In the first run the program was the guest, and the mount is a leftover. In the second it only prepared the volume, whose mount is the guest. The host then dies.

Every system call and every sector is the same in both. The first must not be listed, and the second must.

## Checked

A language model that wrote neither the code nor the first argument checked it. The two runs differ only in what the script's author meant, so an option would move the choice and leave a default that is wrong for one.
Refusing every script that leaves a mount comes too late, as the mount is there by then. Neither answer gives two writers.

## Cost

None.
