# K408. Every plain maintenance clears `--allow-no-wwid`

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_maintenance_keeps_what_was_said_of_wwids` in `tests/test_restored_backups.py`
- **Found by:** a tester of the operator's tools, who wrote none of the code

## How it showed

After `tenure maintain` with no option, the header no longer allowed disks without a WWID. Hosts with a real watchdog refuse those.

## Cause

CLI11 took the `std::optional<bool>` for a count, and set it to 0 before parsing.

## Fix

The flag sets it in a callback. No other flag is bound to an optional.

## Cost

None.
