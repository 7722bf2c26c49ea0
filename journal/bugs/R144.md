# R144. Hosts that give one image different names are not always caught

- **Status:** open
- **Rank:** 1
- **Test:** `test_and_so_is_a_host_that_has_swapped_two_names` in `tests/test_differing_names.py`
- **Found by:** the work on [R143](R143.md)
- **Known issue:** Hosts can both write an image if they have swapped two names under `[image_names]`, or if one calls it `local`. Nor is a changed name noticed on a host of 0.4.0, or surely in a long table that has also grown. Give each piece of storage the same name on every host.

## How it showed

It is the rest of R143. Two hosts had the same two names, each for the other's storage, and both were granted one file.

## Cause

Only storage that shows no identity gets a name, and paths are each host's own. So these two hosts see just what two correct ones would, whose paths lead to different storage. Refusing that would refuse every named image.

A host of 0.4.0 states no names. A table that has gained a line and also changed one passes the summary's filter by chance: once in 5,000 times with 10 lines, and often with 100.

## Fix

None. A folder could carry its name in a file, but a drive has no room for one.

## Cost

None.
