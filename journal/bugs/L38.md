# L38. A host is not led back to its disk once the blank LUN that it was given has gone

- **Status:** open
- **Rank:** 4
- **Test:** `test_a_host_is_led_back_from_a_blank_disk_that_has_gone` in `tests/test_reload_moves.py`
- **Found by:** tests of [L37](L37.md)'s fix
- **Known issue:** If a host was reloaded onto a blank LUN that then went away, a reload back to the true disk is refused as a possible copy, unless its header names a WWID. Do not zero that disk, as the message says to. Reload onto any other blank LUN, and then onto the true disk.

## How it showed

A replacement was begun on one host, and the new LUN was unmapped before the repair. The reload back exited with 69, in 3 of 3 runs. The host stayed on two disks of three.

## Cause

It came with the fix of L37. The daemon gives its present route with its last acknowledged pulse, although that pulse went to an earlier route. The check learns that the old address is a wrong disk only by reading it.

## Fix

None has been tried. The daemon could say that it never saw the cluster's header at its present route, and the pulse would then decide. L37's fix stays, as that bug gave two writers.

## Cost

None.
