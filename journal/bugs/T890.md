# T890. A lost guest that gets a snapshot while it is shut off comes back on the snapshot's base

- **Status:** fixed
- **Rank:** 2
- **Test:** `test_a_lost_guests_snapshots_stay_as_they_are` in `tests/test_rescues.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

`tenure-ha` started it from its old definition, and it overwrote the base.

## Cause

Only a guest that runs has its definition marked, and nothing asked whether one that is shut off is lost.

## Fix

Making, deleting or reverting to a snapshot is refused for a guest that would be restarted.

## Cost

Each of those reads the list twice, and fails if the disks cannot give it.
