# T22. A reload makes `leader` and `who_holds` fail with every disk healthy

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_reload_fails_no_question_about_a_lease` in `tests/test_reload_hazards.py`
- **Found by:** tests of the clients and connectors

## How it showed

A client that asked every 5 ms got `kUnavailable` in 12 to 14 of 20 reloads.

## Cause

The successor answered a status at once, while it was still connecting to the disks or comparing them. Only acquires
were given time for that.

## Fix

For the same 3 s after a takeover, a status that fails is read again.

## Cost

If the disks are in trouble just after a restart, a status takes its full 3 s to say so.
