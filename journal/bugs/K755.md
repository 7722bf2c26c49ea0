# K755. `disk replace` takes another place's address, and then no daemon can start

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_replacement_is_refused_the_address_of_another_place`, `test_a_daemon_starts_though_its_note_has_one_address_twice` in `tests/test_replace.py`
- **Found by:** a tester of 0.5.0, on real processes

## How it showed

Disk 1 had come back blank, and the operator typed `replace 2` with its address. Each host noted that address twice, and refused its own note at the next start.

## Cause

Nothing compared the new address with the other places'.

## Fix

The command refuses another place's address or WWID. A note can still have an address twice, as when a retired LUN is used for another place. So a daemon resumes with such a note, and boots with it if the disks say that the other place has moved.
