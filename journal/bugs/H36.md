# H36. Blind joiners crowd out a daemon of 0.2.0 that needs the slow array

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_every_program_says_what_to_run_and_writes_nothing` in `tests/test_upgrade.py`
- **Found by:** a review of T93's fix

## How it showed

In the simulator, a host whose pulses do not say which disks it uses, as those of 0.2.0 do not, has lost its path to B. A serves 0.7 MiB/s, and 199 hosts boot. The host is reset.

## Cause

[T93](T93.md)'s fix lets a blind joiner pass a slow disk's window if every running host has a majority without that disk. Such a host was taken to use every disk.

## Fix

It is taken to use those that acknowledged its last pulse, which 0.2.0 does say.

## Cost

Beside such a host, joiners keep to the window, as they do beside one of this release.

## Since

It needed a peer of 0.2.0, and no such host can use [disk format 3](../disk-format-3.md). So the fix and its story are gone.
