# T7. A guest that migrates paused lets go of its base image

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_guest_that_migrates_paused_keeps_writers_off_its_base` in `tests/libvirt/switch_stories.py`
- **Found by:** tests of the clients and connectors

## How it showed

During `migrate --suspend` with one array stalled, a third host started a guest that wrote the base. The first guest then resumed on it.

## Cause

The destination took its shares only after the offers, which since [V2](V2.md) wait for two drains. The source's shares had gone by then.

## Fix

The destination's hook takes the source's shares before the switch, and refuses the migration if it cannot. The test is the story that found it, which failed 2 of 2 times before.

## Cost

None.
