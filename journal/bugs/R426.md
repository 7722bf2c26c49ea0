# R426. Free huge pages count as room for a guest without libvirt that uses none

- **Status:** open
- **Rank:** 3
- **Test:** `test_but_not_for_a_guest_that_used_none` in `tests/test_ha_room.py`
- **Found by:** a second reader of [K364](K364.md)'s fix
- **Known issue:** On a host with free huge pages, `tenure-ha` can start a guest without libvirt that uses none, and does not fit beside them. Set `memory` under `[ha]` there.

## How it showed

By reading, and then in its test.

## Cause

Only its start command knows whether such a guest uses huge pages.

## Fix

Both guesses have been built. 0.4.0 took it to use none, so one that did never came back, which is K364. Left to try is a new fact in a definition, which `tenure run` would have to be told.

## Cost

None yet.
