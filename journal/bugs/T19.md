# T19. A guest cannot migrate though the lost array is declared gone

- **Status:** fixed
- **Rank:** 4
- **Test:** `test_a_guest_migrates_once_a_disk_that_its_lease_names_is_gone` in `tests/libvirt/switch_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

With array 2 declared gone, each migration of a guest whose lease named every disk was refused.

## Cause

The hook refused for any unreachable image disk.

## Fix

It passes over one that is declared gone. The test is the story that found it, which failed 2 of 2 times before.

## Cost

None.
