# T18. A destination whose QEMU has died still takes the offer

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_source_resumes_if_the_destination_dies_as_it_drains` in `tests/libvirt/switch_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

The destination's QEMU was killed while the source drained. Its daemon took the offer afterwards, and the source could not resume.

## Cause

The end of a process did not cancel the generations that it was presenting. [V2](V2.md) made that time 2 s or more.

## Fix

It cancels them.

## Cost

None.
