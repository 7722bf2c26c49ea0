# R143. Hosts with different `[image_names]` both hold one image

- **Status:** fixed
- **Rank:** 1
- **Test:** `test_a_host_with_another_name_for_a_held_image_is_refused`, `test_a_guest_is_refused_too_though_no_daemon_has_read_the_names` in `tests/test_differing_names.py`; `ImageNames.OfTwoHostsThatDifferAndBeginAtOnceAtMostOneGoesOn` in `tools/sim/stories/image_names_test.cc`
- **Found by:** the work on [T780](T780.md)

## How it showed

Two hosts named one folder differently, and each was granted a file in it.

## Cause

Its leases are named for that name, and nothing compared the hosts' tables.

## Fix

Before a host first uses its names, it puts a summary of them in a pulse, and reads every live host's. If each of two has a line that the other lacks, the later host's named images are refused. libvirt sends the summary of the table that it has read itself. [R144](R144.md) is the rest.

| Option | Why not |
| --- | --- |
| Demand equal tables | No name could be added host by host. |
| A further lease, for a file's inode and its last name | It does nothing for drives, and two pools' `disk.img` would be one image for good. |
| Refuse the join | It would also stop the guests whose images have identities of their own. |

## Cost

A host's first named image waits for one renewal and two reads of all the pulses. Hosts that reach different storage must list each other's names.
