# R940. On long timers, an autostart gives up before a host with no running peer has joined

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_an_autostart_outlasts_a_first_join_on_long_timers` in `tests/test_first_autostart.py`
- **Found by:** a check of the waits after the fix of [S1](S1.md)

It was a regression from S1's fix.

## How it showed

With `--ride-out 150`, the only host leaves and starts again. A guest's start fails after 2 minutes, with 33 s of the host's wait left.
The test passes with the daemon of release 0.4, with `patient` timers, and with `--ride-out 100`.

## Cause

`src/libvirt/patience.cc` waits 90 s for a join and then 30 s more, whatever the timers. That join now takes a fence time.
`src/lvm/group.cc` has a fixed 120 s too, but systemd retries `lvmlocks.service`.

## Fix

The wait for a join is now a fence time and a drain longer, as the daemon reports them.

## Cost

None.
