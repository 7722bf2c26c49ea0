# R171. Status leaves out an image if its process holds another by the same path

- **Status:** fixed
- **Rank:** 3
- **Test:** `test_even_if_one_process_has_both` in `tests/test_relinked_status.py`
- **Found by:** the work on [T1041](T1041.md)

## How it showed

It is the rest of T1041. A program with two clients took a link's file with each, and changed the link in between.

## Cause

Nothing on the disks tells an alias's lease from another image's.

## Fix

No two images on a host have one label. If the path as typed already labels another image there, the new one is labelled with where that path leads.
A mark in each alias's label was weighed, but leases that 0.4.1 took would lack it for as long as their guests run.

## Cost

Each acquire of an image looks through the host's values in memory. That was not timed.
