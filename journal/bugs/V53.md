# V53. A guest with a `<shareable/>` LUN and a part of it is refused with no cause

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guest_with_a_shareable_whole_and_a_part_is_told_so` in `tests/test_libvirt_shareable_disks.py`
- **Found by:** a review of the driver

## How it showed

Its start failed with a lease's name and "it is held shared".

## Cause

It holds the marks of both kinds, and each must be free for the other.

## Fix

The refusal names the cause and the remedy. It stays a refusal, since a share of a mark does not show whether another guest has one too.

## Cost

Both disks must be `<shareable/>`, or neither.
