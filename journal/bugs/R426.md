# R426. Free huge pages count as room for a guest without libvirt that uses none

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_but_not_for_a_guest_that_used_none` in `tests/test_ha_room.py`
- **Found by:** a second reader of [K364](K364.md)'s fix

## How it showed

By reading, and then in its test.

## Cause

Only its start command knows whether such a guest uses huge pages.

## Fix

Both guesses had been built, and each was wrong for some guests. So `tenure-ha` now looks at its own host's guests. If one has mapped its memory and has no huge page, that goes among its facts, and no host starts it that lacks ordinary memory for it.
An option of `tenure run` would have left the default wrong.

## Cost

A few reads in `/proc` for each such guest, every 10 s. One that the service has not seen running is still taken to use huge pages.
