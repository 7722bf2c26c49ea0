# A102. A protected LUN stays read-only after another host has made it a physical volume

- **Status:** open
- **Rank:** 4
- **Test:** `test_and_once_it_is_a_physical_volume` in `tests/test_flag_owner.py`
- **Found by:** the work on [K764](K764.md)
- **Known issue:** If one host makes a protected LUN a physical volume, the others keep its flag until udev next looks at it. Run `tenure-protect` on each before you activate its volumes there.

## How it showed

One host wrote LVM's label on a listed LUN, under its lease. The other kept the flag, so it could not write the group's volumes.

## Cause

As in [K764](K764.md), a label is judged only at udev's events, and at a grant or a lease's end on that host.

## What is left to try

The daemon could read each flagged LUN's label now and then. But each such sweep would leave a process stuck on every LUN of a dead array, so it needs a limit of one read for each device. That was not built.

## Cost

None.
