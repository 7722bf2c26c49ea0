# K364. `tenure-ha` sees no room on a host whose memory is in huge pages

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_free_huge_pages_are_room` in `tests/test_ha_room.py`
- **Found by:** a tester who compared the code with Linux, and wrote none of it

## How it showed

A guest of 16 GiB waited for room on a host with 240 GiB of free huge pages.

## Cause

Linux leaves huge pages out of `MemAvailable`.

## Fix

Free huge pages of any size count as room, and guests may fill their whole pool. A libvirt guest that uses none is not started unless it fits outside them.

## Cost

Nothing says whether a guest without libvirt uses huge pages, so it is taken to: see [R426](R426.md).
