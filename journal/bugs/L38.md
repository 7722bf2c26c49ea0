# L38. A host is not led back to its disk once the blank LUN that it was given has gone

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_a_host_is_led_back_from_a_blank_disk_that_has_gone` in `tests/test_reload_moves.py`
- **Found by:** tests of [L37](L37.md)'s fix

## How it showed

A replacement was begun on one host, and the new LUN was unmapped before the repair. The reload back exited with 69, in 3 of 3 runs. The host stayed on two disks of three.

## Cause

It came with the fix of L37. The daemon gives its present route with its last acknowledged pulse, although that pulse went to an earlier route. The check learns that the old address is a wrong disk only by reading it.

## Fix

The daemon notes each disk's route before its last change. A reload back to that one needs only the host's last pulse there, if the address in between has gone.

The refusals no longer say to zero anything. The host cannot know which of two disks its peers use, so they tell the operator to find that out first.

## Cost

None.
