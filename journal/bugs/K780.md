# K780. Two drains overfill a host with guests that have no definition

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_so_does_a_guest_with_no_definition` in `tests/libvirt/drain_stories.py`
- **Found by:** a tester of 0.5.0

## How it showed

Two hosts each drained a guest with `restart="no"`. The third had room for one, and got both.

## Cause

No will has the size of such a guest, so only the drain that had moved it counted it.

## Fix

Before each migration, a drain reads the XML of each guest that the destination's libvirtd has and its will does not count.

## Cost

One call for each such guest. `--dry-run` asks no libvirtd, and so does not count them.
