# T888. A guest that is reverted to a paused state stays marked as changing

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_the_mark_of_a_revert_goes_though_the_guest_stays_paused` in `tests/test_libvirt_definitions.py`
- **Found by:** a tester of guests, who wrote none of the code

## How it showed

After its host died, `tenure lost` said that its definition was being changed.

## Cause

A guest that has not run is not published, so nothing replaced the mark.

## Fix

The mark is withdrawn. The guest then has no definition until it runs, like any that starts paused.

## Cost

None.
