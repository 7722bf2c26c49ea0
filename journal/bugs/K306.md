# K306. A user's long image locations take 850 MiB of the daemon's memory

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_long_fields_are_not_kept` in `tests/test_user_limits.py`
- **Found by:** a tester who followed other testers' leads, and wrote none of the code

## How it showed

220 waiting acquires each had a location of 2 MB, of which the daemon kept two copies.

## Cause

A location was neither checked nor charged. Nor were a presenter's value, the names of a status or of a list, or the lists in a release, until later or at all.

## Fix

Each is checked as it enters, and a location may take 32 KiB. What an open acquire, status or list keeps counts against its user's bytes. A user's release with over 256 devices counts as having written anywhere.

## Cost

None.
