# R404. A host whose area is full of long names cannot run an operator's commands

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_full_host_can_set_one` in `tests/test_cordons.py`
- **Found by:** the fix of [T607](T607.md)
- **Known issue:** A host that has no room for another lease, as their names are long, may also refuse `tenure cordon`, `disk repair` and `disk gone`. Run them on another host.

## How it showed

With 4,096 names of 94 bytes, `tenure cordon` exits with 69.

## Cause

The command's own lease needs room in the area.

## Fix

Not built. Room could be kept for it, but the area has exactly what the manual promises to clients, so that needs a lower limit or a new format.

## Cost

None yet.
